# GW-512: the managed ingress queue reordered flows that have fragments

**Found by** model testers of gateway groups, of lanes and of the client record. A UDP flow that alternated fragmented and small
datagrams had 34 to 60 of them reordered in a planned move, and 5,222 of 200,016 in a burst whose fragments were shuffled.

**Cause.** A later fragment has no ports. It took its flow from a table of 1,024 entries without a key, which only a first fragment
that entered the queue had filled. If the first one had bypassed the queue, came later or had been overwritten, the fragment waited in
another flow's queue.

**Fix.** `FlowClassifier` stores each datagram's identification, protocol and hosts. An entry ends with the last fragment, and whenever
the queue is empty, because frames then bypass it. A fragment without an entry can belong to any flow of its two hosts. So `FlowQueues`
merges all their waiting frames into one queue in their order of arrival, and separates them again when the last such fragment has left.

**Rejected.** Hashing UDP by its addresses alone ends the fairness between the flows of two hosts, and leaves TCP's fragments.
Merging without the later separation lasts for as long as a bulk flow of those hosts has a backlog.

**Cost.** While such a fragment waits, the flows of its hosts share one queue and one class. Fragments of protocols other than TCP and
UDP always count as unknown, since an IPv6 extension header may precede the ports. The map of flows is a B-tree; its cost was not measured.

**Tests.** `FlowQueues.KeepTheOrderOfAFlowWhoseFirstFragmentsComeLateOrNever` failed before the fix.
`SeparateTheFlowsOfTwoHostsAfterAFragmentWithoutPorts` checks the separation. The three original cases on real processes reorder nothing.
