# OPS-528: `diff` denied a loss of state for a limit that shortens the mapping log

**Found by** a model tester of the API's answers. An update lowered `limits.memory_bytes`, `diff` said "Loses state: no", and the log lost 600 records.

**Cause.** `diff` exempted all of `limits`, but the room for each NAT's log follows from the memory limit and the number of NATs.

**Fix.** It says `unknown` if that room falls below a NAT's `log_records`, whichever change causes it.

**Test.** `DiffTest.AMemoryLimitThatShortensANatsLogMayLoseState`.
