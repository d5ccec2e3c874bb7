# FN-24: behind a backlog, the NAT backdates a release and does not hold the port

**Found by** a model tester of the fix of FN-3, which caused it.

**How it showed.** A mapping that ended at 12 s was logged as released at 3 to 6 s. Another subscriber had its port under
2 s after its last packet, with `port_hold_s: 6`.

**Cause.** The sessions' expiry handler took the expiry clock, which lags behind a backlog, as the time of the release.

**Fix.** The handler uses the vswitch's clock, in sweeps and in lookups. No other expiry handler reads its time argument.

**Cost.** One virtual call per function and timer step.

**Test.** `DelayedReleaseTest.TheLogAndThePortHoldUseTheTimeOfTheRelease` failed for both paths without the fix.
