# Ingress queues

## Problem

A ping beside eight CUBIC connections took 332 ms behind a 200 Mbit/s egress, where Linux takes 6. The ingress queue held 0.5 s of the *contract*, and gave TCP no signal before it was full.
Only the ingress can reorder or drop, because a frame with a link offset is promised. But the later hops buffer 1 to 4 MB before their backpressure reaches it, which is 40 to 160 ms at that rate.

## Emptying the later hops

| Option | Result |
|---|---|
| FQ-CoDel in front of the link, on backpressure alone | About 45 ms, in the runs in which the window below stayed open. |
| A byte limit at each hop that follows its rate | Not built. Five buffers would get about 28 kB each, and every stream tenant would pay for it. |
| Each acknowledgement reports the backlog and the round trip behind it | Not built. It adds a format, and reconstructs what the freed offset already shows. |
| A window on the unfreed bytes, sized by the minimum round trip | Not built. That round trip changes with each move and route, and a wrong one throttles the tenant for good. |
| The same window, halved while the rate holds and doubled when it falls (chosen) | It starts only on real backpressure, and its errors lead back to the first row. |

Receivers now acknowledge 16 KiB of freed bytes within 0.5 ms, where they waited up to 20 ms. A router frees its input when it has logged it, so the window does not reach past one.

## No drop for a fault's wait

With the same arrivals and service, the backlog without a wait is the real one minus its minimum since that wait. Drops therefore need that excess to be above the target for 100 ms.
A wait is a gap in the freed offset of over twice the target and twice the recent gaps, or a pause of the gateway. A move or drain puts all frames into the link at once, so handoffs and restarts carry no new state.

## What failed

| First version | Symptom | Now |
|---|---|---|
| Gaps in the *committed* offset showed a wait | Backpressure commits 2 MB every 80 ms, so a steady bottleneck looked like a series of faults. | The freed offset |
| The exempt backlog stayed exempt under a flood | It never drained, and a small flow waited 690 ms. | A confirmed standing queue ends the exemption. A tenant that overloads its slice during a recovery thus loses more than it would have without the fault. |
| Rates over 30 ms, and only while frames waited throughout | An egress frees 8 ms at a time, and one burst emptied the queue. The window stayed at 1 to 3 MB, and the ping at 45 to 49 ms. | 60 ms between two steps; a halving needs no continuous saturation |
| A fault's backlog was scheduled fairly too | It drains as a burst with the original arrival times. A policer dropped 474 of 1,600 conforming packets that others had overtaken. | FIFO until it has drained |
| Frames that an overflow had put into the link did not count as saturation | The window stayed too small on a long path, which carried 85% of its rate. | They count |

A model tester then found six more on real processes:

| Symptom | Cause | Now |
|---|---|---|
| At 88% of a 40 Mbit/s egress, 12 of 14 pauses lost up to 2,356 frames, 1 to 2 s later. | By inference, the service is not the same: one dip, which the later hops would have absorbed, ended the whole exemption. | The excess must last until twice the exempt bytes have left. |
| A change of `queue_delay_ms` lost frames. | It reopened the port. | The port stays open. |
| 100 EF calls lost 783 of 34,736 frames beside 64 bulk flows. | They shared hash buckets. | The class has its own. A flow stays in its bucket while it has frames, so a change of DSCP keeps its order. |
| EF within the contract lost 1,235 frames after a gateway's pause. | Bulk traffic took the pause's tokens. | The class gets them too. |
| A policer dropped 1,394 conforming frames of an overloaded slice. | It expected arrival times in order between two gateways. | The first overtaking packet selects its rules for merged input. The project's test went from 2,877 such drops to 15, with a burst of 12 ms (FN-70). |
| After the first of these fixes, EF beside a flood lost 2,931 of 22,409 frames. | Each scheduling gap restarted the longer proof, so the queue stayed FIFO. | A wait under 100 ms does not interrupt an excess that is older. Priority frames are dropped only at the size limit, which they can reach while the start of the flood drains (GW-91). |

Beside eight CUBIC connections, that tester's EF ping rose from 27 to 185 ms for 8 s after each move, because TCP gets no signal while the backlog is exempt. That remains.

The flood test first required no loss of the small flow. It lost 1 of 12,000 frames while the flood's first 100 ms drained, and the test now requires its rate and delay.
