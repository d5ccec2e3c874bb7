# MOV-29: a lossy member throttled its slice and was never replaced (partly fixed)

**Found by** a model tester of the clients' record.

**Symptom.** A primary that lost 3 to 15% of its datagrams, 40 ms from its gateway, dropped up to 73% of 58 Mbit/s. A sole backup with 60% of loss cost 24%. The slice stayed `protected`.

**Cause.** Congestion control took over 3% of loss for congestion, but a primary is replaced only above 20%, and a backup only when it is unreachable.

**Fix.** A sender whose window is limited by loss without a queue halves its rate for a few round trips, and discounts the loss that persists (`RandomLossEstimator`).
The primary then stays, and needs no replacement. A lower threshold for failovers was not built, because congestion would move leadership, and a lossy gateway would gain nothing.

Over 35% of loss without a queue makes a primary report its only backup as unreachable,
so the slice is `degraded` and a repair starts. A backup that is lossy from its start is not reported, so loss between two sites causes one copy and not a series.

**What failed.**

- On real processes, losses come in bursts of about seven datagrams. The first estimator had a narrow margin and a long backoff, and still lost up to 56,472 packets.
- Probing at any window. Senders that share a very short queue took each other's loss for random: 85 packets crossed a saturated link instead of 599. Shorter bursts and the fix of MOV-13 later made this safe.
- Requiring 96 KiB of the current round. On an overloaded host the window fell below it first, and 70,882 packets were lost.
- Taking a fixed 2 ms above the least round trip for a queue. One of six runs at a load average of 118 still lost 65,950 packets. That cause is inferred from earlier traces, whose minimum was 1 ms too low.
- Ending the hold-down of MOV-13, since removed, at 20% of loss caused up to 20 changes of primary on such a link instead of 2.

**Cost.** Three routers saturated a link with a round trip of 20 ms for 8 s, in one simulated run each. The later figures include MOV-28. All predate the removal of the fixes of MOV-13 and MOV-24.

| Link, queue | Changes of primary | Dropped datagrams | Delivered packets |
|---|---|---|---|
| 20 Mbit/s, 0.5 ms | 2, now 7 | 8,307, now 23,213 | 599, now 291 |
| 20 Mbit/s, 1.5 ms | 2, now 5 | 14,083, now 17,708 | 1,264, now 1,351 |
| 96 Mbit/s, 0.5 ms | 1, now 1 | 14,958, now 16,900 | 2,435, now 3,154 |
| 96 Mbit/s, 1.5 ms | 0, now 0 | 13,911, now 23,834 | 4,025, now 3,517 |

The cause of the first two rows' difference was not traced.

**Further causes.**

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 15% of loss at 24 Mbit/s cost 26,282 packets. | Only a path that had carried 96 KiB per round trip was probed, and the minimum window ignored the result. | Every path is probed, except just after a standing queue. | `LossAtALowRate` |
| 10% of loss with 10 ms of jitter cost 3,580. | Jitter looked like a queue. | On a path that reorders, the RTT's variation is no queue. | The same |
| A sole backup with 60% of loss cost 20,992. | The window fell to 4 KiB. Input stopped during each long repair of the log. | For 5 s after a time without loss, up to 85% can be random, and the window is restored. Input continues while a voter without a queue reports a gap. | `LossyBackupOfABusySlice.CostsNoPacket`, at two thirds of that rate |
| Its replacement did not end in 12 s. | The copy sent one window per slow commit. | It scans 2 MiB ahead. | `HeavyLoss.ReplacesTheOnlyBackup`, with its original traffic again |

Sending each repair four times helped in the simulator, but not on real processes, where the copies share a burst. Eight probes per round trip lost 616 to 1,698 packets there.
Continuing the input behind a queue too stalled 6 of 32 seeds of `RepairHandsOffOverASaturatedPath`.

The real sole backup now lost no packet in five runs. The cost is that senders behind a new policer can mistake its loss for random for 5 s; this was not measured.

**Open.**

- On a host with a load average near 140, two of five real runs with a primary that loses 15% lost packets: 3,254 and 81,427. ebb3eb9 lost 76,561 in one of four. Those runs predate the next section's fix, and were not repeated.
  Simulated stalls of up to 80 ms with 15% of loss still cost 3,252 to 6,632 packets in each of 16 seeds, and none without the loss. `LossWithLongHostStalls.KnownBugCostsPackets` is the expected failure.
- A sole backup that loses 80%, under a log of 3 MB/s, still costs up to about 1,000 simulated packets. At 60%, five of ten seeds lost 21 to 1,227.
  Not counting the log beyond a gap against its limit left three of 16, and was not kept. The last section fixes the case of 60%.

