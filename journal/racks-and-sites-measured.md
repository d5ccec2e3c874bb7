# Racks and sites, measured

Commit 7fb32d66 on 32 idle AMD EPYC cores. Three rounds ran each scenario in turn, with `zinnia-lab run scenarios/NAME.yaml --report OUT.json`.

| Scenario | Figure | Target | Runs |
|---|---|---|---|
| `wan-path-cut` | Worst delay, ms | 300 | 155, 154, 155 |
| `rack-loss` | Longest outage, ms | 100 | 82, 35, 62 |
| `site-evacuation` | Safe to stop after, s | 10 | 1.63, 1.97, 1.68 |
| | Endpoints that do not return, after 48 moves | 0 | 0, 0, 0 |

No run lost a packet or a flow.

## The cost of remote replicas

The sites' 15 ms hide a small cost, so a second pair had both attachments and both vswitches in the core site, and ran for 6 s.

| Path | Figure | `remote-replica-control` | `remote-replica` |
|---|---|---|---|
| Edge to core | Median delay, ms | 17.3, 17.3, 17.3 | 17.3, 17.3, 17.3 |
| | p99, ms | 18.3, 18.3, 18.3 | 18.9, 21.0, 18.9 |
| | Packets per second of all cores | 9,438, 9,248, 9,483 | 8,596, 8,478, 8,552 |
| Within the core | Median delay, ms | 2.29, 2.23, 2.23 | 2.23, 2.36, 2.36 |
| | p99, ms | 4.19, 4.13, 4.13 | 4.13, 4.06, 4.32 |
| | Packets per second of all cores | 17,975, 18,643, 18,567 | 16,432, 15,638, 16,117 |

The histogram's steps are about 3%. The median rises by at most 6%, which meets the target of 10%. One of six p99 figures rose by more, 14%.

## A recovery under load

`remote-replica.yaml` ran with one more event: `{at_s: 2, crash: {target: {name: "core-s*", count: 4}, duration_s: 2}}`. Traffic resumed after 2.6 s, and all 121,206 live flows answered in each run.
The lab fails such a run, because a recovery drops the packets on its links, here 97,000.

One run counted one changed mapping, and the lab does not say of which flow. The likely cause is a short flow that began in the last milliseconds, and whose closing packet waited out the outage. A smaller load supports that:

| Short flows | Changed mappings |
|---|---|
| None | 0, 0, 0 |
| 5,000/s that end during the outage | 0, 0, 0 |
| 5,000/s that outlast it | 17, 5, 8, 12, 5, 3, which are the flows of 1 to 3 ms |

The feature audit's `site_loss` checks each flow's age, at a low rate: every flow that is older than 1 s keeps its mapping through two recoveries.

## Runbooks

`tests/namespaces/runbook_test.py` reads the commands from docs/runbooks.md. One download over VXLAN survives a cut path, a rack's maintenance and loss, an evacuation with its return, and a site's loss with a gateway.
The earlier tests had their own copies of the commands, and lacked `drain --rack`, `wait`, `acknowledge`, a lost gateway and the return after a loss. The product needed no change.
Its slice without a standby has a floating address; one with a fixed `gateway` also needs a change at its tenant's VXLAN endpoint, which is not covered.
