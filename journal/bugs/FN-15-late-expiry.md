# FN-15: NAT and load balancer entries outlast the documented bound (open)

**Found by** a model tester of tenant functions.

**How it showed.** Entries matched 0.8 s after a timeout of 48 s.

**Cause.** Like the firewall, they round deadlines up by 1/32 of the timeout, which the manual allows only there.

**Fix.** None was tried. Exact deadlines would replicate two entries of each active flow every 67 ms instead of 32 times
per timeout.

**Test.** `FunctionKnownBug.NatAndLoadBalancerEntriesExpireLate`, an expected failure.
