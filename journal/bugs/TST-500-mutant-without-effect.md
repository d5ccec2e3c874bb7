# TST-500: `SkippedEntryTest` failed now and then for `split-beside-moves`

**Found by** two runs of `scripts/test` on a loaded machine. The test expects the lab to report a mutant that skips one entry of each table in a copy.

**First form: the mutant lost nothing.** The only move of the unsharded meter's primary was refused, because a drain had cordoned its target. The
mutant skipped slot 50 of shard 0, whose split had transferred three quarters of the entries. That this slot was empty is inferred.

**Fix.** The mutant skips the snapshot's first entry from slot 50 on. That is still one entry of each table, and the same one wherever slot 50 is in use.
The scenario and the assertions are unchanged.

**Second form.** The lab saw the wrong meter, and one lost packet excused it. `MeterCheck::count_violations` let each lost packet excuse one
flow, whichever flow lost it.

**Fix.** The generator counts the low 12 bits of each flow's received packets, and a meter below its own flow's deliveries is a violation. The former rule remains for
a flow that the meter does not list, and for a tenant that has lost 4,096 packets or more. `MeterCheck.OnlyAFlowsOwnLossesExcuseItsMeter` tests that.
