# GW-20: a killed gateway's floating addresses last up to 3 s

**Found by** a model tester of gateways.

**Symptom.** With six addresses, one was present 2.81 s after the kill. A single address lasts 1.93 s.

**Cause (inferred).** Linux checks lifetimes at most once a second, so the first expiry delays the others.

**Fix.** The preferred lifetime is 1 s, and the valid one still 2 s. The kernel then checks 1 s and 2 s after the last renewal, and removes
all addresses together. A valid lifetime of 1 s was rejected: a stall of 0.75 s would remove the address.

**Remaining (inferred).** Another program's address change in those 2 s restarts the kernel's timer.

**Tests.** In `TenantPathTest`: `test_a_floating_address_is_deprecated_a_second_before_it_expires` and
`test_the_floating_addresses_of_a_killed_gateway_expire_together`.
