# Changing a large configuration under load

One rule added to 3,500, under 130,000 new flows/s, added 0.8 s of delay, and up to 2.1 s around a move.
The target is 5 ms. There were three causes:

- The change took effect at once, and new flows scanned every rule until the classifier was rebuilt in steps. A
  backlog slows the steps, so the scan prolonged itself. A new replica started with the same scan.
- Each replica's packet thread copied the configuration, serialized or parsed it, parsed every rule twice and freed
  the former one, all in one batch. Three controllers each sent a copy, which that thread freed too.
- Only a primary built Maglev tables, so a new one started without them.

| Option | Result |
|---|---|
| Build in bounded steps on the packet thread, before the change | Not built. Protobuf's parser, serializer and destructor cannot be divided, and every function would need a resumable builder. |
| Update the classifier incrementally | Not built. An inserted rule shifts a bit in every row, and it does nothing for a move. |
| Log only the version | Not built. A backup without a controller could not follow the log, so a failover would need the controller. |
| **Compile on the control thread, and log the encoded bytes** | Chosen. It also removed the scan and both stepwise builders. |

The control thread validates, compiles, encodes and frees. The packet thread compares the log's bytes with those of
the compiled object and exchanges pointers.

All replicas get an update at about the same time, so the log would often reach a backup before its own compilation
ended. Acknowledgements therefore carry the newest compiled version, and the primary waits for every reachable follower.
A new learner has only the newest version, so its log starts after that is applied. The wait ends after 500 ms, because a
rule change must not depend on a backup's path to the controller. That backup then compiles on its packet thread, and stalls.

## Measurements

The 32-core machine had a load average near 90, so windows without any event had delays of up to 35 ms. The runs
show the gain, but **cannot show whether the 5 ms target is met**. `scenarios/rule-update.yaml`, alternating:

| Seed | Worst delay around an update, before | Lost packets | After | Lost packets | After, control windows |
|---|---|---|---|---|---|
| 1 | 32.8 s | 6.1 million | 47 ms | 0 | 34 ms |
| 2 | 16.2 s | 0.5 million | 43 ms | 0 | 35 ms |
| 3 | 30.5 s | 5.6 million | 45 ms | 0 | 35 ms |

The last update's window includes a failover, whose outage was 25 to 45 ms.

CPU time depends less on the load. With 2,000 new flows/s and four updates, the longest batch of any packet thread
took 12.0 ms before, and each replica spent 2.5 to 5.4 ms on a typical update. Afterwards the longest took 0.68 ms;
batches unrelated to an update reached 0.49 ms. That is one run each.

What still grows with the configuration on the packet thread: copying the record into the log, copying a NAT's
static mappings, and updating a load balancer's backend records, which are state.

On an idle 32-core Zen 3 virtual machine, one run of f674e84 had a worst one-way delay of 0.9 to 1.8 ms around the four updates alone, and 0.7 to 3.3 ms around the eight
during moves, with a control of 2.8. The update during a failover had 14.4 ms, which is no more than a failover alone.
