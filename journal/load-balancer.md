# Load balancer

Configuration and health changes run on the packet thread, with a budget of about 200 us.

## Choosing a backend

Maglev rebuilds its table whenever a backend changes health. Here the table depends on the
configuration only: a new flow that hits an unhealthy backend hashes again, up to 8 times, and then
samples the eligible backends by weight. A health change therefore rebuilds nothing. After a
configuration change, timer steps of 4,096 operations fill the 16,381 slots, and new flows use the
weighted sample until then. The change is thus atomic, but for that moment the choice is not Maglev's.

`function_benchmark --benchmark_filter=load_balancer`, two runs on a heavily loaded machine:

| Backends | `configure`, median | Longest | Timer step, median | Longest | All timer steps of one change |
|---|---|---|---|---|---|
| 16 | 5.6, 6.0 us | 17, 59 us | 7.8, 8.5 us | 104, 114 us | 351 us (first run) |
| 256 | 67, 83 us | 152, 149 us | 7.9, 9.1 us | 307, 181 us | 418 us (first run) |

The timer steps include a round of health checks. `configure` grows with the number of backends, which
is why a load balancer has at most 256.

## Flow entries

A flow has one entry per direction, each with the key of the other, so a packet needs one flow lookup
and one lookup of its backend's record. The cost is two writes per state change.

| Flows | Known flow, ns per packet | New flow, ns |
|---|---|---|
| 8,192 IPv4 | 89, 97 | 398, 447 |
| 2,097,152 IPv4 | 110, 106 | 598, 615 |
| 8,192 IPv6 | 116, 110 | 401, 395 |
| 2,097,152 IPv6 | 229, 211 | 661, 661 |

These were not tuned, and no other layout was measured.

## Counting flows without a callback

Tables had no expiry handler yet, and a scan per query is unbounded. So each backend
has one counter per rounded deadline, in a table whose entries expire at that deadline. A
refresh moves the flow from one counter to another. The sum is replicated and exact, except that an
expired flow counts for up to 1/32 of its timeout longer.

## Resetting idle clients

A client accepts a reset only at its exact sequence number, and storing that would cost a write per
segment. The load balancer instead sends an idle client a keep-alive, and resets its answer.
