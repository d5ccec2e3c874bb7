# FN-38: behind a slow reader, idle mappings fill one address of a NAT's pool

**Found by** a model tester of the fix of FN-3, which caused it.

**How it showed.** With 4 addresses of 400 ports, one subscriber opened 50 flows/s with `udp_s: 1`. 106 of 900 were dropped
as `nat_ports_exhausted`.

**Cause.** Expiry behind a blocked output resumed at half of the whole pool, but a subscriber is bound to one address. After
the first refusal, all retained ports began their hold at once.

**Fix.** The retention is undone, as for [FN-37](FN-37-slow-reader-keeps-firewall-open.md). A threshold per address was rejected
on paper: a retained port starts its hold late, so it can cause a refusal at any threshold.

**Cost.** That of FN-37.

**Test.** `IdleTimeoutTest.IdleMappingsFreeTheirAddressWhileAnOutputIsBlocked` lost 6 of 100 flows without the fix.
