# MOV-24: a simulated slice stalled in one direction for 2 s (open; given up after built attempts)

**Found by** `zinnia-simulator --routers --seed 95`, and by seed 111 without options. Both replay on a5a48f8.

## Open: congestion collapse (seed 95)

**Symptom.** With no fault of a switch or path, the paths offered 5.8 MB/s to a link of 2.5 MB/s, which dropped 58%. By inference, the stalled slice lost its retransmissions for 2 s.

**Cause.** A small window's losses are repaired by probes, which congestion control does not count. One jumbo datagram per round trip and path also exceeded the link.

**Attempts.** Each path measured the loss of all its datagrams. While that stayed high and the RTT showed a queue, the window halved, and pacing continued below one datagram.
Only one part remains: probes no longer build a pacing debt of over 100 ms.

| Attempt | Result |
|---|---|
| Only a longer pacing period | The windows grew instead. |
| A limit that followed each acknowledgement | It reacted to a path's first burst, and failed the tests of backlogs. |
| Loss weighted by stream bytes | A test with reordering and 2% of loss measured up to 43%. |
| Datagrams counted over four round trips (chosen, then undone) | With MOV-13's fix, eight seeds of `SaturatedLink` with a queue of 5 ms dropped 62,361 datagrams instead of 309,950, and delivered 10,969 packets instead of 4,337. |

**Why it was undone.** Random loss with jitter or on a longer route looks like a queue that other senders keep full: the RTT is above its minimum, and a lower rate changes nothing.
A model tester of links showed on real processes that such a path fell to 0.4 Mbit/s. Tolerating more loss only moved the collapse. Seed 95 stalled again in a build without the limit and the hold-down. It passes on d81add7, which has no fix for it.

Lost packets in 15 s on a link with an RTT of 20 ms and no rate limit, in one run each:

| Traffic and fault | Limit from 4% of loss | Limit from 20% of loss | No limit |
|---|---|---|---|
| 10 Mbit/s, 10% of loss, RTT 8 ms longer | 5,947 | 0 | 0 |
| 10 Mbit/s, 10% of loss, 15 ms of jitter | 8,185 | 0 | 0 |
| 4 Mbit/s, 30% of loss, RTT 8 ms longer | Not run | 1,731 | 0 |

Without the limit, the second row still builds a backlog of 1.3 s. That is the open part of [MOV-29](MOV-29-random-loss-throttles-a-slice.md).

**Later attempts.** [MOV-13](MOV-13-overload-feeds-itself.md)'s second fix removes about 40% of the dropped datagrams. Heavy loss now also shortens the bursts.
Limiting a segment to a third of the window gained nothing: four seeds dropped 122,161 datagrams instead of 118,337.

A stall of 2 s in `--standbys --seed 88` of a development build was no collapse. Every stream advanced, except one whose receiver had no room. Several links had 2 to 4 MB to send at about 100 kB/s,
just after a vswitch's move. That seed stalled again later, and [MOV-602](MOV-602-urgent-range-waits-behind-logs.md) has the cause of that run.

Changing only the probes of a path with a queue gained too little, and nothing was kept. The table has the sums of eight seeds of that ring, over 8 s with 5 ms of queue.

| Probes | Dropped datagrams | Delivered packets |
|---|---|---|
| Unchanged | 163,617 | 10,972 |
| Carry no data while the window is under 32 KiB | 142,133 | 10,438 |
| Count as lost bytes | 143,505 | 9,609 |
| Back off under a backlog too | 160,844 | 10,347 |
| The first and the last change | 140,341 | 10,749 |

**Tests.** `SaturatedShortQueue.KnownBugDropsManyDatagrams` is the expected failure. `LossOnALongerRoute.DropsNoPacket` loses 8,037 packets with the limit.

## Open: a needless fence (seed 111)

A site partition left two members with a new primary and one controller. Another controller, which heard only the deposed primary, fenced the set. The first named a survivor and then crashed,
so no controller could start the repair. That is the first fence of [REP-17](REP-17-cut-off-controller-fences-the-survivor.md), followed by [MOV-11](MOV-11-fenced-set-needs-a-controller.md).
The resumption set of MOV-11 addresses the wait; this run was not replayed with it. No change to the fence was tried.

## Fixed: two faults of congestion control after a move

Seed 5 of `--compare-moves` showed both during the work on [MOV-51](MOV-51-move-to-a-narrow-path.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A gateway's window grew from 27 kB to 1.5 MB on 20 Mbit/s, while its stream advanced by 0.12 MB in 1.3 s. | A sender ignored every loss among the bytes that it had adopted after a move, even of its own repairs. | Only a segment that it has never transmitted is exempt. | `SharedPathTest.LostRepairsOfAdoptedBytesReduceTheWindow` overflows the link by 80,761 datagrams on 558fa266, and allows 5,000. |
| With a move every 0.3 s, a backlog drained at half of the link's rate most of the time. | Each new path tested again whether its loss was random, at half of its rate for 0.45 s. | A path that inherits a window which a queue has reduced waits 1 s before that test. | `simulation.MovesAddNoLoss` |
