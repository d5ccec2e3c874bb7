# MOV-35: simulator seeds failed with routers and site diversity (the losses are fixed; stalls remain)

**Found by** `zinnia-simulator --routers --site-diversity --keep-going` at efbd308: 8 of the first 2,700 seeds, in 254,310 moves.

| Seeds | Violation | Cause |
|---|---|---|
| 162, 1378 | `StateLost` without a double fault | The checker was wrong. Both machines with the last records had crashed, but one was a former member of an unfinished move, which it did not count. |
| 333, 1871 | No convergence | [MOV-37](MOV-37-ring-pins-itself.md) |
| 113, 1977, 2216 | Lost packets after long partitions | MOV-25, by inference from their faults |
| 251 | `StateLost` after two crashes 5.02 s apart | A repair over a saturated link took over 5 s, which is MOV-9. The checker rightly calls the second crash a single fault. |

**Fix of the checker.** It counts a move's former members until the move commits.

**Test.** `Checkers.CountTheLossOfAMovesSourceOnlyUntilTheMoveCommits`. It also shows that the source's crash excuses nothing after the commit.

## Later runs

Each change of the protocol changes what a seed does, so these replay only on their builds.

| Build | Options and seed | Violation | Cause |
|---|---|---|---|
| 27fe630 | `--routers --site-diversity` 21 | A stall | [MOV-38](MOV-38-outdated-report-fences.md) |
| 2ebd71a, 33a4e13, 85d7244 | `--routers` 95, `--standbys` 88, `--routers --site-diversity` 251 | Stalls of 2 to 4 s | A saturated link; MOV-24, by inference |
| 85d7244 | `--routers` 155 | Lost packets after many partitions | MOV-25, by inference |
| 85d7244 | `--standbys` 394 | Lost packets | [GW-66](GW-66-deposed-primary-grants-lease.md) |
| ff7d44e | `--standbys --site-diversity` 251 | A stall, then `StateLost` and lost packets | Not traced. The seed has the saturated link and the crashes of MOV-9. |
| ff7d44e | `--standbys --site-diversity` 129 and 160 | No convergence | The simulator keeps resetting each client's connection ten times a second, faster than remote backups confirm one. Both pass if that stops with the other faults. |

## A million moves

`--routers --site-diversity` seeds 1 to 10,000 of 858a338 made 1,011,647 moves, and 14 seeds failed.

| Seeds | Violation | What is known |
|---|---|---|
| 1350, 1977, 2133, 5206, 8696 | Lost packets | MOV-25, since fixed. A router skipped after waiting 10 s for a gateway, with room in its queue. Some or all of the recipes did not qualify for a redelivery. The missing input was a gateway's own in 1977 and 8696, and passed through a vswitch in the others. |
| 6167 | Lost packets | [MOV-47](MOV-47-retiring-replica-hides-outputs.md), fixed |
| 4811 | `StateLost` | REP-26, fixed |
| 6568 | A stall of 19 s | REP-27, fixed. The run then stalls for over 4 s in a repair over 20 Mbit/s: MOV-12, by inference. |
| 8898 | A stall, `StateLost` and lost packets | MOV-9, since fixed. A repair over 20 Mbit/s had not committed after 5.06 s, when the survivor crashed. |
| 1475, 3172, 7437, 7896 | A stall, or no convergence | A link of 20 Mbit/s. See the next section. |
| 9693 | A stall of 2 s | MOV-45, open |

## The four seeds behind a narrow link

They replay on 558fa266, where a build that printed every primary's streams traced them.

| Seed | Cause | Fix |
|---|---|---|
| 3172 | A livelock. A source never learned that its handoff had committed, and kept offering its log to a lagging member. That member alternated between the source and the new primary, over 300 times. Each change discarded its partial record, so it never completed one of 130 kB. | A replica ignores an earlier view while a working sender of a later one supplies it. That rule had covered only the senders of a handoff. |
| 7437 | A survivor had to log megabytes of retained outputs to a remote learner before its handoff. | [MOV-9](MOV-9-repair-yields-to-packets.md#large-copies) gives it a local one. |
| 1475 | After a site's partition, seven vswitches sent their retained outputs over one link at once. The only backup of one needed 240 kB of log before any commit, with a window of 5 kB. | None. It costs only time: MOV-12 and MOV-24. |
| 7896 | A primary with 80% of loss stayed. By inference, the path between its backups was saturated, and so never measured under 10% of loss. | None. It costs only time: MOV-13. |

**Test.** `Partition.LaggingMemberIgnoresASourceThatMissedItsHandoff` fails on 558fa266.

It found a further bug. The source, which heard nobody, suspected both up-to-date members. The latest log of a responsive replica then lacked the handoff,
so the controller counted every member as unable to commit, and fenced a working set for 3 s. A member that has itself reported the handoff no longer counts so.

Later sweeps lost no packet or state, in somewhat over 1,000 seeds of a development build. Three stalled: 252 by MOV-11, and 251 and 1036, which were not traced.

## Seeds 1 to 1,500 at 6e2db8f

Three of them failed, in 151,749 moves. Both causes were in `LiteralPolicy`.

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 1350 | One packet was lost after cuts of over a minute. | The cluster was at level 2, where routers logged only edits, and skipped them as in MOV-25. | Literals need no new format, so the policy applies at both levels. |
| 81, 151 | A vswitch ended `degraded`, with a backup in its primary's site and no move. | The policy watched only the fastest voter. A local backup committed every literal at once, and the remote followers fell 11 MB behind on 20 Mbit/s. Repairs waited over 20 s for them, so the run ended during a last failback. | Log that the path to any answering follower holds back is a backlog. |

MOV-9's local repair was the first suspect. It only makes a local backup beside a remote learner more common.

**Cost.** Level 2 pays for the literals as level 3 does. A follower that catches up makes a router log edits meanwhile.

**Tests.** `RouterOutputs.DoNotLeaveARemoteBackupBehind` has a lag of 12 MB without the fix. `SurviveACutOfThePrimaryAndAGatewayAfterAPacketHasTurnedBack` now also runs at level 2, where it lost packets.
The tests of edits at level 2 clear `logs_router_literals`.

## Seeds 1 to 4,000 with these fixes

They ran on a development build of 219e8b96, which was stopped shortly after seed 4,060. The five earlier seeds passed.

| Seeds | Failure | Cause |
|---|---|---|
| 3639 | Lost packets | [REP-28](REP-28-discarded-term-frees-packets.md), fixed |
| 1556, 1583, 2986, 4060 | Stalls of 2.6 to 13 s, among further faults | All have 20 Mbit/s between the sites: MOV-12 and MOV-24, by inference |
| 3975 | A stall of 4 s | A partition began as a handoff committed. The new set's majority had not received that record, and waited. The checker expected it to serve. |

Seeds 95 and 97 of the first 120 of `--compare-moves` exceed the allowed backlog, and lose nothing. That kind of failure is [still open](../moves-under-a-backlog.md#open).
