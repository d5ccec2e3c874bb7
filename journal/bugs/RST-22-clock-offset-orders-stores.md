# RST-22: clock offsets misordered stores

**State.** Fixed.

**Found by.** A model tester of the dependencies, such as clocks.

**Symptom.** A rebuild chose an abandoned cluster and lost an acknowledged slice. A second restore through a controller
with an earlier clock lowered the generation, and no vswitch was confirmed.

**Cause.** Clusters of one generation were ordered by their creators' clocks, and the Unix time was taken as above every
earlier generation.

**Fix.** Within a generation, the cluster that most disks hold wins, since only a majority can have opened one. A
controller of a restored store raises the generation above any that a switch reports.

That left an abandoned, an empty and a current disk ordered by time. Each member now records the cluster that it has seen
open to clients, which outranks the others of its generation, also among the directories of one disk.

**Cost.** One more file. Disks of 0.2.0 lack it, and so does a member that stops before its supervisor's next poll, normally
20 ms after the opening. Offsets above a year are not corrected.

**Test.** `RebuildPolicyTest.ClusterOfAMajorityOutranksAnAbandonedOneWithALaterTimestamp`,
`test_current_disk_outranks_an_abandoned_one_beside_an_empty_one`,
`test_restore_by_a_replica_with_an_earlier_clock_raises_its_generation`.

**Failed attempt.** The first ranking counted empty disks as one cluster, so two of them outranked the only copy of
generation 0. Six existing tests failed before it was committed.

## Disks without the file

The file is gone again. The write of the generation key is what opens a cluster, so the Raft log already shows it, in every release and before
any client's write. A log that starts at a snapshot counts as opened, because an unopened cluster gets only membership changes. So does a corrupted log, and the report of a running 0.2.0 controller.
The test now builds a cluster that really never opened, and also runs with a disk of 0.2.0.
