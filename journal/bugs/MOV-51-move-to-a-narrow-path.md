# MOV-51: a move committed to a path that was narrower than its traffic (fixed)

**How it showed.** The manual made a wide enough path a condition, and nothing checked it. In the simulator, 45 Mbit/s moved behind
20 Mbit/s. 558fa266 committed, and lost 22,411 packets after a vswitch's move, and 19,945 and 18,885 after those of its attachments.
If the log alone exceeded the link, the move took three attempts to say "the source did not hand off in time", or did not end in 60 s.

**Cause.** The handoff required one full-size datagram on each new path, and no rate.

**Fix.** The source measures each link's and the log's delivered rate, and asks the sending switch of each new path for a proof
(`CapacitySurvey`). That switch adds the path's own traffic and the demands of other moves, and sends padding (`CapacityProver`).
docs/failover.md has the rules and their limits.

## Choosing the measurement

The first four were rejected by reasoning, and not built.

| Option | Objection |
|---|---|
| The copy's rate, or the congestion window | The copy uses none of the paths to the neighbors. An untested window is 2 MiB. |
| Send the slice's rate for a while | The former path often crosses the same bottleneck. At 80% of use, the proof would overflow it and refuse a harmless move. |
| One train's dispersion | It ignores other traffic, as it should, but any token bucket hides the bottleneck. |
| The sender's round-trip times | A standing queue in either direction would look like a narrow link. |
| A load that doubles until it queues, followed by a train that the receiver times (chosen) | A load that queues has emptied the bucket, so the train behind it shows the true rate. |

**What failed.** These come from `CapacityProverTest`, with 20 proofs per case.

- The load was first paced by wake-ups. Between switches that stalled for up to 20 ms, it never filled a link of a third of the rate, and up to 8 of 10 proofs passed. The sender now catches up.
- Requiring the load's rate over its whole duration refused wide paths between those switches. Only the delay beyond the sender's own duration counts now.
- A verdict of "narrow" that lasted until the proof refused 1 of 20 wide paths with 15% of loss and 10 ms of jitter. Each larger load now withdraws it.
- A threshold of 1 ms needed a third round on a saturated link, and 24 moves delayed a backlog by 1,320 ms, where `RepeatedMovesDoNotDelayABacklog` allows 1,300. It is 0.75 ms.
- An open proof delayed a move that had to replace a crashed backup (`ALaggingMoveDoesNotDelayProtection`). Such a move now waits only for a path that is known to be narrow.

**On a congested link.** Seed 5 of `--compare-moves` has 20 Mbit/s, a queue of 5 ms and 2 ms of jitter. Moves there took 0.15 s, and then up to 4.1 s:
jitter hid single trains, so the load kept doubling on a full link. A mean over the trains cut that to about 0.3 s. The peak of one ingress queue, in eight runs each:

| Build | Peak | Runs over the checker's limit |
|---|---|---|
| No proof | 2.2 to 2.7 MB | 0 |
| No padding, but each move waits 0.2 s | 2.4 to 3.0 MB | 6 |
| Padding, for which no move waits | 2.4 to 3.0 MB | 2 |
| Both | 2.5 to 3.6 MB | 8 |

Limiting the new path's window to twice the measured rate gained nothing there. Never growing a load that had loss refused most wide paths with 15% of it.
A target next to the source therefore now proves only its path to the source while the long path is congested. That misses a target whose own route to the neighbor is narrower still.
The 63 comparisons with 20 Mbit/s among seeds 1 to 160 then made 17.2 moves each, against 17.0 without any proof and 14.3 before, and their queues' peaks were 0.07 MB higher instead of 0.26 MB, with a standard error of 0.16 MB.

**Remaining errors.** In an earlier version, with both switches stalled all the time for up to 100 ms, 1 of 20 proofs of 1 Gbit/s was refused, and none of 60 at 20 or 200 Mbit/s.
A policer with a bucket of 312 kB hid a link of half of 1 Gbit/s, because a load has at most 1 MiB.
MOV-61 adds up new paths that share one link. Other traffic on that link is not subtracted (MOV-62). A switch cannot tell which of it the move takes away.

**Cost.** A path carries up to 256 ms of the slice's traffic as padding, and at most about 2.5 MiB with the trains. Each acknowledgement updates one counter.
During the 2 s before an abort, the learners' log still loads the narrow link, as any copy's does.

**Tests.** `CapacityProof.*` in the simulator, of which the three aborts fail on 558fa266; `CapacityProverTest`; the fuzz target `capacity`; `ScenarioTest.MoveToNarrowPath` on real processes.
