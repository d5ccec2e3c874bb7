# MOV-520: route probes kept a site's uplink saturated (fixed)

**Found by** a model tester of sites. After 5 s of loss on an uplink of 10 Mbit/s, the site offered 25 to 36 Mbit/s for good, and about 10% of the tenants' packets arrived.

**Cause.** Each degraded tunnel probed every candidate every 5 ms, without a limit. All routes shared the uplink, so none won, and the probes caused the loss that kept the tunnels degraded.

**Fix.** The interval is 1/64 of the time since the measurement began, between 5 ms and 1 s. A candidate with 24 more answers than its penalties restores the short one.
A degradation within 10 s continues the backoff. All tunnels of a switch also share 4,000 probes a second. That budget alone would not do, since the many switches of other sites probe through the same uplink.

**Result.** 40 s after the loss, the site offered 2.4 Mbit/s, and all packets arrived. After the overload it still offered 45 Mbit/s while its backlog drained at 157% of the tenants' rate.
Without a third site, the report measured 40 to 60 Mbit/s there, so that is retransmissions at a policer (inferred), which this fix leaves alone.

**Cost.** A relay that becomes usable long after a degradation began is taken up to 24 s later.

**Test.** `DetourTest.ProbesBackOffIfAllRoutesShareTheLoss` counts 1,995 probes without the fix.
