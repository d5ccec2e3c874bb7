# RST-38: a former process displaced its replacement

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
