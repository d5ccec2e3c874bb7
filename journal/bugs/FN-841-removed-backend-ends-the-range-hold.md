# FN-841: a removed backend's late replies pass the hold of the whole range

**Found by** a model tester of FN-800's fix.

**Symptom.** A load balancer behind a NAT replaced ports at feature level 3. After `upgrade finalize`, an update removed the backend. In two runs, 204 and 207 of 3,000 late replies reached another subscriber.
None did if the finalization came first, or if the backend stayed. Unit tests show the same after a loss of state, and beyond 65,536 holds.

**Cause.** The hold of the whole range applied only to configured backends.

**Fix.** A table of feature level 4 keeps a removed UDP backend's address until `udp_s` plus an hour after its drain, and each transfer copies it. The hold applies to those addresses too.

| Rejected on paper | Reason |
|---|---|
| Hold the range for every sender. | It drops other hosts' ordinary replies to those ports for over an hour. |
| Keep the backend's own record. | It would be checked and listed for an hour, and a primary of 0.3.0 erases it. |

**What remains.** The table lacks a backend whose removal a loss of state has taken, or whose record ended below feature level 4. Only the controller could supply those, through a new field of the configuration.
That was not built. A configuration has no clock, so a listed backend would be held after every later loss until the next update, however old its removal.
The controller would have to change configurations by a timer, which also changes the versions that a restore compares.

**Cost.** 32 bytes for each removed backend, of at most 65,536. FN-604's drops also apply to such a backend.

**Test.** `DirectFlowTest.TheHoldOfAllPorts*` fail without the fix. `DirectFlowTest.KnownBugABackendFromBeforeAnEmptyRestartPassesTheHold` shows the remainder.

## The remainder

From feature level 5 on, the load balancer [claims](../port-ownership.md) each backend for which it holds a port, configured or not. The claim is part of the placement's quarantines, so no configuration changes.
`DirectFlowTest.AfterALossOfStateOnlyBackendsWithAConflictAreHeld` and `test_port_claims.py` replace the expected failure.
