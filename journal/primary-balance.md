# A loss leaves the site balanced

**Problem.** A failover promotes whichever backup has the longer log, a repair keeps it, and a returned machine gets only backups. Six losses in `peak-crash.yaml` took a switch from 20 primaries to 56,
and a saturated switch delays its largest tenant. [Chains](chain-affinity.md) also make a new site less even.

| Option | Result |
|---|---|
| Return the displaced replicas as soon as their machine is back | Copies all its state a second time, also for a machine that fails again. Not built; returns still wait 60 s. |
| Order the backups by projected load, so that the election spreads the roles | Needs a change of the log's shipping and of the election. Open. It would shorten the 2 to 3 s before a balance. |
| **Exchange roles after the repairs** | Chosen. It copies nothing. An empty machine gets backups at the next repair, and primaries at the next balance. |

**Work is counted in packets.** A packet thread's batches shrink until it is busy, so CPU loads look alike at very different rates. A primary counts its packets, plus four for each of its first 1,000 per second,
which stands for its log records. A backup counts a quarter. These weights come from profiles of the packet path, and were not tuned.

## Measured

`peak-crash.yaml` on a virtual machine of 32 cores, three alternating runs. The candidate also had chains on one switch, so these are the gains of both. The last row is how long the CPUs waited for their host
during that run and the preceding `peak-drain`. Only one run was quiet.

| | Before | After |
|---|---|---|
| Most primaries on a switch at the end | 58, 68, 52 | 44, 38, 34 |
| Median outage, ms | 278, 64, 66 | 54, 23, 55 |
| Longest outage, ms (target 40) | 281, 86, 146 | 63, **31**, 346 |
| Steady p99, ms | 19.4, 11.5, 23.6 | 12.6, 5.6, 8.1 |
| Protected again after, s | 13.2, 9.3, 5.9 | 2.8, 1.1, 4.5 |
| CPU seconds of waiting for the host | 277, 153, 157 | 137, 9, 74 |

The count of primaries is not what is evened out: the switch of the largest tenant keeps few. The outage of 346 ms was not traced.
**A balance costs** 12 to 47 handoffs in 0.1 to 0.4 s. Their median pause was at most 1 ms, and the longest 10 ms.

With the tenants of `site-sockets.yaml` at 200,000 packets/s, the four switches' primaries started with 142, 76, 86 and 100 thousand packets/s. Six exchanges made that 116, 76, 93 and 113, and divided no chain.

## Wrong guesses

- Small vswitches first, so that few packets wait for a handoff. The largest chain then had no target left, and its switch stayed at 1.77 times the mean. Largest first was not enough either: a chain that exceeds a switch's share is now divided before the others move.
- A threshold of 15% above the mean and a relief of 10% left `site-sockets` at 1.22. They are 10% and 7%, and two checks a second apart must agree.

## Near a thread's capacity

Those thresholds leave a switch 10 to 17% above the mean, which near capacity is that much of the lossless rate. Above a mean work of 500,000 packets/s they now shrink in proportion, to at least 30%.
A backup's packet counts a tenth instead of a quarter, because applying the log takes 3% of the hosts' time. For the tenants of `site-rings.yaml` at 2.5M, the planner's test leaves under 5% of imbalance, and 3% of noise in the rates starts no move.
The gain on real processes was not measured alone.
