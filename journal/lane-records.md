# Lanes in the controller and in the lab

## Records

An all-active attachment keeps one record, which lists its lanes. A record for each lane was not built: claims, reservations, keys, adoption and
`delete switch` already handle an attachment with several gateways, and would all have needed a second form.

| Question | Decision | Why not the alternative |
|---|---|---|
| Does a cordon drain a lane? | No, only `drain` and a changed slice do. | A cordon moves no other traffic either, and has no operation that could report a failure. |
| Is an addition a move record? | No. | It ends when a client connects, which may be never, and the controller has nothing to undo. |
| What proves a drain? | The gateway's report for the present version. Without a report, the eviction of the lane at every shard. | A gateway that only the controllers cannot reach still carries packets. |
| What does the timeout of 10 s do? | It keeps the lane, and fails the drain. A lane that the slice excludes waits without one. | No timer may remove a lane. |
| When is an excluded gateway's address free? | When the gateway no longer reports the lane. | It confirms the new specification while its port is still open. |
| Can an update end the lanes' link? | Only without a client, or with `--allow-packet-loss`. | An empty link proves too little: a new link could use another lane while the client has unread frames. |

## Restores

The first version took the lanes from the gateways' reports, and then applied the normal rules. That replaced a working lane in all three cases of
`RestoreKeepsTheLanesOfLateGateways`: its gateway had restarted since the backup, had joined since, or was late like all others.
A lane now counts as restarted only once the registered process has connected, or the vswitch has evicted it. The adoption also waits for one report.
It also waits for each admitted lane that no gateway has reported.

## What the lab checks after a crash

The checker numbers the packets of a stream, not of a flow, so a lost packet has no flow. A fault window alone would excuse losses on every lane.

| Option | Objection |
|---|---|
| Compute each flow's lanes | The checker would copy the vswitch's hash, and share its mistakes. |
| Log the flow of every packet | At 1M packets/s, the results would grow by tens of MB each second. |
| Compare each flow's totals at the end | A second fault would excuse the flows of the first. |
| Log every packet of a sample of the flows (chosen) | It misses a loss that hits only unsampled flows. |

The sample has about 1,000 packets/s of each path, so the scenarios in `scenarios/ci` follow nearly every persistent flow.

The window first began 1 s before the fault. On a saturated machine, `lane-crash` then failed with 509 packets that had been sent 1 to 2 s before a kill,
while the delay was 2.2 s. The window now starts 1 s before the oldest packet that was in flight. The check of the other lanes covers the same span.

Flows overtake each other across lanes, so most packets open or fill a gap. Recent gaps are therefore bits instead of tree nodes.
The first version of that omitted them from the results, and a run with 919 missing packets reported none lost. The tracker's unit tests caught it.
