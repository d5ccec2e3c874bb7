# FN-1: a policer drops conforming packets in a move or a failover

**Found by** a model tester of tenant functions.

**How it showed.** A sender at 80% of the rate lost 3 to 27 packets in four moves between sites, and 36 to 66 in a
failover.

**Cause.** Packets were charged when they were processed, so each backlog looked like a burst. `new_flows_per_s` had the
same flaw.

**Fix.** Each link keeps intervals of arrival times for up to 32 ranges of its stream. A receiver assumes receipt time
less half a round trip, and the sender announces older ages in a notice. The notice follows an empty `Skip`, where 0.2.0
ignores it (read in its source; an unknown message type would discard the section). A vswitch passes times on to its
outputs. A packet is charged at the earliest time in its interval at which it conforms, so buckets keep their format.

A lower bound alone was rejected on paper: it admits a burst sent at the start of a stall. So was a credit that the
receiver derives by itself, since a new primary cannot tell a stall from idleness. The first version still lost 15 of 39
packets in a move over 30 ms: the target set its clock when it applied the handoff, a commit later than it received it.
It also put sections that start with a notice in the wrong queue, which an existing test caught.

**Cost.** About 70 to 450 bytes per notice; throughput was not measured. Where a time is uncertain, the interval favors
the sender: by the length of a pause of a switch, by 0.25 s for the packets that a gateway takes over, and by the span
of a batch behind another vswitch. The long-term rate is unaffected. A lost notice or a queue in the underlay can still
look like a burst. Chains of vswitches have no test of their own.

**Test.** `PolicedFabricTest` in `tests/node/input_wait_test.cc`. Six of its tests failed without the fix; the seventh
checks that a waiting burst gains nothing.

With three switches of 0.2.0 among new ones, the tester's script lost only the 15 packets that the policer dropped.

The notices changed the schedules of `Failover.AdjacentPrimariesLeaveASlowHost` and
`Recovery.RepairHandsOffOverASaturatedPath`, which failed on early drafts. Over 40 seeds they failed 13 and 15 times, both with
and without notices. Their own seeds pass with the final, smaller notices, but the cause of those failures was not found.

This fix caused [FN-22](FN-22-policer-behind-router.md) and
[FN-23](FN-23-extra-burst-in-chain.md), whose fix removed the span of a batch and added a test of a chain.

## The second of two backlogs

**Cause.** A bucket had one time. Once the first site's backlog had advanced it to the present, the second site's had
no time to be charged to: 187 of its 200 conforming packets were dropped.

**Fix.** A bucket whose input may be merged records when it was idle, in seven segments that are merged by their relative
error. An overtaken packet consumes idle time after its arrival, and a secondary bucket that is not ahead of it limits its burst.
This replaces the offset of FN-22. All of it is in the buckets' table, so it is replicated, and a backup of 0.2.0 accepts it.
`new_flows_per_s` uses the same history, without secondary buckets.

Rejected on paper: merging by arrival time in the router, which would have to wait for a site that is cut off; and a single
credit in the bucket's spare field, which either lets old idleness pay for a later overload or starves a third backlog.

**Cost.** Behind a router or another vswitch, each admitted packet writes three entries instead of one, and
`limits.memory_bytes` holds a third as many buckets. Throughput was not measured. Sites with different delays each get a
burst, as in 0.2.0. This fix caused [FN-39](FN-39-history-displaces-buckets.md).

**Test.** Five new tests of `MergedInputTest` failed without the fix; with random stalls, 31,795 packets were dropped instead of none.
`SitesAboveTheRateShareIt` expected 810 packets, which counted 48 such drops as right. It now expects 858.

## Overlapping cuts of several gateways

**How it showed.** A model tester sent about 75% of the rate from three gateways through a router, and cut their tunnels at random for up
to 2 s. The policer dropped 51, 0 and 86 of about 5,500 packets; 0.2.0 dropped 1,308.

**Cause.** A sender wrote a notice only if its next packet was old. A router's output is not in order of arrival, so a backlog
that followed another site's new packet left without one.

The seven segments were a wrong guess: such a schedule, run for 100 s on the pipeline alone, lost nothing.

**Fix.** The sender checks every range that the transmission may send. Five runs of the tester's script then dropped nothing.

**Cost.** Up to 32 lookups per transmission instead of one. Throughput was not measured.

**Test.** `OutputArrivalsTest.ABacklogBehindANewPacketIsAnnounced` failed without the fix.
