# SEC-16: with a clock offset, the old key was retired at once

**Found by.** A model tester of the dependencies, such as clocks.

**Symptom.** With clocks 5 s apart, a rotation took 0.4 to 0.7 s instead of over 2 s.

**Cause.** One controller compared its clock with another's timestamp.

**Fix.** Each controller counts 2 s on its own monotonic clock, from when it sees all confirmations.

**Test.** `KeyRotationTest.OldKeyStaysForTwoSecondsWithAnyClockOffset`.
