# RST-38: a former process displaced its replacement

**State.** Fixed once the replacement connects. No fix is possible for the time before that.

**Found by.** A model tester of restores.

**Symptom.** A hung gateway was deleted and replaced, and then resumed. At the next restart of the controllers it took
the name back, and all traffic stopped. A restore in place of the deletion locked the replacement out in 1 of 2 runs.
Also in 0.2.0.

**Cause.** Only the switch's record listed its former processes. A deletion erases it, and a backup may predate both
processes.

**Fix.** A deleted process and those that it had replaced are refused while another has the name. A process that has
once been refused as replaced no longer claims to have outlived the registered one.

**Failed attempt.** That alone left the restore's case broken: while the replacement was connected, the former process
was refused as a duplicate and never learned that it was replaced. The store's refusal now comes first, and also reaches
a process that connected before the store was loaded. A replaced process closes its connection to a restored controller,
which admits only one process of a name.

**Cost.** Up to 4,096 more incarnations in the store's meta record. If a backup knows neither process and no controller
has ever refused the former one, the two are still ordered by their connections.

**Test.** `SwitchReplacementTest.NoProcessOfADeletedSwitchDisplacesItsReplacement`,
`test_replaced_process_stays_replaced_after_a_restore`.

## Second attempt

The order of the two processes was only in the store. Each registration now has a version, which the process learns and returns in
every Hello. A restored store keeps that version, refuses a lower one, and admits a higher one even beside a connected process.
Versions of different stores are not compared. Start times were rejected, because they come from different clocks.

**Cost.** A process that the backup lacks registers no sooner than 1.5 s after the store is loaded, so that its replacement can connect first.
Switches of 0.2.0 return no version.

**No fix is possible** while the replacement reaches no controller and the former process was never refused. The controllers then get the
same backup and messages as if it had never been replaced, in which case they must register it.

**Tests.** `LostRegistrationTest`, with the expected failure `KnownBugFormerProcessHasTheNameUntilItsReplacementConnects`, and
`test_late_replacement_takes_its_name_from_the_connected_former_process`.
