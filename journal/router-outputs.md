# How a router logs its outputs

## Problem

An edit needs its input. When a router's primary and a gateway fail together, as in the loss of a site, the successor has holes that only that gateway can fill, and the packets
of all other ports wait behind them. Waiting was [MOV-4](bugs/MOV-4-dead-gateway-blocks-vswitch.md), and skipping was [MOV-25](bugs/MOV-25-partition-skips-router-outputs.md).

## Options

- **Edits, with skips and redelivery.** The design of feature level 2.
- **Deferral per input** completes that design: after a skip, every later output of the same input waits too. **It was designed, but not built.** Without a fault it logs at least what
  the first option does, so that column bounds its cost. It needs the input of each literal in the log, and a receiver that remembers its skips through failovers, handoffs and restarts.
  It also ends at the router. If the next vswitch loses its primary in the same site, its holes mix the packets of all gateways in each batch, and it would have to wait or to lose them.
- **Literals.** No hole exists, in the router or behind it. Each packet crosses the path to each backup, and takes [1.1 to 2.1 times the CPU](output-encodings.md), as measured for firewalls and NATs.
- **Literals unless they overload the router.** `LiteralPolicy` changes to edits for 0.25 s after a backlog of 10 ms, or when the uncommitted log exceeds twice its path's validated window.
  The period doubles up to 64 s while that recurs.

## Measurements

One simulated run each, with one router, two backups in a second site, and 5,000-byte packets for 10 s (3 s with a cut). Rates are in Mbit/s: first the traffic, by the site of its egress, and then the
link between the sites with its round trip. A cell has the lost packets; the median / maximum delay in ms; and the log in MB. With two flows, only the remote one is counted. With a cut, the delay is that of the surviving site's flow.

| Traffic; link | Packets | Edits | Literals | Literals unless overloaded |
|---|---|---|---|---|
| 48 local; local backups | 12,001 | 0; 0.2 / 0.2; 3.5 | 0; 0.2 / 0.2; 63.0 | 0; 0.2 / 0.2; 63.0 |
| 48 local; 1,000 at 10 ms | 12,001 | 0; 10 / 10; 3.5 | 0; 10 / 10; 63.0 | 0; 10 / 10; 63.0 |
| 48 local; 1,000 at 100 ms | 12,001 | 0; 100 / 100; 3.4 | 0; 100 / 100; 62.7 | 0; 100 / 100; 57.5 |
| 4 local; 20 at 10 ms | 1,000 | 0; 10 / 11; 0.3 | 0; 13 / 13; 5.3 | 0; 13 / 13; 5.3 |
| 12 local; 20 at 10 ms | 3,001 | 0; 10 / 11; 0.9 | 0; 2,829 / 5,629; 9.6 | 0; 10 / 118; 1.9 |
| 48 local; 20 at 10 ms | 12,001 | 0; 10 / 11; 3.5 | 8,794; 6,326 / 6,700; 9.9 | 0; 10 / 156; 3.8 |
| 8 remote; 20 at 10 ms | 2,000 | 0; 18 / 18; 0.6 | 0; 2,257 / 4,472; 7.0 | 0; 18 / 218; 1.5 |
| 16 remote; 20 at 10 ms | 4,000 | 0; 224 / 369; 1.1 | 1,526; 5,924 / 9,360; 6.9 | 0; 290 / 345; 1.1 |
| 80 remote; 100 at 10 ms | 20,000 | 0; 39 / 86; 5.5 | 11,408; 1,738 / 1,892; 36.8 | 0; 101 / 165; 5.7 |
| 60 remote, 400 local; 200 at 10 ms | 15,001 | 0; 15 / 16; 31.1 | 11,575; 3,140 / 3,359; 100.4 | 0; 15 / 85; 33.6 |
| 130 remote, 400 local; 200 at 10 ms | 31,249 | 0; 657 / 1,208; 39.1 | 24,983; 3,324 / 3,809; 96.8 | 0; 1,154 / 2,056; 44.6 |
| 60 remote, 400 local; 200 at 60 ms | 15,001 | 0; 90 / 103; 39.9 | 11,467; 3,012 / 3,227; 100.4 | 0; 91 / 287; 42.7 |
| 48 local; 20 at 100 ms | 12,001 | 0; 100 / 101; 3.4 | 8,565; 5,088 / 5,950; 11.0 | 0; 100 / 422; 4.0 |
| Site cut for 15 s, 15 in all; 20 at 10 ms | 902 | 22; 9,106 / 10,506; 2.5 | 0; 0.2 / 637; 2.7 | 0; 14,959 / 16,199; 2.9 |
| Site cut for 15 s, 11 in all; 1,000 at 10 ms | 600 | 1; 8,573 / 10,073; 1.4 | 0; 0.2 / 36; 2.5 | 0; 0.2 / 36; 2.5 |

`alternatives/router-output-encodings.patch` applies to e640cbcb. It adds this comparison, and selects the other two with `ZINNIA_ROUTER_OUTPUTS=edit` or `literal`.

Seeds 1 to 400 of `--routers --site-diversity`, with an earlier form of the policy, were too few to show MOV-25. None failed with edits. With literals, 81 did not converge, and 251 lost state and 7,184 packets.
With the policy, 151 did not converge, on a link of 20 Mbit/s with 8% of loss. None of these was traced.

With e640cbcb, a run of seeds 1 to 1,500 was stopped early. Seeds 251, 498 and 862 had lost state, on links of 20 Mbit/s: MOV-9, by inference. None of them does with its fix, in fcd32faf.
There, of the first seeds with such a link and with crashes, none of 159 failed with edits, and one of 147 with the policy: 251 stalls for 4 s. That is too few to show whether the literals make such stalls more frequent.

## Decision

Literals unless overloaded: only that column loses nothing. Where the backups' paths carry the traffic, the surviving site pauses for 36 ms instead of 10 s.

It has three costs. An unsaturated router writes 18 times the log here. On a narrow path each attempt at literals delays packets by 0.1 to 0.3 s, at last once in 64 s, and a nearly full link drains that slowly.
An overloaded router also still has holes after a double fault. It waits for them, which took 16 s instead of 10 s above, and lasts until the gateway restarts or is replaced if it does not return.
An overflow of the port's queue drops only new packets. Deferral would end that wait for a single router.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A port without room logs literally, as before. | Where the log and the port shared a link, one attempt filled the port, and its literals kept it full: 6,727 of 20,000 packets lost. | A port that waits for a congested path keeps its edits. |
| Only a backlog ends the literals. | At 100 ms the log may have 2 MiB in flight, for which 20 Mbit/s needs over a second: 458 of 12,001 lost. | The limit on the uncommitted log |
| A backlog may last for 50 ms. | Two tests of adjacent routers with backups 160 and 380 ms away dropped packets. The guess that the log exhausted its window was wrong: a cap of 1 MiB changed little. A trace showed it paced below the traffic's rate. | Unsent log is a backlog, and the limit is 10 ms. 20 ms passes too. |
