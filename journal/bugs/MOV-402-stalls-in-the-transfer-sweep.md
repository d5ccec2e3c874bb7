# MOV-402: three stalls in the transfer sweep (open)

    zinnia-simulator --seed N --moves 100 --transfers --trace --keep-going

Seeds 912 and 1256 ran to their ends with `--keep-going`, and 638 fails only the final check. None violates a check of loss, order or state.

## Seed 638: a split never finishes (fixed)

The cause and the fix are in [MOV-500](MOV-500-shard-map-precedes-its-configuration.md). The rest of this section is the first analysis.

**How it showed.** `convergence`: `v1:1` is degraded with "the link to vswitch v1:0 makes no progress on the path from s8 to s3".

**What is known.** Transfer 309 of a split enters `PHASE_COPYING` at 12.515 s. At 12.522 s the source has copied its 61 entries, and the target reports `is_ready`. The source never does.
The target reports its link to the source as stalled at 14.77 s and at 17.47 s. The last fault ends at 16.52 s, and the transfer has not advanced at 41.53 s, when the run ends.
Two failovers and a move of each shard do not end the stall. The liveness check of the tenant's packets does not fail.

With a breakpoint, `TransferAgent::accept_stage_record()` sees only the `STAGE_COPYING` and `STAGE_COPIED` records of this transfer, at one agent, which is the target by their order.
So the source reads none of the target's stage records, not even the first. Whether they fail to arrive or wait behind another record is not known.

The split began at 9.40 s, 0.27 s after a merge had removed the former shard 1. A move of the source (100026) was armed from 8.66 s to 12.56 s, across both.
Inference: the stall survives new primaries, so it is in the logged state of the link, and it is permanent. It is not MOV-71, because no shard waits for a backup.

**Next step.** Compare the target's output offsets with the source's input cursor on that link, and test a merge, a split and a handoff in this order.
`zinnia cancel` was not tried. It may not help, since the target's stage records also confirm an abort.

## Seed 912: a lossy primary keeps its role during an armed move (the stall ends, cause not found)

**How it showed.** `liveness`: no packet from side 0 of slice1 has arrived from 18.58 s to 22.59 s.

**What is known.** A loss burst on all paths of s5 lasts from 18.558 s to 23.084 s. s5 is the primary of `v0:0`, whose move 20093 is armed at 18.562 s.
`v1:0` replaces s5 after 0.3 s, but `v0:0` does so only at 23.42 s. The move restarts at 23.60 s with "the source did not hand off in time".
The stall ends: a merge commits at 24.13 s, and the run has no further violation.

Inference: the packets waited for `v0:0`. The trace does not show why its election was late. The armed handoff is one candidate.
The network is another: the seed has 8% of random loss and 20 Mbit/s between sites, and the backup on s3 is in another site, so this may be MOV-12 or MOV-24.

**Next step.** Test a loss burst on a primary that starts just before its move is armed.

## Seed 1256: a backup lags behind a narrow link (probably MOV-12)

**How it showed.** `liveness` at 26.65 s, and with `--keep-going` also `convergence` at 90.93 s. What does not converge is move 20067 of the shard `v0:0`, not a bucket transfer.

**What is known.** The link between the sites carries 20 Mbit/s. `v0:0` has its primary on s3, a local backup on s6 and a remote backup on s2.
At 24.64 s s3 is paused for 3.3 s, and s6 takes over at 24.76 s. s2 is then at log position 11 million, and s3 was at 38 million.
Inference: s6 cannot commit until s2 has caught up or s3 returns, which is MOV-12's lagging backup, here after the loss of the primary. The stall ends: s3 resumes at 27.95 s, and a merge commits at 29.06 s.

Move 20067 has s2 as its target. It is armed at 73.66 s, and restarts at 78.67 s with "the source did not hand off in time".
At the end of the run s2 is at 54.2 of 68.5 million and gains about 0.9 million a second, while the log has almost stopped growing.
Inference: the move waits for s2, and could finish about 16 s later. That was not observed.

**Proposed fix, not built.** Replace the log of a backup that lags by more than the shard's state (0.9 MB here) with a new copy.

## Scripted versions

Neither seed fails any longer, but their runs have changed since, so that shows no fix.

- Seed 1256: `KnownBug.PauseOfThePrimaryBesideALaggingBackupStallsTraffic` stalls in the way that is inferred above, and is the expected failure. MOV-12 has the two attempts at such a backup.
- Seed 912: a burst of 60% of loss began 0 to 100 ms after a move's request, with 8% of other loss, a distant backup and light traffic. The primary was replaced within 0.5 s in all 14 runs, so a move alone does not explain that stall.

## The sweep on 2c620805

An overloaded machine ran only a part of it: 449 seeds with `--transfers --moves 100`, and 90 each with `--routers` and `--lanes` added. None violated a check of loss, order, state or liveness.
Four failed `convergence` through a defect of that checker, [TST-1340](TST-1340-refused-merge-fails-convergence.md). At the earlier rate, so few seeds would often show no stall, so this is no evidence of a fix.

MOV-12's third attempt made the scripted version of seed 1256 worse.
