# The traffic generator and the checker

## Problem

The lab must offer 1.2M packets/s over 4.5M flows, or 8M small packets per second, and account for
every packet. Its own delay must be small against a target of 1 ms per move. The client and server
sides must be able to run on separate machines.

## Decisions

These were made by reasoning, and their alternatives were not built.

**Sequence numbers count a stream (tenant, ingress, direction), not a flow.** The receiver keeps the
next expected number and a map of gaps, so an in-order packet costs one comparison. Per-flow numbers
would hide the loss of a flow's last packet until the two sides compared millions of flows. A flow
stores only the highest stream number that it has seen, which tells reordering within a flow (a
violation) from reordering between flows (allowed). A lost packet never arrives to tell its send
time, so the sender keeps a run-length code of send times in 100 us steps.

**Handshake replies follow their requests; everything else is open-loop.** A SYN-ACK on a fixed
schedule would overtake a SYN that a move holds back. A correct firewall would deny it, and the
checker would report a loss. For the same reason servers send scheduled data only on persistent
flows: on a short flow it could cross the client's RST. The price is that replies are not part of
the 99% schedule check, and that their delay counts from the arrival of the request.

**The sides share no memory.** Each has 32 bytes per flow and learns only from packets. A flow is
live if the server saw it open, so one whose opening packet was lost is not probed.

**A 14-byte tag.** A 64-byte TCP frame has 10 bytes of payload, so IPv4 TCP keeps 4 bytes in the IP
identification and the urgent pointer. A function that rewrote those fields would be reported as
corrupting. SYN, FIN and RST segments carry the payload too, which is legal but unusual.

**Payloads are slices of one random pattern with precomputed running sums.** A checksum then takes
constant time, and the check is one `memcmp`.

## Measurements

`build/tests/traffic_benchmark` runs the engine through a relay that only copies bytes, with a thread
per attachment. Delays include that relay and its wake-ups. The machine was a 32-core AMD EPYC virtual
machine that was compiling at the same time (load average 10 to 35), so the tails are noisy.

Ceiling of one path (two threads, unix sockets), 64-byte frames, 1M uniformly drawn flows, 14M
packets/s offered, three alternating runs:

| Version | Packets/s |
|---|---|
| First version | 2.8M, 2.7M, 2.9M |
| Prefetches really emitted | 5.8M, 6.6M, 6.0M |
| Plus huge pages for the flow tables | 8.1M, 9.7M, 8.3M |

The first version had prefetches in its source. A profile still put 40% of all samples in the two
functions that first touch a flow, and `objdump` found no prefetch instruction in the program. GCC 12
had deleted the calls to a helper that did nothing but prefetch. `always_inline` fixed it. The profile
is now flat: no function of the engine has more than 7%.

| Load | Cores | Delay p50 | Delay p99 |
|---|---|---|---|
| 4.5M flows, 150,000 new flows/s, 1.2M packets/s IMIX, unix; first version, quiet machine | 2 | 37 us | 108 us |
| The same, three runs on the busy machine | 2 | 45, 45, 64 us | 0.9, 1.0, 4.8 ms |
| The same over TCP | 2 | 62 us | 208 us |
| 6M packets/s, 64 bytes, one path | 2 | 96 us | 417 us |
| 10M packets/s, two paths | 4 | 75 us | 14 ms |
| 24M packets/s, four paths (23.8M sent) | 7 | 311 us | 176 ms |
| 400 tenants, 40M flows, 100,000 packets/s (3.6 GiB; warm-up 64 s, probe 20 s) | 1.6 | 1.3 ms | 12 ms |

Two million new flows per second are 9.6M packets/s and sit at the ceiling of one path: one run was
valid and one sent 96% of its schedule. Use two paths for that rate and for 8M packets/s.

## Low rates

The guess was that a thread that sleeps between packets costs almost nothing. It took 0.21 cores at
2,000 packets/s, about 100 us of CPU time per packet. Sending in rounds
trades delay for CPU time. At 20,000 packets/s, three alternating runs:

| Least time between rounds | Cores | Delay p50 |
|---|---|---|
| 100 us | 0.70, 0.78, 0.81 | 172, 151, 147 us |
| 250 us (chosen) | 0.45, 0.47, 0.46 | 270, 270, 262 us |

With everything confined to two cores, the chosen version took 0.34 cores. A thread that sends and
receives 400,000 packets/s or more polls instead, with rounds of 20 us. Below that rate, reported
delays include up to 250 us from the generator, in move windows and control windows alike.

## A wrong guess: 24 bits of sequence number are enough

The receiver first restored the high bits by taking the nearest number, which fails after 8M
consecutive lost packets. That seemed too many to matter. An early full `hot-firewall` run on an
overloaded machine then delayed packets by 110 s, and the checker reported 45,688 duplicates afterwards,
probably for this reason. A packet sent more than 1 s after every earlier arrival now counts as ahead
of them. After a gap of 16M packets or more the loss count is exact, but the send times of the lost
packets are not.

## Several threads for one attachment

One thread for each side was near its limit at 7M packets/s. A lane has one connection, and the vswitch chooses each frame's lane, so a thread cannot own a connection and its flows.

A tenant's paths already have their own flows, sequence numbers and records. An attachment with lanes now gives each path a thread, and every packet is checked as before. The port's thread runs
parallel loops over the sockets (system calls and parsing) and over the paths (building and checking). Between them it alone handles the lane records, so the protocol needs no lock.
The alternative, a thread for all I/O with queues to the others, was not built: it would copy all bytes in one thread, and the lane of each sample would be unknown.

With four threads on each side, `hot-tenant` has a steady p99 of 4 to 6 ms instead of 310. The new ceiling was not measured, because [the shards saturate first](one-large-tenant.md).

The first version collapsed to 35,000 of 800,000 large frames per second on an overloaded machine. A round sent 2,048 frames and read at most 340, and each loop waited for every preempted thread.
A round now reads up to eight times, and the port's thread takes the share of a thread that has not started.

## Writes and contention

A thread of 400,000 packets/s or more sent in rounds of 20 us, whatever the rates of its ports. The 240 sockets of `site-sockets` therefore got about one write for each packet, and fewer if the same
ports were spread over more threads. The limit that the site's targets derive from was measured with a write every 250 us. The interval now belongs to the port: 250 us for a socket below 400,000 packets/s.
**This makes the socket scenarios lighter for gateways, and adds up to 250 us to their measured delay.** On a busy machine, the kernel's share of a gateway of `site-capacity` fell from 78% to 70%, in one run each.

At full size the generators took 80 cores at every rate, because each thread spun or woke every 250 us. An unpinned thread that waits for a CPU for a quarter of the time now stops spinning,
doubles its rounds up to 2 ms, and reads once per round. A pinned thread is unchanged. On 32 cores with a load of 80, the unpinned generator of `site-sockets` at 600,000 packets/s
took 0.61 and 0.80 cores, against 1.29 and 0.83 before both changes. The full size was not measured again.
