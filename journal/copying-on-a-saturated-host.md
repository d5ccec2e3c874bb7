# Running 2,000 switches on 32 cores

All runs are of `scenarios/nightly.yaml`, once each, on a 32-core virtual machine that was also
compiling. The lab got 16 to 22 of its cores.

## The cores are full of wake-ups

At 100,000 packets/s the switches took every core that they could get. The machine carried about
350,000 datagrams and 300,000 context switches per second, and an edge switch used 120 to 160 us of CPU time per
wake-up. A profile was flat: `sendmsg` 14%, `epoll_pwait2` 12%, encryption under 3%. A packet
wakes the primary, two backups, the primary again and both neighbors, and at about 50 packets/s
per switch nothing is batched. The first guess, spurious retransmissions, was wrong: they were under 3% of the bytes
in the four slices that were sampled. The cost per wake-up was not reduced.

## The control plane starved

With equal priorities (4 million flows), each controller, etcd and generator thread got the share of one among 400
runnable threads. Leases lapsed, API reads failed with "no quorum", and the consolidation made 9 moves/s.
Raising the switches' nice values in the same run, by 19 for hosts and 12 for gateways, gave about 30 moves/s. The
scenario now sets 10 to 15 through `switches[].nice`, because switches at 19 went silent for 5 s. CPU sets were not tried.

## Snapshots sent 4 KiB per wake-up

With 40 million flows, an edge switch copied 5,000 entries/s. The pacer credits 250 us, so a sender
that woke 10 ms late sent one minimal burst. The wait also looked like queueing delay and held the window at
its minimum.

The scheduler now keeps a moving mean of how late its timers run. From 1 ms on, a snapshot's sender gets pacing
credit for four times that mean, full bursts, and a window of at least 64 KiB per millisecond, up to 1 MiB. The
first loss turns this off for the stream. A fixed minimum rate was rejected without a trial, because it
would also fill the queue of a narrow link.

| | Before | After |
|---|---|---|
| Copy of 44,000 to 80,000 entries (sampled moves) | 10 to 21 s | 1.5 to 3.5 s |
| Moves committed after about 60 s | 330 | 1,875 |
| The first plan's 1,878 moves | 120 s | 67 s |

The edge switches' nice value also went from 19 to 15 between these runs, so the gain of each change by itself is unknown.

## The lab's proxy

One late switch used to send all 6,000 controller connections through the proxy's one thread, with
18,000 descriptors. Only the switches that a fault's target can match use it now.

## The watch fell 10 s behind

After the store's leader was killed, etcd had a new one in 0.7 s, but only two moves committed in the next 7 s.
With a twentieth of the traffic, the lab saw the halfway point 11 s late. A replica applies its own transactions from their
results, so moves continued while its watch lagged. The HTTP client parsed one chunk header or body per turn of an
event loop that also serves 2,000 sockets. It now reads and parses up to 64 KiB per turn.

| | Before | After, with mutual TLS |
|---|---|---|
| Pause of the moves after the kill | 7 s | 1 s |
| Until the survivors saw the dead replica's lease end | 10 s | 4 s |

## Open

- With mutual TLS, 2,000 switches needed 37 s to reconnect to three restarted controllers. It was not profiled.
- In simulation the CPU time per move grows from 1.2 to 3.5 ms between 200 and 20,000 switches. A profile at 2,000,
  which included the simulated switches, showed `malloc` (over 20%) and string comparisons in ordered maps, and no scan of the fleet.
