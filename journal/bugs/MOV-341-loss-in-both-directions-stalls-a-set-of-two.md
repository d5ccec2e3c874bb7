# MOV-341: heavy loss in both directions to the only backup stalls a vswitch (open)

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

**Next step.** The store must record that the member was lossy, so that the survivor gets no resumption set with it and its repair avoids that switch. That gives up MOV-11's resumption without controllers for this case.

**Test.** `HeavyLoss.KnownBugInBothDirectionsToTheOnlyBackupStallsTraffic`
