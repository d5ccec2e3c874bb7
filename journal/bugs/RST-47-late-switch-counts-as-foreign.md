# RST-47: a late switch counted as one of another store

**State.** Fixed.

**Found by.** A model, when a script of RST-7 timed out. A variant with one later switch showed it in 2 of 30 runs.

**Symptom.** A switch that the backup lacked never registered. The status said that it "holds vswitches of another store".

**Cause (inferred).** The logs show that a repair had already replaced it. It then got the new placement from one controller before another had registered it,
and reported a version of the present generation although no placement named it.

**Fix.** A version that the store has issued for an adopted vswitch is no evidence of another store. It costs nothing.

**Test.** `LostRegistrationTest.ProcessThatGetsAPlacementBeforeItsRegistrationIsNotOfAnotherStore`.
