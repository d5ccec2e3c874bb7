# OPS-600: `apply --wait` succeeded for an update that a restore had lost

**Found by** a model tester of the operator's tools. The switches were cut off, `apply --wait` stored a rule that drops everything, and an
earlier backup was restored. The command exited with 0, and 100 of 100 new flows passed.

**Cause.** It polled the slice's health, and never compared the slice with the one that it had applied.

**Fix.** It fails if the slice has another ID, or the applied generation with another specification. With a lower generation it keeps waiting
and says so, since a controller that lags gives the same answer.

**Remains.** A higher generation counts as a later update that has superseded this one. Two updates after such a restore look the same.

**Test.** `CliTest.ApplyConfirmsNoUpdateThatARestoreHasLost`.
