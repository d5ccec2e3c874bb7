# GW-35: a former tenant's frames left the neighbor queue after the release of its VNI

**State.** Fixed at feature level 3.

**Found by** a model tester of the gateway fixes. 7ed4113 has it too.

**Symptom.** The remote endpoint was down while one slice was deleted and another got its VNI, and returned within 3 s. It then received
79 or 80 frames of the first slice, after `apply --wait` of the second.

**Cause.** The gateway confirmed the release when it closed the port. The datagrams of a closed socket stay in the kernel's queues.

**Fix.** `ClosedPorts` keeps such sockets, and defers the attachment's status until the kernel has sent or dropped their output. A restart in place waits for that too.
Deleting the neighbor entry was rejected without a trial: it needs `CAP_NET_ADMIN`, drops other tenants' frames, and leaves the qdisc's.

**Cost.** While the remote endpoint is down, the release takes up to 3 s longer, so an `apply` that needs it may be refused once.

**Second fix.** The first one had three gaps, each reproduced on real processes:

| Gap | Fix |
|---|---|
| The wait ended after 10 s, so that a stalled device could not hide a status. | It has no timeout. The status is sent, with `has_orphaned_output`, and confirms no release. |
| The full report of a new connection bypassed `ClosedPorts`. | It passes through it. So does a port that closes after an error (from the source). |
| A restart counted as a release. | No socket counts a dead process's datagrams, so `OrphanedOutput` follows the namespace's unresolved neighbors, and then its qdiscs. Until each has drained (GW-49), the controller keeps that gateway's VXLAN releases pending. |

A device that never drains now blocks the VNI's reassignment, and a restart in place, until the operator repairs it.

**Third fix.** Two gaps remained:

- A `pfifo_fast` qdisc that sent only its first band counted as drained. The sent bytes now count in full only for a FIFO, and divided by the number of queued packets
  for `fq_codel`, `fq_pie` and `sfq`. Every other kind must be seen empty, so a saturated `pfifo_fast`, `fq` or `cake` delays releases after a gateway's start (GW-57).
  The test machine's kernel has no fair queue, so that rule is untested.
- `zinnia delete switch` freed the claim at once. The store now keeps it for 4 s, which outlasts a default neighbor queue.

**Fourth fix.** After the deletion, no process is left on that machine to see or empty its queues. A machine whose qdisc still holds frames
and one that is destroyed both send nothing. Only the operator can tell them apart. The VNI therefore stays [reserved](../address-reservations.md), and its release needs `--force`.

**Tests.** `namespaces.vni_release`, `ReservationsTest`, `ClaimsTest.TheVniOfADeletedGatewayStaysInQuarantine`, and in `namespaces.vxlan_isolation`: `test_no_frame_leaves_the_neighbor_queue_after_the_release_of_its_vni`
and `test_the_release_waits_for_a_resolution_of_over_ten_seconds`.

**Fifth fix** (J35, found by a model reviewer of the journal). The rule for `fq_codel`, `fq_pie` and `sfq` took a queue's share from the qdisc's length at two instants, but that share depends on the flows between them.
No leak was reproduced. The estimate is gone: such a qdisc must be seen empty, so one that other programs saturate delays releases after a gateway's start.
`test_the_release_waits_until_a_fair_queue_is_empty` in `namespaces.vni_release` skips itself on a kernel without `fq_codel`.
