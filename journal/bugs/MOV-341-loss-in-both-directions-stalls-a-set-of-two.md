# MOV-341: heavy loss in both directions to the only backup stalled a vswitch

**Found by** a model tester of the clients' record. With `backups: 1` and 70% of loss each way between the primary and its backup, real processes stopped traffic for 1.5 to 41 s in 11 tries. Their queue held all packets.

**Cause.** The repair starts within a second, but its copy and its handoff each wait for commits of the lossy backup. That backup answers too often for a recovery, which needs 300 ms without a majority.
A recovery that does start prefers the fenced member, and so returns to the same path. [MOV-29's](MOV-29-random-loss-throttles-a-slice.md) tests lose datagrams in one direction only, and its last fix changes nothing here.

**Failed attempt.** [The primary dropped that backup](../alternatives/drop-stalled-lossy-backup.patch) as lagging when a commit was 1 s late. The recovery then started, but the survivor resumed with the same member,
and a backup that is lossy from its start is not replaced. The table has the worst delays of eight simulated seeds with 10 s of loss.

| Loss each way | Without the patch | With it |
|---|---|---|
| 50% | 0.2 to 2.0 s | 0.2 to 2.3 s; three keep the lossy backup |
| 60% | 0.5 to 3.6 s | 0.5 to 4.5 s; five keep it |
| 70% | 0.4 to 9.7 s; three keep it | 0.4 to 10 s; four keep it |

**Fix.** The earlier attempt blamed the recovery, but the commits were slow for a simpler reason. MOV-29's copies of the log's repairs depend on `RandomLossEstimator`, which apparently measures no loss when the acknowledgements
are lost too (inferred from the table), and acknowledgements had no copies. Both are now sent in copies while `LossMeter` reports a persistent loss without a queue in either direction (`src/link/stream/redundancy.h`).
The ordinary repair then replaces the backup. No format changes.

| Variant, at 70% of loss | Worst delays of eight seeds | Seeds that keep the lossy backup |
|---|---|---|
| Before | 0.4 to 9.7 s | 3 |
| Only eight copies of each acknowledgement | 0.1 to 1.3 s | 0 |
| Only the copies of repairs | 0.1 to 0.9 s | 0 |
| Both | 0.1 to 0.4 s | 0 |

With the final rule, the worst delay of 16 seeds was 0.23 s at 50% of loss, 0.38 s at 70% and 0.93 s at 85%, where eight seeds had reached 2.0, 9.7 and 10.1 s. Each replaced the backup.
On real processes, six rounds of 70% lost none of 738,517 packets, and delayed none by over 0.16 s.

**Cost.** On a path that loses over 35% without a queue, each acknowledgement of the log has up to 20 copies, which count against no window.

**Test.** `TwoWayLossToTheOnlyBackup.ReplacesItWithoutAStall`, whose three seeds stalled for 8.2 to 9.7 s. It replaces the expected failure, with the same workload and limit.