**Tests.** `LossyPrimary.DropsNoPacket` loses 10,245 to 20,184 packets without the fix. `HeavyLoss.ReplacesTheOnlyBackup` fails without it.

On real processes, at a load average near 100 on 32 cores, five of six runs with 5 or 15% of loss lost no packet, and one lost 2,123.

## Loss on an overloaded machine (partly fixed)

Stalls of a switch's thread vary the RTT without reordering, which looked like a queue, so the loss was not discounted. The RTT's variation is now no queue up to the longest stall that either switch has measured.
Simulated packets lost in 8 s, with 15% of loss, as sums of eight seeds:

| Longest stall | Before | After |
|---|---|---|
| 12 ms | 159,934 | 913 |
| 16 ms | 143,881 | 12,143 |
| 24 ms | 92,408 | 7,583 |

Tolerating the variation on every path lost none at 16 ms, but would change paths without stalls too. As an upper bound of the cost, it made `SaturatedLink` drop 8% more, 5% fewer and 8% fewer datagrams
with queues of 1.5, 5 and 20 ms, in eight seeds each. `LossWithHostStalls.DropsNoPacket` fails in three of its six seeds without the fix.

Over 200 seeds that test still lost packets in 7, and in 12 with time records, one of them among its six. The tolerance is now the sum of
both switches' stalls, because one round trip can meet both. That leaves 2 of 200, as does tolerating the variation on every path.
Tolerating the longer stall whatever the variation left 7.

## Repairs of the log under heavy loss

**Cause.** A commit waits for the last gap. At 60% of loss, each round trip closes only 40% of them, so a commit took about 0.5 s of 40 ms round trips. The replacement's handoff also timed a barrier whose result it ignored.

**Fix.** While the measured random loss exceeds 30%, the log's repairs are sent two to four times, within the window. The earlier attempt put the copies into one send, which a real path loses as a whole; each now has its own.
A handoff that accepts any pause times no barrier.

| Packets/s | Seeds of 20 that lost packets before | After |
|---|---|---|
| 5,000 | 7, with 64 to 1,717 | 0 |
| 7,692 | 20, with 1,084 to 4,706 | 0 |

The two changes were measured only together.

## Over 60% of loss

**Cause.** There were two.

- A repair had at most four copies, of which all are lost in 41% of the cases at 80% of loss.
- A probe ends after 32 losses, so after about 40 datagrams. At 80% of loss, it often measured over the limit of 85%. The sender then took the loss for congestion, and waited up to 1 s for its next probe at the minimum window.

**Fix.** The number of copies is such that three arrive on average, so at most 20. In the first 5 s of a loss, a probe above 85% counts as 85%, unless nothing arrived.

The table has the simulated seeds that lost packets, and their largest loss, with 86 of 100 Mbit/s and 40 ms to the only backup.

| Variant | 60% of loss, 10 seeds | 70%, 20 seeds | 80%, 20 seeds | 90%, 10 seeds |
|---|---|---|---|---|
| Before | 1, 349 | 4, 2,431 | 16, 3,247 | 10, 49,142 |
| Only the probe's limit | | 3, 590 | 15, 2,798 | |
| Only the copies: two arrive, of at most 10 | | 1, 2,094 | 8, 3,247 | |
| Both | 0 | 0 | 3, 278 | 9, 49,045 |
| The probe's limit, and three copies arrive (chosen) | 0 | 0 | 1, 169 | 5, 49,045 |

**Cost.** The copies count against the window, so they slow the new log of a path that loses over 30%: at 35%, a repair has four copies instead of three.
The change was not run on real processes, whose losses come in bursts.

**Open.** The remaining seed at 80% was not traced. In one seed at 90%, no probe ended and the backup stayed for the 8 s of the run; the other four lost under 1,000 packets.
Loss beside stalls of 80 ms is unchanged.

**Tests.** `VeryLossyBackupOfABusySlice.CostsNoPacket` has three seeds that lost 1,362 to 3,087 packets. `HeavyLoss.KnownBugOf90PercentAtTheOnlyBackupCostsPackets` is the expected failure.

## Replacing the only backup when commits stall

**Causes.** There were two more.

- The queue got its reserve only when the repair started, 0.9 s into the loss, but overflowed after 0.6 s.
- A repair needs several commits through the lossy backup: for the copy, for the literals and for the handoff. At 90% of loss they took up to 4 s.

**Fix.** The primary reports a move from the first interval with over 35% of loss without a queue. While the backup is lossy and a commit has been 300 ms late, it reports that it lacks a majority,
so the controller recovers the set with a tentative copy, which needs no commit. A survivor does not pace its literals by a lossy member while another learner works.

