# MOV-1630: one machine's pauses raised every failure timeout

**Symptom.** In `slow-machine-then-crash.yaml`, a machine pauses 15 times for 200 ms. The later pauses cost over 210 ms each, and another machine's crash 10 s later 240 ms.

| Cause | Fix |
|---|---|
| `ContentionMeter` took two switches of one machine for independent peers. | Peers that stall together count as one machine. |
| The slow switch raised its timeouts for all peers by its own stalls, so as a backup it delayed their elections. It also took its own pauses for late acknowledgements. | Its own stalls at most double a timeout, and an acknowledgement is late only until the next probe was due. A peer still reports its stalls itself. |
| Each failback returned the primaries, until the timeout had outgrown the pauses. | No failback to a switch that stalls for over the least timeout, and twice as long as the present primary. The stall's decay is the backoff: 17 s after pauses of 200 ms. |
| Stalls that grow gradually cause no election at all. | A primary that stalls for over eight least timeouts, and four times as long as a member, transfers its role. |

**What failed.** Sharing a stall only if no other peer answered meanwhile. That also forgets contention that hits the machines in turn: `Leadership.TimeoutsAdaptToCpuContention` had 28 changes of primary against its limit of 8, and
`TimeoutsAdaptToRareNetworkStalls` 16 against 12.

**Cost.** After a stall of its own link, a switch takes its busy peers for one machine until another peer stalls. Each of those paths then learns only from its own stalls.

**Since then,** the controller [knows of a stalling machine](../stalling-machines.md).

**Tests.** `StallingSwitch.*` had outages of 168 and 200 ms against 50, and kept the primary. `PeerMonitor.StallsOfOneMachineRaiseNoOtherTimeout` took 291 ms against 13.

On real processes, one run of the scenario on shared cores at a load average of 50 had a longest outage of 165 ms. The target of 50 ms was not checked on idle cores.
