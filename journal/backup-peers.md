# How many switches hold one switch's backups

**Problem.** Log records and acknowledgements to one peer share datagrams, so fewer peers should cost less CPU time. But
a lost switch's primaries go to its peers, so fewer peers concentrate its load. Placement left the number to chance. With
240 vswitches on 12 switches, slices created before any traffic gave each switch 2 peers, and slices created under traffic 7 to 10.

**Measurement.** 120 firewalls with 1,500 packets/s each on 12 switches, with the backups named in the scenario.
Thousands of packets per total core second, in five alternating rounds under a load average of 90:

| Peers per switch | Runs | Mean |
|---|---|---|
| 10 | 81, 82, 79, 63, 64 | 74 |
| 4 | 94, 82, 82, 74, 84 | 83 |
| 2 | 124, 99, 83, 64, 90 | 92 |

The order is as expected, but the sizes are uncertain: a starved switch has larger batches, and the best run also had the longest delay.

**Decision.** Four peers (`kPreferredPeerCount`). Two would be about 10% cheaper, but each would gain half a switch's primaries in a
failover, and with four a quarter. Backups also take turns as the first one, which wins an election between equal logs. In
both cases above a switch now has 4 or 5 peers, none of which succeeds it for more than 6 of its 20 primaries.

A spread raises the cost of a target for each excess peer. After a consolidation, means of 20 seeds:

| Penalty | Peers per switch | Highest CPU load over the mean |
|---|---|---|
| 0 | 9.1 | 1.036 |
| 0.1 | 7.0 | 1.044 |
| 0.3, chosen | 6.5 | 1.047 |
| 1 | 6.0 | 1.059 |

A drain ignores peers: evenness matters most while a machine is out, and its replicas return afterwards.
