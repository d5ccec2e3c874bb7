# The rate of one large tenant

**`large-tenant` and `bulk-tenant` miss their targets.** With [a generator of eight threads](traffic-generator.md#several-threads-for-one-attachment), the four shards are the limit.

## Measurements

Three runs of dfc8cbfa with later fixes to the copy, on an idle 32-core AMD EPYC virtual machine. Instead of the search, `rate_changes` raised the rate every 3 s: from 6M to 12M packets/s, and from 0.7M to 1.5M.
Every run became overloaded and is invalid, because the generator's queues filled. None lost a packet that it had sent. **No lossless rate was measured**, and it lies below these figures.

| Scenario | Target | Highest sampled delivery, M packets/s | Shards' CPU load then | Busiest gateway's | Worst delay in the first step, ms |
|---|---|---|---|---|---|
| `large-tenant` | 10M | 7.4, 6.4, 5.7 | 85 to 90% | 13 to 18% | 590, 889, 1,815 at 6M |
| `bulk-tenant` | 1.5M | 1.0, 1.1, 1.0 | 82 to 93% | 32 to 41% | 132, 266, 75 at 0.7M |

`hot-tenant` carries 7M packets/s on seven or eight shards, with 0.5M flows and a steady p99 of 4 to 6 ms.

## Roofline

| | One vswitch on one core | Four times that | Measured for each shard |
|---|---|---|---|
| 64 bytes | 4.5M packets/s, saturated | 18M | 1.4 to 1.85M |
| 1,514 bytes | 0.49M, without a NAT | 1.95M | 0.25 to 0.28M |

The single vswitches had no lanes. The first had a reserved CPU, and few other busy threads beside it. Here about 20 threads poll, so a shard probably shares its physical core. That was not measured.

## Profiles of a shard

From a Xeon whose other cores ran compilers, with 1M small or 0.4M large flows, in the first seconds after their setup. Only the shares mean anything.

| Part | 64 bytes | 1,514 bytes |
|---|---|---|
| Kernel | 11% | 25% |
| AES-GCM, with VAES | 4% | 10% |
| Copies and other libc | 6% | 7% |
| Extending deadlines: the NAT's slow path and the refresh records | about 20% | |
| Choosing each packet's lane and appending it there | 9% | 4% |
| The rest of the switch; no function above 5% | about 50% | about 54% |

Two costs stand out:

- A flow has only one or two packets per second, and a NAT keeps a UDP session's deadline exact to 134 ms. Nearly every outbound UDP packet, a fifth of all packets, therefore takes the slow path and is logged.
- A port with lanes appends and logs each packet separately, where a single link takes a whole batch.

The gateways' `recvfrom`, which had been suspected, is not the limit.

## What failed

`append_output` spent 91% of its samples on one load that could not be forwarded from the stores before it. Writing the `EditRun` in place took the function from 7.0% to 1.1% of the profile, and
`select_link` from 1.7% to 6.3%. The wait is probably for the stores to cold lines of the four output queues. The change was not kept.

## Next steps

Prefetch the output queues for writing, give the NAT's UDP deadlines the slack that TCP has, and reserve a CPU for each primary. By the profile, the first two are worth at most 30%, which does not reach 10M with four shards.
