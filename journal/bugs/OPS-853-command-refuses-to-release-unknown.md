# OPS-853: the command refused `release _unknown`

**Found by** a model tester of the fixes for unknown addresses, which caused it.

**Symptom.** After a restore, `apply` asked for `zinnia release _unknown`, which exited with `invalid name`. Only the HTTP request worked.

**Cause.** The command validates a slice's name itself, and the tests called only the reconciler and the API.

**Fix.** `release` accepts that name. It has no cost.

**Test.** `CliTest.ReleaseAcceptsTheNameOfUnknownSlices` fails without the fix.
