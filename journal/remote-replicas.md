# Remote replicas

**Problem.** A site's loss emptied every vswitch there. `site_diversity` avoids that, but each packet then waits for a round trip between sites.

| Option | Verdict |
|---|---|
| Periodic snapshots to another site | A copy of millions of flows takes longer than the 1 s that may be lost. |
| A non-voting member of the replica set | Every election, handoff and survivor rule would need an exception, and its replacement would be a move. |
| A permanent learner beside the set | Chosen. The log, the snapshot and the fence already serve learners. The survivor rules ignore it, and it is considered only once state is lost anyway. |

A learner slowed the primary in two ways, which a remote replica must not: literals were paced by the slowest follower, and a router changed its encoding for a follower's backlog. Its log also has the priority of packets instead of that of logs.

The first version needed a new copy after three moves and a failover within two round trips. A new primary began its stream behind its own first record, which cost a round trip, and a target's log could begin after the remote replica's position. The stream now starts with the term, and a handoff waits up to 0.4 s until the remote replica has passed the start of the learners' log.

The primary appends an empty record every 250 ms. Without it, an idle vswitch's copy could not be told from an outdated one.

## What an outdated copy breaks

- **NAT ports.** A reserve at the end of the range needs no table. The time of the loss is in the checkpoints, on the vswitch's clock, so it survives failovers and needs no controller. A flag in the configuration would have raced with the survivor's first packets.
- **TCP windows.** The first design missed this. A window is 64 KiB or more, and a connection of 100 Mbit/s passes 250 KB in 20 ms of lag, after which each of its segments would be `out_of_window` for good. Moving the window to the segment would let one forged segment end a connection, so the windows are widened instead.
- **Bucket transfers.** The copies of two shards can be on different sides of a cut-over, so a vswitch that can split is refused. Supporting it needs a recovery that reconciles the shard maps, and a transfer that carries the time of the loss.

## Evidence for `recover --site`

No new probes: a switch reaches the site if its last load report lists a peer there that it does not suspect. Remote replicas monitor the members, so the witnesses are in the site that would take over.

## Cost

In the simulator, no packet waits 5 ms while the remote replica's path has an 80 ms round trip and is saturated or cut. [Three runs on real processes](racks-and-sites-measured.md) show no change of the median delay between sites, and 8 to 16% fewer packets per second of CPU time.

A consolidation at first ignored remote replicas, and filled a switch of the scaled-down `nightly` to 129% of its flows. Plans now count them as a switch's background load, and they leave a switch on standby only after the plan's moves have started.
