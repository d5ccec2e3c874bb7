# Review of six fixes, and of the tests changed since 1fb53e22

A model tester who wrote none of the code ran 57d58480 on real processes. The machine was overloaded, so the times are only indications.
No case was run against a build without its fix.

## Attempts to break the fixes

| Fix | Case | Runs | Result |
|---|---|---|---|
| FN-70 | Six conforming subscribers with mixed DSCPs; pauses of 1 s, each followed by a move, split or merge | 4, and 2 on stream lanes, which have no fair queue | No loss or reordering |
| FN-70 | 2.5 times the policer's rate across the same steps | 2 | Each subscriber within 3 packets of rate plus burst |
| GW-91 | EF beside a flood of 1.8 times a reader's 6 MB/s, with a move and a pause, or a split and a merge | 4 | No EF loss or reordering, and every drop counted. For the delay, see below. |
| GW-93 | A shard's three hosts paused, then a gateway killed, with and without its restart | 2 | The other shard's flows waited at most 52 ms. 456 and 459 packets were lost, none sent over 0.3 s after the kill. |
| OPS-97 | Two drains, both kinds of restart, split, merge, removal and addition of a gateway | 1 | The attachments' packet counts were exact after each step. The vswitch's `packets_in` fell at the merge. |
| FN-71 | Five updates under continuous IPv4 and IPv6 fragments; also with shards, and with a paused primary | 6 | Every fragment arrived once. |
| GW-92 | Only the existing test | 2 | Passed |

**GW-200: a split or merge beside a flood delays priority frames.** EF's maximum delay was 3.0 to 3.2 s before, 8.6 to 9.4 s at a split, and 12.5 to 14.6 s at the following merge,
which took 11 to 13 s. The cause was not examined. Of the two runs with a move, one stayed at 2.9 s, and in the other, frames sent before the move waited 8 s.

A wrong guess: the 2.8 s without any operation looked like a failure of the fix. The client's socket held 15.6 MB, which explains 2.6 s. Priority does not reach into that buffer.

## Changed tests

This part rests on reading the differences. It omits most changes to fixtures, fakes and fuzz targets.

| Change | Verdict |
|---|---|
| `ASiteDrainGoesToTheNearestSiteWithinTheLatencyBound` | As strict for the choice of the site. It no longer checks that a fixed attachment blocks a *site's* drain. |
| `convergence.cc` | Exempts only the switch that the API lists as the remote replica, and only from the check for leftover flows. |
| `test_roles.py` | Justified: `test_move_records.py` checks the 403 and 404. The pattern `moves(/.*)?` would also exempt a future route below a move. |
| SIGINT in harnesses | Keeps the former meaning, a stop without a drain. Other tests send SIGTERM. |
| Exclusions in `tests/function` | No test left an existing run. The new run with transfers omits most policer tests, and one check for leaked NAT entries. |
| `rollout_test.py` | Stricter: the lab's traffic lasts longer, and covers three plain stops. |
| `FramesThatWaitForANeighborFollowTheirFlows`, 250 ms | Justified: two ARP exchanges can take 200 ms, and the bound excludes the retry after 1 s. |
| `PriorityFramesPassAFloodDuringAMove`, 100 ms | Twice the measured value, and far below the bug's seconds. It guards against regression, and states no documented bound. |
| `scheduler_test.cc` with the larger quantum | As strict: the costs keep their ratios to the quantum within 2%. |
| `shard_checker.cc` | **Weaker.** With transfers, one state loss ends both checks for the whole slice. A replica without shard metadata is skipped in every run. |
| `move_checker.cc` | **Weaker.** It skips a move whose vswitch is missing, even in a run without merges. |
| `test_a_paused_gateway` of the anycast tests | **Weaker.** It repeats the pause until that misses the window of GW-181, which has no expected-failure test. |
| `shards_test.cc`, `slice_validation_test.cc` | The removed refusals are of features that now exist. |

## Restored checks

Another model tester, who also wrote none of that code, restored these. GW-181's file has the anycast pause.

