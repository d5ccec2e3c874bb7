# GW-20: a killed gateway's floating addresses last up to 3 s (open)

**Found by** a model tester of gateways.

**Symptom.** With six addresses, one was present 2.81 s after the kill. A single address lasts 1.93 s.

**Cause (inferred).** Linux checks lifetimes at most once a second, so the first expiry delays the others.

**Not fixed, and no fix was built.** Lifetimes are whole seconds. One of 1 s would keep the promise, but a stall of 0.75 s without a takeover
would then remove the address and lose packets, which is worse. Renewing all addresses together fails as soon as the machine has any other
address with a lifetime.

**Test.** `TenantPathTest.test_known_bug_gw_20_an_address_of_a_killed_gateway_outlives_its_two_seconds` passes if the bug shows, and is
skipped if the addresses happen to expire together.
