# ISO-20: beside an operator's long mapping log, a tenant cannot add a rule or remove a function

**Found by** a model tester of the fix of ISO-11, which caused it.

**How it showed.** With `log_records: 1000000` and `limits.flows: 100000`, both updates got 403.

**Cause.** Logs and rules shared one allowance, and any growth of the excess was refused. The allowance is per function, so
a removal raised the excess too.

**Fix.** Logs and compiled settings each have the allowance. An update that does not raise the bytes passes, unless it
gives another vswitch a function: a tenant could otherwise use one function's allowance in every vswitch.

**Cost.** A tenant can take the allowance twice. If an operator's rules alone exceed it, the tenant still cannot add one.

**Test.** `SettingsMemoryTest.AnOperatorsLongLogLeavesRoomForRules` failed without the fix.
`AMovedFunctionCannotLeaveItsAllowanceInUse` passes with and without it.
