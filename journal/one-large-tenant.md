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

## On the event-driven path

One run of 3 s each, on an idle 32-core Zen 3 virtual machine. The NAT's deadlines now have slack. **Both targets are still missed.**

| Scenario | Offered, M packets/s | Median; p99, ms | Gateways, % busy | Shards |
|---|---|---|---|---|
| `large-tenant` | 8 | 1.8; 7.2 | 47 to 57 | 99 |
| | 10 | 2.8; 164. It delivered 9.86M, and is invalid. | 51 to 58 | 100 |
| `bulk-tenant` | 1.2 | 37; 839 | 68 to 71 | 100 |
| | 1.5 | 1,107; 2,550 | 54 to 59 | 94 to 98 |

| Share of a shard | 64 bytes, 10M | 1,514 bytes, 1.5M |
|---|---|---|
| Kernel | 21% | 30%, of which 12% are copies |
| AES-GCM | 10% | 16% |
| `memmove` | 4% | 13% |
| Waiting for table entries | 16% | 6% |
| The functions' other code | At least 18% | At least 4% |
| Steering to lanes and its log | 10% | Under 2% |

A plain IPv4 frame now gets its lane without being parsed, and `add_run` stores each field. The replay's noise on a busy machine hid any gain (72 to 113 ns before, 77 to 106 after).
The function that `add_run` replaced had 2.2% and 3.7% of the two profiles there, and has 0.8% or less here.

`bulk-tenant` moves each byte six times in a shard: twice in the kernel, twice through the cipher, and into the input and the output queue. A NAT also copies the batch, to undo a fault.
