# RST-51: a request right after a restore was refused for an unknown switch

**State.** Fixed.

**Found by.** A model tester of the fixes to the store. RST-38's second fix caused it.

**Symptom.** `apply` exited with 2, `unknown switch "gw3"`, for a connected gateway that was added after the backup.

**Cause.** Such a process registers 1.5 s after the store is loaded at the earliest. Every change that names a switch or needs capacity had the same flaw.

**Fix.** During that delay, and until those processes have registered, the refusal of a change is 503, and the command retries.

**Cost.** In a store that was ever restored, a wrong request may take 1.5 s longer to be refused by a controller that has just started.

**Test.** `LostRegistrationTest.RequestIsNotRefusedBeforeALostRegistrationIsRepeated`. The tester's script held in 5 of 5 runs.
