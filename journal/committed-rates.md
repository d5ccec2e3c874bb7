# Committed rates at the sender

## Problem

Senders split a full link evenly, whatever was sold. Beside three backlogs on 100 Mbit/s, `committed-rate.yaml` lost about 17,000 packets of a tenant that sent 65 Mbit/s.

## Decision

Each stream with a commitment has a token bucket (`CommittedRate`) at the rate that [admission](contracts.md) reserves, 20 ms deep plus the thread's stall. Its bytes take no part of the path's window, and their loss does not reduce it.
A floor under the path's window was not built: committed bytes would fill that window and starve the path's logs, and it would still need a scheduler to put them first.

The rate is in each port's configuration, so it needs no controller in a move or a failover (`CommittedSlice.*`). An update, a restore and a restart in place set it with the link's limits, which no test shows yet.
Splits and levels below 5 refuse contracts. The log's bucket has no test of its own.

## Results

In virtual time (`path_benchmark --benchmark_filter=committed`), 65 Mbit/s over 10 ms and 100 Mbit/s. Cells are Mbit/s and the p99 in ms, of three seeds.

| Backlogged neighbors | The bucket | Also the neighbors use the snapshots' window (not in the product) |
|---|---|---|
| One | 65; 105 to 296 | 65; 7 |
| Three | 64 to 65; 185 to 276 | 65; 7 |
| Twenty | 46; about 2,800, with 43% of overflow | 65; 50 to 52 |

The last row was measured with the first rule for a suspension, below.

On an idle 32-core machine, three runs of `committed-rate.yaml` on 8 cores lost nothing and committed the move. **The delay targets are missed:** the p99 was 302 to 352 ms instead of 30, and the worst delay 352 to 533 ms instead of 100.
Each run had 5 to 7 elections, which were not traced (MOV-1793).
One run of commit f60fb954 with all 32 cores agreed: no loss, a committed move, a p99 of 302 ms, a worst delay of 395 ms and 7 elections. The three neighbors, which overload the link, waited for up to 17 to 22 s.

## What remains: neighbors must yield (MOV-1780)

A neighbor starts with 2 MiB, and at its least window takes the queue for its base RTT. It cannot know that the link has commitments. The design:

1. The controller's capacity ledger knows each pair of sites with a commitment. It sends each switch the peers that are behind such a link, and the switch keeps that list without a controller.
2. On those paths, packets beyond a commitment use the snapshots' window, ahead of copies. The right column shows the gain.
3. That window starts small and tolerates little noise, so uncommitted slices need the allocated grants too.

## Suspension

A wrong declaration must not overflow a link forever. The test commits 79 Mbit/s on a link of 30.

| Rule | Result |
|---|---|
| Lossy, with a queue | A neighbor's first window on the path after a move suspended the commitment for 10 s. |
| Lossy for 16 intervals or for 1 s, with a queue at that time | Never suspends, and 65% overflow: after 0.5 s the queue is part of the minimum RTT. |
| Chosen: lossy for 1 s since a queue showed | Neither. |
