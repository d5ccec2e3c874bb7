# FN-40: a flow scan across a move between releases omits or repeats flows (fixed)

**Found by** a model tester of links, with switches of both releases.

**How it showed.** Of 984 flows, a scan listed 1,284 across a move from a switch of 0.2.0, and 300 across a move to one, with status 200.

**Cause.** [FN-12](FN-12-flow-scan.md)'s fix changed the cursor, and each release read the other's as its own.

**Fix.** A new cursor has a bit that no slot uses. A new switch continues a cursor without it in the order of 0.2.0. The controller
answers 409 if a switch of 0.2.0 has answered a cursor with it.

**Cost.** A scan must start again after a move to 0.2.0. A controller of 0.2.0 cannot give that error.

**Test.** `FlowScanTest.ContinuesFromACursorThatHoldsAFunctionIndex` and `DaemonTest.RefusesAFlowCursorThatTheSwitchWouldMisread`.
