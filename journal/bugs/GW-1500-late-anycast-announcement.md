# GW-1500: a gateway announced its expired anycast address after a pause

**Found by** a model tester's record of the clients' packets: three slices lost 60 packets just after a drained gateway resumed. Pauses of 5 s that began during a renewal then lost packets in 11 of 15 tries, as in release 0.3.0. That the record had this cause is inferred from its timing.

**Cause.** A renewal that was queued before the pause added the address afterwards, with a new lifetime. The routers then used an evicted gateway for 0.3 s. GW-10 had fixed the same mistake only for floating addresses.

**Fix.** The worker skips an announcement that was requested over 1 s earlier. A gateway that still serves renews it within 250 ms.

**Cost.** None. A pause between the decision and its request, or between the comparison and its system call, can still announce once.

**Test.** `AnycastAddress.SkipsAnAnnouncementThatAnEvictionMayHaveFollowed` fails without the limit. The tester's script lost nothing in one run of five pauses.
