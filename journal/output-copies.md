# Replicating the outputs of light links

## Problem

A primary that stalls for longer than the failure timeout cannot be told from a dead one. If it is
deposed, its committed but undelivered packets are skipped. The design allows that for a crash, but here
no process has failed. With every other known cause fixed, a full `move-storm` at a load average of up
to 165 had 78 recoveries and lost 157 packets of one tenant. They were sent within the second in which a
recovery replaced that tenant's live primary.

## Options

| Option | Why not |
|---|---|
| A longer wait after every failover | The outage target is 50 ms. |
| Replay the inputs on the new primary | See [the skip decision](receiver-decides-skips.md#rejected-lossless-failover-by-replay). |
| Replicate every packet | With two backups, a primary would encrypt and send each byte three times. The busiest links are the ones that are limited by that. Not measured. |
| Replicate the packets of light links | Chosen. At a low rate a record's cost is its system calls, not its bytes. |

## Design

A batch record carries each light link's new output records and the size of the sender's queue. Followers
keep that many bytes. A new primary starts the link's stream below its cursor by what it holds, so the
receiver sees an ordinary retransmission, and only a gap below the copies is skipped. Nothing else in the
link or the recovery changed. The same copies let the target of a handoff stand in for a source that dies.

A link is light while it sends at most 1 MiB in each second and retains at most 256 KiB. It stops being so at
the byte that exceeds the limit, and starts again after a second below it. A new primary inherits the
choice from the log; otherwise each move of a busy link would begin by copying 1 MiB. The limit is a
judgement and was not tuned. `NodeOptions::max_copied_bytes_per_s` sets it, and zero turns the copies off. The
simulator runs half of its seeds without them, so that skips stay tested.

## Results

The topology and tenants of `move-storm` (12 tenants of three vswitches, 1,000 packets/s each), without
moves. The two builds also differ by unrelated changes to the functions.

| | Without copies | With copies |
|---|---|---|
| Packets lost in 8 pauses of 1.5 s of a switch, under 1% loss, on shared and overloaded cores | 323, 281, 1,695 | 0, 0, 0 |
| Recoveries in those runs | 48, 53, 169 | 40, 44, 141 |
| Packets per CPU second of all switches, without faults, alternating on 12 cores | 2,253, 2,212, 2,277 | 2,232, 2,235, 2,233 |
| One-way p50 in those runs, us | 819, 851, 802 | 819, 819, 819 |

## Costs and limits

- A light link's traffic crosses the underlay once more for each backup and learner: at most 2 MiB/s more with two
  backups, also between sites. The CPU cost near the limit was not measured.
- A busy link pays 4 bytes in each record.
- Backups hold tenant packets in memory. They already hold the slice's key.
- A follower has only the copies since it joined, and a link that has just become light has none of its earlier
  outputs. Those are skipped as before.
- Followers trim their copies to the current primary's queue. If a replica without the older copies becomes the
  primary, the others drop theirs too, and only the former primary still has those packets.
- Copies are trimmed only by the link's next record, so they can include delivered packets, and `link_reset` can
  count those.
- In `nightly` the copies raised the [underlay traffic](separate-machines.md) of a host by half.
