# GW-64: ARP above the rate limit stops all data

**Found by** a model tester of the fix of [GW-55](GW-55-rate-limit-drops-arp.md), which caused it.

**How it showed.** With `packets_per_s: 1000`, 1,100 ARP requests/s and 100 UDP packets/s, 0 of 964 UDP packets arrived; 0.2.0
delivered 814 of 970.

**Cause.** Control frames kept the token bucket in debt, and data needs a positive balance. A full queue had the same mistake: one
admitted frame renewed their whole allowance of 128 KiB.

**Fix.** Their priority covers a fifth of the rate, or of the bytes that a full queue admits. Beyond that they compete with data.

**Cost.** In an overload, control frames above that share displace each other.

**Test.** `NeighborMessageRateTest.DataPassesWhileTheyExceedTheRate` and `DataPassesWhileTheyOverflowTheQueue` failed without the
fix.
