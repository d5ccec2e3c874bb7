# Fault injection and WAN emulation

## Problem

The scenarios need delay, loss and partitions between real processes, without root. The test kernel
has no netem, and a hook inside the product would not be a black-box test.

## Decision

Proxies inside `zinnia-lab` stand in front of the advertised addresses. One `NetworkModel` holds the
rules; a site link, a partition and an impairment are all rules.

- **UDP.** One proxy socket per destination. The source address names the sender. GRO aggregates stay
  whole unless their datagrams get different arrival times.
- **TCP.** A partition holds data and new connections, as retransmission would. Resetting them would
  tell the product about the fault.
- **etcd peers** share one advertised address and connect from 127.0.0.1, so the proxy finds the
  client's socket inode with `sock_diag` and its owner in `/proc`.
- **Silent loss** is SIGSTOP, and SIGKILL only at the repair. `failover` therefore needs no proxy and
  measures the direct path.
- **Clock offsets** use libfaketime. A time namespace worked here too, but does not shift the wall clock,
  which is the only clock that a controller shows. libfaketime leaves shared memory behind after
  SIGKILL, so the lab removes it.
- **The armed phase** is too short for a poll every 5 ms. `split-brain` delays the control channel by
  20 ms, which leaves time before and after the handoff.

The proxy's own throughput limit has not been measured. It carried `wan-move` at 100,000 packets/s.

Tunnel frames are encrypted, so the lab cannot see who writes. `concurrent_writers` counts what two
writers would cause: two primaries of one epoch in the API, or duplicates, changed translations and
wrong meters. A second writer that released nothing and that no controller named would not be seen.

## Failures found

**A late seal stalled a backup for good.** In the first `move-storm`, after about 5,000 moves, three moves
of one vswitch in a row aborted with "the copy stopped making progress", just after a recovery. One switch
in that scenario gets its updates 200 ms late. A backup that missed a seal is kept, and can receive the
new epoch's log before the seal. The seal then discarded bytes that it had selectively acknowledged,
and the primary never repeats those. The backup still counted as healthy and was chosen as the snapshot
source. The run's logs were not kept, so this cause comes from reading the code; a node test
reproduced such a stall, and passed with the fix.

**A seal outlasts the controllers' quorum.** In one `split-brain` run on an overloaded
machine, a 266 ms stall made a gateway suspect a healthy primary, and the lab paused two controllers
before the recovery was recorded. The slice passed no traffic for the 123 s of the pause, although its
primary reached both backups. Sealed replicas could not resume by themselves, because a paused controller might
already have recorded another primary. [The vote after a seal](seal-vote.md) fixed this.

**`move-storm` lost packets on overloaded cores.** The first two complete runs lost 771 and 130 packets, with no drop
counted. Their reports did not give the send times, so their causes remain guesses: replaced primaries in the first, and a `Skip`
over a slow source in the second. The report now lists the times, and skips are counted. Two changes followed: the
[wait before a skip](receiver-decides-skips.md#how-long-to-wait) depends on the controller's verdict, and
[light links replicate their outputs](output-copies.md). The table below has every full run since.

**A stalled primary that is replaced can still lose packets. Not fixed.** This holds for any busy link, and for a light
one whose copies are missing. The one packet that `move-storm` lost with copies was sent as its vswitch's primary was
replaced, and then replaced again. The copies may have exceeded their 256 KiB, or predated a new replica; which is not known.

**A `split-brain` run reported 1,726 wrong meter entries.** The final comparison took 88 s on an
overloaded machine, no keepalive runs during it, and the meters' timeout was 60 s. Entries were missing from the
listing, as expiry would cause, but the report did not name the slice. The scenarios' meters now keep entries for
an hour, and the next two runs matched exactly.

**In the lab itself:**

- The delay line compared `insert(...)` with `begin()` in one expression. `begin()` was evaluated first,
  the timer never started, and no delayed datagram arrived.
- The first scenarios opened short flows under one-hour timeouts. Tables grew from 200,000 to 900,000
  entries, and moves slowed down with them.
- The report scanned the whole run for every window. Records are now sorted and searched.
- Control windows as long as a whole storm doubled its 930 s. They now cover its first 90 s.
- A move's start and end may come from different controllers, so clock offsets gave a duration of -79 s.
  The report now bounds it by what the lab observed. The API now keeps a move's times on the clock of the controller that started it.
- One median over the losses of primaries and of backups would mix 50 ms with 2 ms. They are now separate.

## Full runs

"Shared" is 20 cores that also ran compilers and other tests, at a load average of 20 to 165. "Reserved" is the other 12,
with the rest still busy. All six functions ran in `move-storm`, `split-brain` and `wan-move`.

| Scenario | Commit | Cores | Result |
|---|---|---|---|
| `move-storm` | c4381e5 | Shared | Passed, with 6 recoveries. |
| `move-storm` | d100940, no copies | Shared | **Lost 157 packets** at one false failover, of 78 recoveries. Delays reached 5.7 s. |
| `move-storm` | a2cd8b7, before its last edits | Shared | Passed, with 40 recoveries. |
| `move-storm` | 7487d81 | Shared | **Lost 1 packet** of 6.4 million. There were 618 seals, delays reached 17 s, and 23 moves aborted. |
| `move-storm` | ff942eb | Reserved | Passed, with 4 seals. |
| `split-brain` | d100940, 7487d81 | Shared | Both passed. Outage median 548 and 618 ms. |
| `split-brain` | ff942eb | Reserved | Passed. |
| `wan-move` | b4271bc | Shared | **Lost 4,260 packets**, sent within 0.3 s of a false failover of two vswitches. Its links are not light. |
| `wan-move` | 55da6f7 | Reserved | No verdict: a time limit outside the lab ended it during the comparison of the meters. |
| `wan-move` | cd5019f | Reserved | Passed. The median move took 22 s, with the CPU sets of 32 cores wrapped onto 12. |
| `pauses` | b4271bc | Shared | **Dropped 6.2 million packets** as `queue_full`. The cluster delivered as few as 41,000 of 200,000 packets/s. |
| `pauses` | 7487d81, cd5019f, ff942eb | Reserved | All passed. |
| `failover`, primaries only | After a2cd8b7, CPU sets wrapped | Reserved | **Lost 6,722 packets** outside the windows. One switch could not carry the load, and crashed with a backlog of 2 s. |
| `failover`, primaries only | b4271bc, 55da6f7, no CPU sets | Reserved | Both passed. Outage median 51.3 and 51.8 ms, above the target. |
| `failover` | ff942eb, no CPU sets | Reserved | Passed. Outage median 49.2 ms. |

## The generator's last packets

At the stop, a stream sends up to 32,768 overdue packets. For a stream of under 3.3 million packets that
is more than the 1% that may be missing, so a generator that far behind passes as valid. The packets are
really sent, with their scheduled times, so their lateness shows as delay. Validity says that the schedule
was sent, not that it was sent on time.
