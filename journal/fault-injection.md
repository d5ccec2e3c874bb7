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

**`move-storm` loses packets. Not fixed, cause not established.** Both complete runs had overloaded cores,
with delays of up to 3.7 and 1.5 s. Every uncancelled move committed and no state was lost, but 771 packets of
four tenants and 130 packets of one were missing, with no drop counted. In the first run, false
suspicions replaced primaries, which may explain its losses. In the second, the affected tenant was sealed
twice and kept its primary both times. The likeliest cause there is a `Skip` over the last outputs of a live
source that was silent for three failure timeouts after its handoff. The report does not list the send times of lost
packets, which would tell a handoff from a seal.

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

## The generator's last packets

At the stop, a stream sends up to 32,768 overdue packets. For a stream of under 3.3 million packets that
is more than the 1% that may be missing, so a generator that far behind passes as valid. The packets are
really sent, with their scheduled times, so their lateness shows as delay. Validity says that the schedule
was sent, not that it was sent on time.
