# CPU time per packet, on all cores

## Problem

Counting gateways and backups, Zinnia forwarded 1.5 times as many packets per core as nftables with conntrackd. The target
is 4. At 3M packets/s all five switches used nearly a whole core each, for two reasons:

- A backup has 5 to 20% of work, and spun for the rest, because the next record was never more than 250 us away.
- A gateway is busy even with `--poll-us 0` (0.71 to 0.77 cores at 4M packets/s). It starts a batch whenever there is
  input, so batches shrink until their system calls fill the thread. Less spinning cannot fix that; only waiting can.

"Zen 5" below is 12 reserved cores of a virtual machine whose other cores compiled, and whose speed varied by 1.6x. "Zen 3" is an
idle one. Variants alternate, and each number in a list is one run of 2 or 3 s.

## Each change

`throughput.yaml` with 100,000 flows at 3M packets/s on Zen 5:

| Cumulative change | M packets per CPU second | Median delay, us | Cores: gateways, primary, backups |
|---|---|---|---|
| Before | 0.65, 0.62, 0.61 | 360, 270, 241 | 2.0, 1.0, 1.8 |
| Hedged log | 0.74, 0.75, 0.74 | 196, 212, 188 | 2.0, 1.0, 1.05 |
| Backups do not spin | 0.88, 0.90, 0.90 | 245, 344, 360 | 2.0, 1.0, 0.35 |
| Gateways start a batch every 200 us | 1.30, 1.31, 1.31 | 655, 589, 606 | 1.0, 1.0, 0.3 |
| The same without the hedged log | 1.24, 1.25, 1.22 | 770, 655, 770 | 1.0, 1.0, 0.45 |

All three on Zen 3 with a million flows: 0.60, 0.61, 0.61 before and 1.27, 1.25, 1.27 after. The median delay rose from
217, 221, 258 us to 638, 720, 655.

**The interval**, at 3.5M packets/s on Zen 5, as the median and range of five runs. 300 us is the default.

| `--batch-interval-us` | M packets per CPU second | Median delay, us |
|---|---|---|
| 200 | 1.47 (1.45 to 1.50) | 688 (622 to 868) |
| 300 | 1.62 (1.60 to 1.74) | 835 (770 to 1,032) |
| 400 | 1.72 (1.69 to 1.73) | 1,015 (999 to 1,015) |

An earlier series at 4M, near saturation, built a backlog in none of three runs at 200 us, in all three at 300 and in one at 400.
That was put down to the machine's speed, and not repeated at that rate.

**The hedged log** differs from the first prototype in three ways. It limits the rate of sends to the slower backup instead of delaying
each record, so sparse traffic has no timer and no lag. Its timeout follows the stream's round trip, because a fixed 150 us is shorter than
one batch of a busy primary. It is off during a move, whose handoff waits for particular followers. P1 is unchanged, since a commit always
needed one backup only; released state is on the third machine up to 1 ms later. The simulator passed 1,500 seeds with it, and defers about 400 times
per seed. In three runs of `failover` on Zen 3, the longest wait after a backup's loss was 1.2, 2.4 and 0.7 ms, which is the noise of the steady state.

## Why only above 2M packets/s

The first version never spun on a switch without tenant packets ([patch](alternatives/backups-never-spin.patch)). The guess was that
a wake-up of 40 us fits in the commit's budget of 150. It does, but `hot-firewall` on Zen 3, with four moves per run, got worse:

| | Steady median, us | Median move's worst excess, ms | Its control, ms |
|---|---|---|---|
| Before | 200, 233, 229 | 1.7, 1.1, 1.7 | 1.0, 1.5, 1.5 |
| Backups never spin | 319, 393, 335 | 2.1, 2.5, 3.2 | 1.8, 2.0, 2.2 |

A send that wakes a thread also costs the primary up to 18 us, and that primary has no time to spare. The delay of a move
ranks above the rate per core, so both savings now start at 2M packets/s, where a batch is long anyway. A backup cannot count its
primary's packets, so the primary tells it, with a value of `LogHeader::start` that older switches ignore. Below that rate only the
hedged log saves anything: 0.25M packets per CPU second at 1M packets/s, against 0.20M.

## Not built

- **Releasing without a commit when a batch changed no entry.** The record also holds the link cursors. Without them a successor would give the
  same output offsets to other packets, and a deposed primary would go on releasing, against P3. Only a lease could prevent that, and safety must not need clocks.
- **Pacing the primary**, or letting it sleep. It gained at most 9% in single runs, and both the input and the commit would wait.
- **Copying a run of ingress frames at once.** The whole ingress loop is 4% of a paced gateway.

## What remains

At 3.5M packets/s the primary takes one core, the gateways 0.9 and the backups 0.25. Two thirds of a paced gateway's time is in the kernel: 23% reads the
generator's stream, which arrives in one write per 20 us, 19% sends, 11% sleeps and wakes, and 7% receives from the tunnel. AES-GCM is 13%.

## The delay of a commit

The earlier figure of 6 us came from a [patch](alternatives/release-without-commit.patch) that advanced the commit position, which the primary
only read when some acknowledgement arrived. The corrected patch releases in the batch's own turn. Median delay on Zen 5, in us, with 10,000 flows:

| Packets/s | With the commit | Without |
|---|---|---|
| 100,000 | 204, 217, 212 | 196, 196, 200 |
| 1M | 143, 139, 139 | 100, 102, 96 |
| 3M, with an interval of 200 us | 516, 540, 589 | 557, 573, 540 |

## The result, and the peer's measurement

At its lossless rate, Zinnia reached 3.5 times the peer on Zen 3 (2.7M packets/s; 3.8 at 3M) and 6.8 to 8.3 times on Zen 5. The primary's core is a fixed cost, so
Zen 3 misses the target because its lossless rate is low. The peer itself was slower on Zen 5 (0.23 to 0.30M packets/s against 0.35 to 0.39M), which is unexplained.

`benchmarks/kernel_path.py` alternated on Zen 3 with an independent, open-loop measurement of the peer: 0.385, 0.352, 0.363M packets/s per core against 0.360, 0.363, 0.377M.
For new flows the two differ: 87,000 to 95,000 per second here, for flows of three packets, against 132,000 to 136,000 there. The published 44,000 also counts both daemons, which
use a second core; the earlier comparison did not. Against 135,000, the ratio for new flows would be 2.9 instead of 8.7.
