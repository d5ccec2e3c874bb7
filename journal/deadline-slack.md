# Slack in the deadlines of the NAT and the load balancer

Since [FN-15](bugs/FN-15-late-expiry.md), their entries expired at most two ticks (134 ms) late, so a flow of fewer than 7 packets/s changed its two entries with every packet.
In a profile of 120 tenants, 0.75 entries were refreshed per packet, and an experiment with the firewall's slack of 1/32 of the timeout left 0.001 and saved 0.2 us.
The manual now allows that slack for every function. No entry expires early: each replica stores the same deadline, which is never below the last packet's time plus the timeout, and raises extend it as they do a firewall's.

Flows that start together must not fall due together in every period.

| Option | Log per refresh of a NAT session | Result |
|---|---|---|
| The firewall's way: each refresh gets its slot's phase | 72 bytes, or one section for each of up to 140 deadlines in a batch | The writer of refresh sections is quadratic in the number of deadlines. |
| No phases | 8 bytes | All flows of a burst refresh in the same instant, for good. |
| A phase in the first deadline of each state, and the latest deadline for a refresh | 8 bytes | Chosen. The first refresh comes up to one period sooner. |

The first attempt took the phase from the outside port, and aligned it with the clock. The ports are random and shards have different clocks, so `ShardEquivalenceTest` saw entries expire at different steps.
The phase now comes from the flow's own addresses and ports, and is subtracted from the latest deadline.

A primary of release 0.3.1 rewrites such a deadline at the flow's next packet, and this release accepts its exact ones, so no feature level is needed.

## Instructions

Callgrind's totals within `Pipeline::process_frames` for whole runs of `function_benchmark`, with their setup, before and after this change together with the corrections of [TCP tracking](linux-comparison.md).
These runs hardly advance the clock, so they show that nothing got more expensive, not the gain. The rate from end to end was not measured.

| Benchmark | Before | After |
|---|---|---|
| `measure_nat/0/0` | 14,110M | 13,422M |
| `measure_nat/1/0` | 17,961M | 17,368M |
| `measure_load_balancer/8192/0` | 4,048M | 4,032M |
| `measure_known_flows/1/0` (firewall) | 6,639M | 6,637M |
