# MOV-6: `apply --wait` confirmed a rule that had not committed

**Found by** a model tester who tried suspicions from reading the source.

**Symptom.** The primary was cut off within a round trip of an update. `apply --wait` exited with 0, and 273 to 400 later flows passed the new `drop` rule.

**Cause.** A replica reported the configuration version of its log, committed or not. The successor lacked that record.

**Fix.** It reports the committed version, which every successor has. The change is in the switch, so it also holds with controllers of the former release.

**Cost.** `apply --wait` takes one more round trip to a backup.

**Test.** `Node.DeposedPrimaryUndoesAConfigurationChange` had used the reported version to see that the change was logged. It now reads the log for that,
and requires that the former version is reported. It fails without the fix.
