# GW-10: a deposed gateway took its floating address back

**Found by** a model tester of gateways.

**Symptom.** A gateway that resumed after 7 s sent 2 to 5 gratuitous ARPs, each of which diverted a tenant for about 8 s.

**Cause.** The lease was checked when the request was queued, not when the other thread ran it.

**Fix.** A request carries the time of that check. The thread takes no step that attracts traffic more than 300 ms later, which is
before a takeover can follow.

**Remaining.** A pause between the last comparison and its system call can still send one announcement.

**Test.** `FloatingAddressTest.SkipsARequestThatATakeoverMayHaveFollowed`.
