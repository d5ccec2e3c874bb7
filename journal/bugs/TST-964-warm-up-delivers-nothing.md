# TST-964: a warm-up delivered nothing on an overloaded machine (open)

**Found by** CI, beside a sanitizer build, at a load of about 130 on 32 cores. `fleet.test_update_storm` starts 103 processes. Its slices needed 19 s to become protected, and the lab gave up when none of 3,000 packets had arrived within 3 s.

**Cause.** Untraced. That the switches were starved is inferred from the load, from a failover without a fault, and from the gateway's log of CPU contention. The test is unchanged.
