# FN-18: a pause on the clients' side resets balanced connections

**Found by** a model tester of gateways.

**How it showed.** A pause of the clients' gateway for 10 s reset 40 of 40 connections.

**Cause.** Replies to health checks waited behind blocked input while the checks timed out.

**Fix.** A check fails only once the expiry clock ([FN-3](FN-3-flows-expire-in-outage.md)) has passed its deadline.

**Cost.** A dead backend is noticed only after the input flows again.

**Test.** `HealthCheckWaitTest.ChecksDoNotFailWhileInputFromTheBackendsIsBlocked`.
