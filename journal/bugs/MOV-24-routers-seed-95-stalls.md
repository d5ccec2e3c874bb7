# MOV-24: a simulated slice stalled in one direction for 2 s (one of two causes fixed)

**Found by** `zinnia-simulator --routers --seed 95`, and by seed 111 without options. Both replay on a5a48f8.

## Fixed: congestion collapse (seed 95)

**Symptom.** With no fault of a switch or path, the paths offered 5.8 MB/s to a link of 2.5 MB/s, which dropped 58%. By inference, the stalled slice lost its retransmissions for 2 s.

**Cause.** A small window's losses are repaired by probes, which congestion control does not count. One jumbo datagram per round trip and path also exceeded the link.

**Fix.** Each path measures the loss of all its datagrams. While that stays high and the RTT shows a queue, the window halves, and pacing continues below one datagram. Probes no longer build a pacing debt of over 100 ms.

| Attempt | Result |
|---|---|
| Only a longer pacing period | The windows grew instead. |
| A limit that followed each acknowledgement | It reacted to a path's first burst, and failed the tests of backlogs. |
| Loss weighted by stream bytes | A test with reordering and 2% of loss measured up to 43%. |
| Datagrams counted over four round trips (chosen) | With MOV-13's fix, eight seeds of `SaturatedLink` with a queue of 5 ms dropped 62,361 datagrams instead of 309,950, and delivered 10,969 packets instead of 4,337. |

**Cost.** Heavy random loss on a path with a queue or over 2 ms of jitter lowers its rate further than before.

**Test.** `SaturatedLink.ChangesFewPrimariesAndDropsFewDatagrams` exceeds both limits without the fixes.

## Open: a needless fence (seed 111)

A site partition left two members with a new primary and one controller. Another controller, which heard only the deposed primary, fenced the set. The first named a survivor and then crashed,
so no controller could start the repair. That is the first fence of [REP-17](REP-17-cut-off-controller-fences-the-survivor.md), followed by [MOV-11](MOV-11-fenced-set-needs-a-controller.md).
The resumption set of MOV-11 addresses the wait; this run was not replayed with it. No change to the fence was tried.
