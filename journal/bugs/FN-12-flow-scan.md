# FN-12: a flow scan omits or repeats flows after an update

**Found by** a model tester of tenant functions.

**How it showed.** 1,000 of 1,500 flows were missing after the removal of a function, and 500 repeated after an
insertion.

**Cause.** The cursor held the function's index.

**Fix.** It holds the low bits of the function's ID. Tables that share those bits are scanned together by slot.

**Cost.** A scan must start again if its vswitch moves to a switch of 0.2.0. This fix caused [FN-40](FN-40-scan-across-releases.md).

**Test.** `FlowScanTest.ListsEachFlowOnceWhileFunctionsAreInsertedAndRemoved`.
