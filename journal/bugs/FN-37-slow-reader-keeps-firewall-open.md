# FN-37: behind a slow reader, a firewall admits packets long after their flow's timeout

**Found by** a model tester of the fix of FN-3, which caused it.

**How it showed.** With `udp_s: 3`, 20 of 20 inbound packets passed 15 s after their flows' only outbound packets.

**Cause.** Below half of its limits, a vswitch stopped its expiry clock while input waited for a blocked output. New packets
of the other direction were matched by that clock too.

**Fix.** That change is undone. Matching each packet by its own arrival time was rejected on paper: it would close the
firewall, but the retained entries would still cause [FN-38](FN-38-slow-reader-exhausts-nat-address.md).

**Cost.** [FN-3](FN-3-flows-expire-in-outage.md#behind-a-blocked-output) was open again behind a blocked output, at any table size, until feature level 3.

**Test.** `IdleTimeoutTest.AFirewallDropsLateRepliesWhileTheEgressIsBlocked` failed without the fix.