| Check | Now | How it was seen to fail |
|---|---|---|
| `move_checker.cc` | A move's vswitch may be missing only if it is a shard other than 0 of a vswitch that has been split or merged, and the removal must abort the move. | `Checkers.ReportAMove*` forge such moves. |
| `shard_checker.cc` | A replica without shard metadata is checked. After a state loss, only that shard may keep foreign flows, and only those that it had at the first check of its new generation. `wrong_shard` is excused only for a vswitch that lost state in a split or merge. | The mutant `keep_entries_after_state_loss`, whose fault starts only after a state loss |
| A site's drain | `FleetTest.OnlyFixedAttachmentsBlockASiteDrainThatCanPlaceEveryReplica` has the former assertions. `PlacementPolicyTest.ASiteDrainWithAFixedAttachmentMovesNothing` already had one of them. | |

The move checker had skipped more than its comment said. A move keeps its name when an update adds or removes `sharding`, so `v0` did not match `v0:0`. In 43 of 120 seeds of `--transfers`, with and without `--routers`,
it skipped a move that no merge had ended. It now checks those.

The first plan was to remove the shard checker's exemption entirely, and those 120 seeds passed without it. `TransferStateLoss.*` then crashed a shard at each moment of a split or merge, and showed that two narrow ones are needed:

- A shard that continues from a backup which missed the cut-over keeps the entries of its former buckets until they expire. The manual now says so.
- If a merge's source is lost in one window of 3 ms, probably that of its cut-over, the target counts some packets as `wrong_shard`. They are inside the fault window of that state loss.

Neither checker found a fault of the system.

## Later changes of tests

These verdicts rest on reading.

| Change | Verdict |
|---|---|
| `OmittedChangeTest` instead of the snapshot mutant, for `hot-tenant` and `split-faults` | As strict. The assertions are the same, and the mutant breaks the mechanism that these scenarios exercise. `split-faults` requests no move of a vswitch, and `hot-tenant` has one only if its consolidation plans it. |
| `busy_ns` in `ReportsToEveryControllerAndRepliesToTheOneThatAsked` | As strict. The assertion is unchanged. The test now gives the switch work, where it had relied on a slow idle batch. |
| `net.core.txrehash=0` in the anycast tests | Justified, with less coverage. Order is promised per outer source port, and the manual names this setting. No anycast test now has a TCP connection that changes its port, as Linux does by default after a timeout. |
| `DeliveryChecker::find_stall_start` | Unchanged for a slice with one route. With several it is **weaker, within a bound**: a stopped shard counts as stalled only once the others have delivered the packets that were sent before its wait began. Later packets excuse nothing, so the ingress backlog bounds that. The checker cannot see which queue a packet waits in, and the former rule failed a draining one. `StallDetection.*` has both cases; its first, with the limit of 100 ms, was seen to fail under the former rule. |
| The anycast fault test's capture (TST-330) | Justified. The set of flows that may lose packets is now complete, and no larger than the flows that pass the gateway, unless five fixed bytes match by chance. |
| `test_a_paused_gateway` | Restored, and a new test stops the gateway exactly in the former window. |
| The generator's repeated reads and its thread pool | Hides nothing. Delay counts from the scheduled send time, each read has its own timestamp, and the rules for an invalid run are unchanged. Idle threads now spin for 1 ms without yielding, so on shared cores they can add delay, but not remove any. |
| `test_every_run_must_meet_a_target` | Stricter: the worst run decides, where the median did. |
| `hot-tenant`, `large-tenant`, `bulk-tenant` | The same traffic and limits. The generator has four more cores, and the switches four fewer. |
| `remote-replica` and its control, 10 s instead of 20 s | Both are equally shorter, and have no events. Their figures rest on half the samples. |
| `RepeatedRecoveriesShareNoPort`, and the refused changes of `recovery_ports` | Stricter. An expected failure became a test, and one accepted update is now refused. |
| The audit's `_get_ordering_key` | Unchanged for the former audit. The new one orders by flow, as shards and lanes promise, and judges no delay. |
| `transfer_pacer_test.cc` (9093b618) | **Weaker, by a change of design.** The scan now takes a larger share, so a source at 75% only reduces its backlog where it had to drain it, and a saturated one keeps 80% of its rate instead of 90%. The scan must end in 5 s instead of 10 s. These tests model the pacer's own rule, and the manual promises neither figure. |
| `AbortsAMoveWhoseLogExceedsThePathToABackup` | As strict. It had matched the wrong figure "about 0.0 Mbit/s", and now expects the error without a rate. The reviewer made this change. |
| `scaling_test.cc`, `scheduler_test.cc`, `test_separate_machines.py`, up to 566e4d6b | As strict or stricter: more fixed cost per shard, the former costs, and a further tenant. |
