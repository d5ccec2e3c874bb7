# What the simulator found in the second protocol

After the rewrite, 17 of seeds 1 to 1,000 failed: four lost packets, and most others stalled on a link of 20 Mbit/s with bursts. A seed replays
only on the commit that produced it, so a seed that passes later proves little. The causes below were read from traces, with temporary counters of
the bytes per message type and path, and dumps of each stream's offsets. Seeds 458, 471, 649, 654, 697, 809 and 909 of that first run were not traced;
809 was one of the losses.

## Losses and wrong answers

| Seed | Cause | Change |
|---|---|---|
| 458, in an earlier run | A former primary kept recording before-images as a backup, so a dropped table returned at its next undo, and the state diverged. | A follower records none. |
| 394 | A partition, with no crash, cut off the primaries of two adjacent vswitches. The first had freed its input, and only it retained the input of the second. The gap timeout then skipped committed packets. | [Recursive freeing](#recursive-freeing) |
| 213, 425 | A new primary told its neighbor that it lacked input which it was still fetching. The model had this rule, and the code did not. | An answer says whether it is final. |
| 775 | A controller with an old session showed a vswitch protected, although the store named a backup's new process. | A restarted member is never healthy. |

### Recursive freeing

| Option | Result |
|---|---|
| Wait for a holder without a timeout | Not built. It loses nothing, but traffic stops for as long as the partition lasts, although both sets have a majority. |
| Log all input from another vswitch literally | Not built. Literals were already the main load on narrow links. |
| Free input only when its outputs are freed (chosen) | The ingress retains a packet until it has left the slice, and any number of primaries rebuild from it in turn. |

The design had rejected recursion because a two-way link is a cycle. Pins are per input port, and a packet that returns by its input port is logged
literally, so only a ring of routers is a cycle. A size limit breaks it with literals. No simulated seed has a ring.

Input from another vswitch no longer needs literals, on the same machine or after that sender's failover. The model lost three rules with that. Five
more faults no longer violate anything in it, because fetching from other replicas now only saves time. Its larger search fell from 7.2 to 1.3 million states.
The cost is that a vswitch retains everything downstream of it, which made seed 2529 below possible.

## Stalls

| Seed | Cause | Change |
|---|---|---|
| Most moves after a recovery | A survivor's learner was given a fenced snapshot source. | The survivor is the source. |
| | A repeated range request restarted a slow transfer. | It keeps its ID. |
| 115 | Probes of 8,972 bytes alone offered 6 MB/s to a link of 2.5 MB/s. Loss started MTU validations and surveys, and those caused the loss. | Elections and repeated surveys use small probes. Large ones back off by their size. An MTU is validated only if a large datagram may have been lost. |
| 217, 320 | The minimum window of 32 KiB is 4.5 MB/s at 7 ms. Up to 70% of the bytes were dropped, without end. | Above 12% loss the minimum falls, down to 4 KiB. |
| 88, 167, 217 | A primary appended 1 MB of literals at once, and both directions waited for its commit. | It takes no input while every voter's path holds back the log. |
| 2332 | The distant backup was 4 MB behind when the near one crashed. | Literals go in rounds, which the slowest answering follower ends. |
| 88 | Logs had strict priority, and starved a link for 1.5 s. | Packets get one turn in 16. |
| 273 | Bytes were assumed to be in flight, were lost, and nothing followed them. | The sender probes. |
| 2529, 2697 | A successor fetched megabytes that its receiver had committed before the bytes that it lacked. | Those come first. |
| 137 | Two adjacent sets with empty logs waited for each other's links. | An empty log proves nothing. |
| 415 | A survivor's move timed out after 5 s, and started the same copy again. | It has no such timeout. |

## Two checkers were wrong

- **Liveness** demanded progress without the controllers after they had raised a fence (seeds 184, 879 and 1756). It now requires them for the rest of that stall, but only
  if injected faults had isolated a member. The limit is unchanged.
- **Double faults** missed the crash of a fenced member that the view had ceased to list (seed 1110). Both machines of a set of two had crashed within 0.8 s.

## Moves under a backlog

`PlannedMove.RepeatedMovesDoNotDelayABacklog` has a limit of 1,300 ms.

| Change | Worst delay |
|---|---|
| The rewrite | 2,088 ms |
| No resending of bytes in flight, varint link headers and batched learner logs | 1,693 ms |
| Other changes of the paths, and the first fixes above | 2,056 ms |
| A new path inherits the window. It had sent 3.7 MB into a queue of 75 KB. | 1,403 ms |
| It inherits a rate, acknowledgements have varint headers, a successor rebuilds only if the source is silent, and the window grows half as fast | 1,347 ms |
| Fewer path proofs, and a quarter as fast | under 1,300 ms |

Small changes move this figure by 70 ms or more in either direction.

## What failed

- An extra window for one round after a loss, and a floor of the target delay, had no consistent effect in 12 combinations.
- 80 ms more between MTU validations made a path with a lower MTU count as degraded.
- Deferring literals by a follower's unsent bytes overlooks a new path, which has "sent" 2 MiB that the link dropped.
- One packet turn in three gave packets three times the share that the priority test allows.

## Open

- **A backup behind a narrow link can fall megabytes behind** while the other commits. If that one then fails, the vswitch stops until the slow one has caught up (seeds 1096 and 1256;
  about one seed in 1,500). Nothing is lost. The remedy is to slow the tenant to its slower backup, which needs a measurement on real processes.
- **`--compare-moves` fails about one seed in 40,** and which one changes with the commit (5, then 24). Both fill 20 Mbit/s in each direction. With moves, seed 24 carried
  about 8% less. The suspect was a successor that resends its predecessor's whole flight after any loss in it. Skipping the acknowledged ranges was built and
  removed: 8 of 400 seeds failed with it, and 7 without. Seeds 97, 202, 245 and 271 fail either way, all on 20 Mbit/s. Seeds 202 and 271 have 14 to 19 moves in 4 s, and
  changes of primary without a fault of any switch. The test grants the ingress queue room for one move only.
- **A recovery without a majority can exceed the liveness limit** on 20 Mbit/s. In seed 654 the survivor's copy took 1.2 s, and the handoff had not followed 0.6 s later. The reason for that wait is not known.

With all changes, seeds 1 to 800 and 5,001 to 6,000 made 183,635 moves, and only seed 654 failed.

The first long run then failed seed 27. A survivor's repair waited for a learner whose reports were delayed, although a fenced backup was back with the whole
state. The survivor now resumes with that backup first.

## The seven failures of 10,000 seeds

These replay on f3354ce. The first guess, that most were due to a link of 20 Mbit/s, was right only for part of one.

| Seed | Cause | Test |
|---|---|---|
| 886, 1902, 4870 | [A controller that was cut off](short-faults-without-a-majority.md#a-controller-that-is-cut-off) fenced a working survivor repeatedly. | `Recovery.ControllerThat*` |
| 1435 | A survivor went on copying to two learners, although its backup had returned. | `ShortFault.*` |
| 2692 | Two members found each other lossy. The third lacked the handoff, granted every pre-vote, and had to start catching up again in each term. After 600 terms in a quarter of a second, the logs had no view in common. It now keeps its vote for the successor timeout. | `Partition.MemberWithoutTheHandoff*`: 4 terms, and 13 without the rule |
| 5418 | Both new members restarted around the handoff, and a former member became the survivor. The move was reported as committed, and now starts again. | `MoveOutcome.MoveStartsAgain*` |
| 9527 | A path stayed degraded for 25 s without any loss. The loss meter's interval is four minimum round trips, and pauses can raise that minimum to seconds. The interval now has a limit. | `LossMeter.*` |

Later runs found three more. A member that had missed the handoff alternated between the new primary and the old members, and each change restarted its stream, for
50 s. It now stays with a primary that works, and in a scripted case catches up in 1.3 s instead of 7.2 s. A learner watched its snapshot source for ever, so a source that restarted stayed suspected and no repair used it. And
when adjacent primaries failed together, the first rebuilt 4.7 MB in order, although the last lacked only the final 39 KB. A range request now names its urgent offset.

The liveness checker was wrong once more. A partition that began just as a handoff committed left the new set without the end of the log, and the checker expected it to serve. Until
that set has committed, it now also requires one member of the old set.

## Stalls behind a slow backup

Any change alters a seed's whole run. Each fix below was therefore also enabled at a chosen virtual time, just before the fault, in a temporary build of the failing commit.

| Seed | Cause | Change | Scripted case |
|---|---|---|---|
| 20239 on a76964a | A new primary pinned every input port for each inherited output. Two adjacent ones each waited for the other to free their link, also 25 s after the last delivery. Only literals end that cycle. At 8% loss they took over 5 s, and each repair started them again. | No recipe returns a packet by its input port, so that port is not pinned. | `Retention.AdjacentSuccessorsFree*`: 1.5 MB retained 0.7 s after the egress opens, now none |
| 2529 on a76964a | A backup that is over a window behind has the priority of packets: one turn in 16 beside other logs. It kept that when the other backup crashed, and 128 KB did not commit in 2 s. | It has the low priority only while another voter answers. | `Commit.LastBackupCatchesUp*`: worst delay 1,656 ms, now 431 ms |

Seed 7437 on a76964a had the same cycle. It kept 3.8 MB of delivered packets in each direction, which a survivor was still rebuilding over 20 Mbit/s after 5 s. With the pin fix alone,
enabled before the last failovers, the same recovery happens and the seed passes.

The first guess for 20239 was that the armed timeout is too short for a lossy path. A longer one would have hidden the cycle.

`--standbys` seeds 167 and 273 had failed `P2.early_overflow` on a build before 223c71d. Both dropped within 35 ms of an attachment's handoff, while the target was fetching. That is the case of
`GatewayMove.TargetHasAsMuchRoomAsTheSource`, whose fix the build lacked. The seeds were not replayed with that fix.

**Open: a survivor with a backlog.** In `--standbys` seed 415 of a development build, a survivor retained 4.1 MB of outputs, and its learner was across a shared link of 20 Mbit/s.
A handoff waits until the learner has those outputs literally, and a survivor forwards nothing before its handoff, so traffic stopped for over 4 s. With both fixes enabled 5.9 s before the fence, the seed
passes. From 3.9 s before it or later, it still fails. Two remedies were not built:

- Hand off first and log the literals afterwards. A crash of the survivor in between would lose packets, unless the vswitch counts as degraded until then. The model must cover that first.
- Resume with the fenced backup, which returned 0.1 s after the move was armed. That rule now applies only during the copy. The survivor would also have to stop logging literals while it has no follower: it appended all 4.1 MB in its first 53 ms.

Seed 9743 on a76964a is also open. A settled survivor resumed with its fenced backup, which lacked 0.6 MB of log across 20 Mbit/s, while the path MTU fell in both directions. The handoff had not
followed 1.9 s after arming, and the reason is not known. The pin fix does not help. The other two fixes were not tried on that run.

## A repair over a saturated path

Seed 5722 on a76964a lost state: two members crashed 5.03 s apart, and the armed move had not handed off in between. Barriers took up to 400 ms on a saturated link of 20 Mbit/s.
The allowed lag grows by an eighth per barrier, and had reached 72 ms at the armed timeout.

A move that restores a backup now also allows the time by which it has timed barriers for more than 1 s. Other moves, and all that hand off sooner, keep their short pause. Faster growth for every move
was not tried, because one scheduling delay would then lengthen an ordinary pause. The seed's move commits 1.3 s after the crash. The table has the time from the crash to the new set in
`Recovery.RepairHandsOffOverASaturatedPath` and its variants, with datagrams of 1,372 bytes.

| Link | Packet interval | Before | After |
|---|---|---|---|
| 8 Mbit/s | 5 ms (the test) | 5.1 s | 1.8 s |
| 8 Mbit/s | 10 ms | 1.6 s | 1.6 s |
| 4 Mbit/s | 5 ms | 18.8 s | 6.3 s |
| 4 Mbit/s | 10 ms | 19.5 s | 4.3 s |
| 2 Mbit/s | 50 ms | 19.7 s | 4.4 s |
| 2 Mbit/s | 5 or 10 ms | over 20 s | over 20 s |

**Open:**

- With only this fix, seed 5722 misses the 5 s once more, at 16 s. That repair had to send about 4 MB of literals over the shared link. Repairs have no priority over other slices' logs.
- The variant with 8 Mbit/s and 10 ms fails `liveness` in one of the two slices with a burst of 3 MB. It and the slower variants passed the final checks neither before nor after the change. They were not traced.
