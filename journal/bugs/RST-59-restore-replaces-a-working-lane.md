# RST-59: a restore replaced a working lane

**How it showed.** In the source: a lane that was added after the backup was removed, with its packets, if the only gateway that reported within 3 s had missed that addition.

**Cause.** A timer ended the wait for the gateways, and the newest group so far then became the next version.

**Fix.** The adoption also reads the links of the neighboring shards. It waits for their primaries, and while any replica has a session of a lane that no record and no report names.
That ends with the gateway's report, its restart, or the lane's eviction. A lane without a session can still be replaced, and loses packets only if its client connects at that moment.

**Cost.** The slice cannot be changed while such a gateway works and reaches no controller.

**Test.** `UnreportedLaneTest` fails without the fix, for a late and for a crashed gateway.
