# MOV-12: stalls in the simulator (partly fixed; the rest given up after three built attempts)

**Found by** the simulator; see [its findings](../simulator-findings-v2.md).

## Fixed: copies starved under random loss

**Cause.** Loss above 10% counted as congestion. 10 MB took 17.6 s at 15% of loss, and over 20 s at 19%.

**Fix.** The tolerance is 20%, above which a path is degraded. `CopiesCauseLittleLossAtAPolicer` keeps its limits.

**Test.** `SharedPathTest.RandomLossAboveTenPercentDoesNotStarveACopy` fails without the fix.

## Fixed: a survivor's repair waited for a dead member

**Symptom.** With the new resumption sets, about one in 40 seeds with routers never converged.

**Cause.** Literals follow the slowest learner that answers. A fenced member that had never answered got no probes, and so counted as answering.

**Fix.** It is ignored once another learner has answered. A survivor also times no barrier, since it forwards nothing; that had taken 0.6 s on a saturated link.

**Test.** `HandoffState.DeadFencedMemberDoesNotPaceTheLiterals`, with `pace_literals_by_absent_learner.mutation`.

## Open

When a backup is lost while the other lags behind a narrow link, traffic waits until that one has caught up. `KnownBug.LossOfTheNearBackupStallsTraffic` shows it.
Its 2.8 MB need 5.6 s of that link, before or after the crash. A build whose primary took no input while a follower lagged by over 256 KiB still exceeded the
test's 2 s. It also delayed packets by up to 311 ms in `MemberThatMissesTheHandoffCatchesUpFromOneSender`, whose limit is 50 ms, and was dropped.

Seeds 1096, 654, 9743 and 415 were not replayed on their commits, so it is unknown whether these fixes and [MOV-9](MOV-9-repair-yields-to-packets.md) end their stalls.

Most of that log is literals of delivered packets, so a copy seemed smaller. A second build reported a backup as lagging, while still sending it the log, once a commit was 300 ms late
and the backup lacked over 1 MiB plus twice the state. Sixteen variants of the test's scenario ran with and without it. Further epochs began, but the worst delay after the crash
stayed at 10.8 to 10.9 s. A pause of the near backup for 1 s under the full load stalled traffic for 13.5 s instead of 1 s. The cause was not traced, and the build was dropped.

A third build stopped the log of such a backup too: once a commit was 300 ms late, the primary dropped an answering voter with over 1 MiB of unsent log as lagging. The table has the worst delay in the test's scenario, in one run each.

| Fault | Before, s | With that build, s |
|---|---|---|
| The near backup crashes | 10.7 | 1.8 |
| It pauses for 1 s | 1.0 | 1.0 |
| The primary pauses for 3.3 s (MOV-402) | 3.3 | 11.4 |
| The near backup crashes, and the controllers are cut off for 15 s | 10.7 | 15.5 |

So a copy does end the stall, but the build was dropped for its last two rows.

- After the primary's pause, the recovery made the lagging member the survivor's backup, and that repair was armed for 10.7 s. By inference it waited for the same log. The fence also kept the primary from ending the stall at its return.
- A dropped backup returns only through a controller, so a majority no longer suffices for the traffic.

A fix must keep sending the log until a controller has fenced the set, and that recovery must retire the lagging member and take a member that returns.
