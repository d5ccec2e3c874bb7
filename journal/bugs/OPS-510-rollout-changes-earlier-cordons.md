# OPS-510: a rollout lifted an earlier cordon, or left its own

**Found by** a model tester of upgrades. A drained switch got backups of four slices during a rollout of its machine. After `consolidate --cordon` and a rollout, `uncordon --standby` uncordoned nothing.

**Cause.** The only way to end the cordon of a machine also ended those of its switches. The rollout therefore renewed them in a second request, or left its cordon if all switches had one.

**Fix.** `keeps_switch_cordons` lifts only the machine's cordon, and `SwitchView.is_machine_cordoned` tells the rollout whether that is its own. The journal records this for a resumed run.

Draining each switch by name was considered first, because it needs no new field. It would turn a consolidation's cordon into a permanent one, and leave a new switch of the machine uncordoned.

**Cost.** Controllers of 0.3.0 refuse the field, so a rollback under them still takes the former two requests.

**Test.** `RolloutTest.LiftsOnlyItsOwnCordon`, `MachineCordonTest.*`.
