# OPS-525: a spread moved vswitches back and forth, and failed although every move committed

**Found by** a model tester of answers and one of stress. After a drain, 16 vswitches made up to 94 moves, and the spread ended with "moves still fail after 11 plans".

**Cause.** Each plan returned the displaced replicas and spread them again, and still counted as a return. That demanded another plan, in which the noise of the load chose other targets.

**Fix.** A return that the same plan undoes counts as none, and a spread does not move a vswitch again that it has placed. Keeping returned vswitches at home instead would leave their switch uneven.

**Cost.** None.

**Test.** `ReturnsTest.ASpreadUnderVaryingLoadMovesEachVSwitchOnce`.