| Variant, with 90% of loss | Seeds of 20 that lost packets | Worst delay, s |
|---|---|---|
| Only the earlier reserve | 3, with up to 14,630 | 4.2 |
| With the recovery | 13, with up to 30,219 | 6.2 |
| Also without the lossy member's pace (chosen) | 0 | 1.7 |

Before, three of the first six seeds lost 221 to 901 packets. At 80%, the chosen variant lost none in 20 seeds.

**Cost.** The median worst delay at 90% rose from about 0.6 to 1.05 s, because a survivor forwards nothing. Such a vswitch is `unavailable` during its stalls, also without a spare machine.

**Test.** `HeavyLoss.Of90PercentAtTheOnlyBackupCostsNoPacket`, the former expected failure. Loss beside long stalls of the host remains open.

## Loss beside long stalls of a host

**Causes.** A trace of the window showed two.

- The stalls raised every round trip above its target, so the window was reduced as for a queue, to under half of what was in flight.
- It then never grew. Growth, and the probe for random loss, need a stream that waits for the path. A saturated host has so much pacing credit that a stream reached its own limit of one window first.

**Fix.** If the measured stalls of both switches exceed the target delay of 8 ms, the target round trip includes them, up to four times the round trip's variation. On a saturated host, a window that is half in use counts as blocking.

Simulated seeds that lost packets, with 15% of loss and stalls of up to 80 ms:

| Variant | Both switches stall | The receiver | The sender |
|---|---|---|---|
| Before | 16 of 16 | 13 of 16 | 14 of 16 |
| Only the target | 7 of 8 | | |
| Only the growth | 5 of 8 | | |
| Both, with the sender's scheduling delay for the stalls | 0 of 16 | 13 of 16 | 3 of 16 |
| Both, with the stalls less 8 ms | 1 of 32 | 5 of 32 | 1 of 32 |
| Both (chosen) | 0 of 32 | 3 of 32 | 2 of 32 |

The remaining seeds lost 28 to 2,328 packets, against up to 11,795 before, and were not traced. Counting lost datagrams instead of retransmitted bytes, and restoring a larger window after the probe, moved those losses to other seeds.

**Cost.** While a switch stalls for over 8 ms, its paths can keep that much more queue on a narrow link. It was not run on real processes.

**Tests.** `LossWithLongHostStalls.DropsNoPacket` is the former expected failure, with two more seeds.

## Loss beside stalls of one host (fixed for the receiver)

**Causes.** Traces of five losing seeds showed that the probe for random loss began a second or more late, or never, while each lossy round reduced the window.

- A stalled receiver acknowledges a whole window at once. No stream then waits for the path, so the round did not count as blocked, which the probe required.
- A stalled sender reads a batch of acknowledgements with nearly equal round trips. The RTT's variation collapses, and it bounds the delay that stalls may explain, so the path seemed to have a queue.

**Fix.** If stalls explain a part of the RTT, a window that is half in use suffices for a probe.

The first three columns have the simulated seeds that lost packets, with 15% of loss and stalls of up to 80 ms. The last two are the cost on a link of 30 Mbit/s with 20 ms of queue and no random loss:
a burst of 1.8 times its rate, while every switch stalls for up to 30 ms. They are means of 36 seeds, or of 12 where marked.

| Variant | The receiver stalls | The sender | Both | Dropped datagrams | Worst delay, ms |
|---|---|---|---|---|---|
| Before | 12 of 200 | 20 of 200 | 5 of 200 | 2,298 | 1,102 |
| A: a half-used window starts the probe (chosen) | 0 of 200 | | | 2,319 | 1,128 |
| B: it also lets the window grow | 0 of 100 | 2 of 50 | 2 of 50 | 2,356 | 1,143 |
| A, and for 5 s of new loss the whole stall is no queue | | 0 of 100 | 1 of 100 | 2,087 | 1,443 |
| B, and the same | 0 of 200 | 0 of 200 | 0 of 200 | 6,301 (12) | 1,504 (12) |

The last two variants fix the sender's case, but take a real queue for a stall, and so were not kept. A fix needs the time at which an acknowledgement arrived, instead of that at which it was read.

**Cost.** With the ring of `SaturatedLink` and such stalls, 12 seeds dropped 11% more datagrams with 20 ms of queue, and 18% fewer with 5 ms.
Seeds 1 to 100 of the simulator, without options and with `--standbys`, had no violation before or after, and dropped as many datagrams to within 1.1%. It was not run on real processes.

**Tests.** `LossWithStallsOfTheReceiver.DropsNoPacket` is the former expected failure. Its four seeds lost 101 to 5,461 packets without the fix. `LossWithStallsOfTheSender.KnownBugCostsPackets` has the remainder.
