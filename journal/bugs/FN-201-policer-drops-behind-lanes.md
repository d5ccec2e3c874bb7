# FN-201: a policer dropped 740 packets behind lanes (not a bug of the fabric)

**Symptom.** A model tester sent 350 packets/s for each of six subscribers through two lanes, to a policer with 450 packets/s and a burst of 150. In one of
about ten runs of a pause, a move and a pause, on an overloaded machine, the policer dropped 740 packets.

**Hypotheses.** The sender had a fixed schedule, caught up after any stall, and recorded no send times. A stall of 0.78 s is a burst of 273 packets per subscriber,
which exceeds the allowed burst by 123, or 738 in total. Otherwise the fabric lost the arrival times of a backlog.

**Evidence.** The same client then recorded when it handed each packet to its socket, and an ideal token bucket judged those times. The machine had a load of 44 to 115 on 32 cores.

| Added to the sequence | Runs | Ideal drops | Policer's drops |
|---|---|---|---|
| Nothing | 32 | 0 | 0 |
| Sixteen gateway stalls of up to 0.3 s | 15 | 0 | 0 |
| A pause of 0.1 to 1 s of one or both gateways | 10 | 0 | 0 |
| A pause of 0.3 to 3 s of every switch, during the move | 5 | 0 | 0 |
| A further pause of the replicas, of 2 to 5.5 s | 6 | 0 | 0 |
| A stall of the sender for 0.78 s | 2 | 778, 764 | 680, 727 |

Three of the long gateway pauses evicted a lane, whose [documented loss](../../docs/lanes.md#faults) has other counters than the one observed. A sixth run with paused switches aborted its move, and is not counted.

**Verdict.** Only a stalled sender reproduces the symptom, with about the observed count. The failed run had also lasted 8.3 s, and the other of its process 5.8 s. Its own send times are unknown,
so the cause of that run is inferred.

**Tests.** `LanePolicer` runs the sequence in the simulator: without drops also beside stalled gateways, and with drops after a stall of the sender.
