# TST-15: final probes were dropped as `rate_limit`, and reported as lost state

**Symptom.** In `nightly`, 211,000 to 534,000 probes of the largest tenant were dropped, although they are scheduled at a tenth of its contract.

**Cause.** There were two candidates, and both are real.

| Candidate | Experiment on 558fa266 | Result |
|---|---|---|
| The generator catches up | `nightly`'s 38M flows on 319 processes and busy CPUs, printing the sweep's lag and the generator's queue | The largest tenant fell 3.25 s behind, and then sent 331,000 probes in 0.76 s. Nothing waited for the socket. |
| | One tenant at a tenth of its contract; the lab is stopped for 8 s during the probe | 19,670 probes dropped, reported as lost flows |
| The gateway charges the tenant for its own backlog | One tenant at 80% of its contract; its gateway runs for 0.5 ms of every 200 ms | No drop. I nearly stopped here. |
| | The same with 0.1 ms of every 60 ms | 12,767 packets dropped as `rate_limit` |

`nightly` shows the first. A generator thread serves up to 200 ports with 512 packets each, so under load only the largest tenant falls behind.
The second is a bug in the product. [GW-26](GW-26-stall-drops-conforming-frames.md) credits a stall of over 0.3 s, but not a gateway that is merely slow.

**Fix.**

- A sweep is at most 100 ms behind its schedule. Measured traffic still catches up, because its delay counts from the schedule.
- A port reports when a read has left input waiting. The tokens that the full bucket would lose meanwhile become a credit, which decays
  at the same rate afterwards. A flood keeps the bucket empty, and so earns none. Inferring a backlog from the size of a batch would need no report, but a
  tenant with large writes could then save its contract for hours.
- The lab reports probes that the ingress has counted as `probes_dropped`, which is still a violation, and a backlog that never arrives as `stalled`. It waits 30 s for a backlog instead of 3 s.

**Cost.** One `ppoll` after a stream read of 128 KiB or more.

**Tests.** `SweepTest.DoesNotCatchUpAfterAStall`, `IngressPolicerTest.*`, `ReportTest.AProbeThatTheIngressDropsIsAViolationButNoLostState`, `StalledBacklogTest.*`.
