# FN-47: mappings expire before their requests leave the slice

**Found by** a model tester of the fix of [FN-3](FN-3-flows-expire-in-outage.md#behind-a-blocked-output), which caused it.

**How it showed.** A burst of 50 MB was read at 1 MB/s, with `udp_s: 20`. 99 of 500 immediate replies were dropped as
`nat_no_mapping`; 0.2.0 dropped none.

**Cause.** The vswitch translated the backlog early, and the new entries aged while their packets waited in the output's queue.

**Fix.** Reading ahead is undone. Both bugs need a queueing delay above the timeout, and under a lasting backlog this one affects
every new request. Extending deadlines by the delay was rejected on paper: the delay is unknown when a packet is processed.
Stopping the expiry clock for it is [FN-37](FN-37-slow-reader-keeps-firewall-open.md).

**Cost.** FN-3 behind a blocked output and [FN-42](FN-42-slow-reader-hides-dead-backend.md) were open again. Feature level 3 has since fixed the former.

**Test.** `IdleTimeoutTest.AReplyPassesAfterItsRequestWaitedLongerThanTheTimeout` failed without the fix.
