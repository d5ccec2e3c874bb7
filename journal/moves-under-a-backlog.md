# Moves under a backlog

## Problem

`--compare-moves` failed 6 of 300 seeds: an ingress queue overflowed only with moves. Counters of the bytes per message type on the narrow link, and
traces of each window and stream restart, showed three different things.

1. **Waste.** On 20 Mbit/s, each move added 35 kB to the two queues, which is 14 ms of the link.
2. **Noise.** The two sides of a slice compete for that link. Jitter alone changed one side's peak by 411 kB on average, and the moves by 397 kB. The test's headroom was about 200 kB.
3. **Buffers.** Behind a blocked reader, each WAN hop held a whole window. A move to a shorter path pushed 1 MB back into the ingress queue.

## Waste

Each figure is the median growth of the two queues' peaks together, over 42 seeds with a shared link of 20 Mbit/s and 17 moves on average. With all
changes it is -39 kB. With those of the table all turned off it is 303 kB. Differences below about 70 kB are noise.

| Cause | Change | Without this change alone |
|---|---|---|
| Three members proved two gateways twice, with up to 9 kB each time. | A proof is padded only once in 10 s. | 120 kB |
| After any loss in its predecessor's flight, a successor sent all of it again, and its own. So did a sender whose receiver was merely blocked. | The stream adopts the flight as its own segments, and repairs only the gaps. | 98 kB |
| Reordering counted as loss. | On a path that reorders, the wait follows the RTT's variation. | 61 kB |
| A round that spanned an idle period cut the window. A small window could not grow, because the stream's own limit came before the path's. | The round starts again. A stream may have 128 KiB in flight. | 41 kB |
| A new path inherited only an upper limit. It kept an outdated small window, or took the standing queue for its base RTT. | A path with a similar RTT inherits the window, the RTTs and the loss ratio. | 3 kB; 482 kB with no inheritance |

A receiver's unread bytes now follow the contracted rate instead of 8 Gbit/s. `PlannedMove.RepeatedMovesDoNotDelayABacklog` has a worst delay of
1,215 ms, and 1,085 without moves. On real processes, `repeated-moves-with-backlog` had 1,095 ms in one run, and 1,186 before.

## The reserve

With the waste gone, the former test would still have failed about 12 of 1,112 comparisons, as estimated from their peaks. A third run without any move also
exceeded both control runs by up to 1.1 MB on one side. A queue that is nearly full can therefore overflow after any disturbance, however cheap.

So a gateway now supplies the room that design rule 3 presupposes: for up to 10 s after its vswitch has moved or failed over, its queue holds half as much again.
Under a lasting overload, that raises the queueing delay by half for that time. A move of a vswitch that is not next to the gateway gives no reserve.

At first the reserve had one size and always lasted 10 s, and 2 to 4 of 1,000 seeds still lost packets. The congestion control was suspected, wrongly.
In all four traced seeds the control runs had the reserve too, and had nearly filled its 6,291 kB. The moves then got no room of their own.

| Seed | Source of the control runs' reserve | Required without moves | With moves |
|---|---|---|---|
| 625 | moves at the slice's creation, 2 s before the traffic | 5,986 kB | 6,357 kB |
| 711 | the same | 6,237 kB | 6,722 kB |
| 859 | the same | 6,075 kB | 6,306 kB |
| 769 | changes of primary under congestion | 6,282 kB | 6,319 kB |

Two changes followed, which were measured only together. From 1 s after the move, the reserve ends once the link has drained. Each further move halves the
distance to twice the normal size: 6, 7, 7.5 MiB. That bounds the memory and the queueing delay, so many moves under one lasting backlog still exhaust the reserve.
With the comparison unchanged, seeds 1 to 2,000 lose no packet in 46,119 committed moves. Where a control run now overflows the normal queue, the comparison shrinks its bursts.

## The test

The rule allows each move the room for one round trip plus 3 ms. The former test was both stricter and weaker: it granted one burst for any number of moves, and noticed
waste only if the queue happened to be nearly full. Its traffic also depended on when the slice was created. The reserve would now hide waste from it entirely.

- `P2.loss_by_moves` now grants no headroom.
- `P2.backlog_by_moves` compares the peaks, at any level of the queue. N pauses of T delay a stream by at most N T, so its queue may grow by the most that arrives in N T.
  Sides that compete are compared by their sum, and again one by one with a narrow link for each gateway.

In the first 1,000 seeds the worst comparison used 96% of that room. With no inheritance, at least 3 of 42 seeds exceed it. With the table's changes turned off, the worst of 42 uses 93%,
and 39% with them: the former product mostly kept the rule, and its failures were noise on top of waste.

## What failed

- **A fairer congestion control,** to remove the noise. Tried in nine combinations: pacing by the smoothed RTT, smaller bursts, a least window of 4 KiB, no raised base RTT,
  larger increments, and a fixed number of queued bytes per sender as in TCP Vegas. The control runs still differed by 195 to 290 kB, against 213 to 314 without them. In a queue of one
  or two datagrams, tail drops make the shares a random walk.
- **A stream limit above every window.** Packets then kept the queue oscillating, and a copy beside them got under half of its share.
- **Repairing adopted segments one by one.** Only two fitted a datagram, which wasted a fifth of it.
- A successor whose outputs were all literals first took its whole queue for transmitted, and so took 3 MB more input.

## Open

**Ten of seeds 1 to 2,000 fail `P2.backlog_by_moves`,** by up to 1.3 MB: 434, 473, 709, 884, 1283, 1609, 1652, 1720, 1797 and 1927. None loses a packet. Which seeds fail changes with each commit.
Some of it is noise. Seed 709 requires 2,166 kB with moves and at most 1,225 kB in the control runs, but 2,055 kB in a third run without moves. Seeds 434 and 473 show no such noise.

One of the ten has no narrow link, and was not traced. In an earlier seed of that kind, the bytes between a vswitch's input and a slow reader varied between 0.8 and 5.3 MB without any move,
because the vswitch took up to 3.4 MB in a quarter of a second whenever its output reopened. The ingress queue's peak depended on the phase of that cycle.

The other nine have 20 Mbit/s. Traces with a queue of 100 ms showed three things:

- A window of 2 MiB fills such a queue before any loss reduces it, and until then a move has nothing to pass on.
- The base RTT of a path is raised to the queue of other senders.
- The RTT includes the reverse direction's queue, so a small window stays small while its own direction is mostly idle.

A prototype cut an untested window at 16 ms of excess delay, raised the base RTT by at most 2 ms per round, and grew by at least 12 KiB per round. Among the 99 comparisons
of that kind, on a later commit, the failing seeds fell from 3 to 2, and the worst growth of one queue from 4.0 to 1.2 MB. It is not in the product: it was not run on real hosts, whose stalls might cut the window too.

[One-way delays](alternatives/one-way-delay.patch) put a timestamp into each acknowledgement, and exclude the reverse direction's queue from the control's RTT. They were expected to
remove most failures, and did not. The same 99 comparisons, with the first reserve, and with the first row from an earlier commit:

| Control | Failing seeds | Mean growth of the worse queue | Worst growth |
|---|---|---|---|
| The product's | 3 | 325 kB | 3,988 kB |
| One-way delays | 2 | 322 kB | 1,980 kB |
| Also an untested window cut at 8 ms above the target, and no base RTT raised by light traffic | 2 | 228 kB | 1,919 kB |

Their traces show the untested window as the main cause that remains. Paths still overflowed the link's queue by hundreds of datagrams, and in one seed almost nothing passed the vswitch
in one direction for 0.5 s while the link into it was full. A smaller initial window on long paths is the next thing to try.
