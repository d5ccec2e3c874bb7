# One session per pair of switches

## Problem

With a key per slice, a packet that travelled alone cost its primary eight AES-GCM calls and five key schedules, a third
of the slice's working set ([thin-slices.md](thin-slices.md)). Endpoints on one switch encrypted to each other too.

## The session's key

| Option | Drawback |
|---|---|
| A pair key from the controller | 2,000 switches have 2M pairs, and a slice's members would need a separate, current list. |
| The key of one slice that both switches serve | Any third switch of that slice could read and forge the other slices' messages. |
| A handshake first | A round trip in a failover. |
| X25519, with each public key sent under each slice's key | Two kinds of frame, and one exchange on the packet thread per peer process. Chosen. |

The slice frame that carries the proof also carries messages, so the first round trip costs what every one did before.

## Costs

`node_benchmark` replays the input of a primary with 200 slices, without system calls. Instructions are Callgrind's, at 100,000
packets/s, where the cipher cannot use AVX-512. Times are the least of seven replays on a Zen 5 machine with a load average of 30 to 120.
The first three rows have the former replication protocol.

| Change | Instructions per packet | us at 100,000/s | us at 1M/s |
|---|---|---|---|
| Before | 27,977 | 4.87 | 4.08 |
| Sessions and AES-128, measured together | 24,157 | 3.65 | 3.50 |
| Shared windows and lazy link acknowledgements | 24,306 | | |
| With the new replication protocol | | 3.64 | 3.02 |

**The guess that encryption and acknowledgements were the cost was mostly wrong.** AES-GCM is now 3.5% of the benchmark's
profile. Whatever lazy acknowledgements saved, the shared window's accounting spent. The rest is the visit to a slice: 11% prefetching, and
dozens of functions of links, log and functions under 3% each.

## Roofline

A packet needs the firewall's two misses (0.25 us when batched), and for IMIX about 0.1 us of AES-GCM, 0.15 us of copies and 0.3 us in the
kernel. These estimates give 0.8 us, or 1.25M packets/s per core. A visit costs about 3 us more, so 800,000 packets/s need at least six
packets per visit, or one visit to each of 200 slices per 1.5 ms. The replay confirms that the batch decides:

| Time per poll | Packets/s | us per packet |
|---|---|---|
| 40 us | 1,000,000 | 3.02 |
| 300 us | 800,000 | 1.67 |
| 1 ms | 800,000 | 0.68 |

A saturated switch reaches long polls by itself. One below saturation spent its whole core on short ones, so a switch with eight or
more active slices now waits up to 300 us between batches, and does not spin.

**Its gain is not established.** Real processes ran only at a load average of 80 to 100, which lengthens batches by itself. `peak-drain`'s
tenants at 300,000 packets/s gave 103,000 and 119,000 packets per CPU second without the wait, and 125,000 and 115,000 with it, all at a median
delay of 30 to 47 ms. Without the wait, `thin-slices` gave 729,000 packets per CPU second of the primary and stayed overloaded.

## Not built

- **One log stream and acknowledgement for all vswitches of a pair.** It would remove the second visit per packet, but one tenant's lost
  datagram would delay the others' commits.
- **Several source ports per tunnel.** Each pair of switches already has its own 5-tuple and one thread at each end. More ports would reorder
  a path's datagrams and give it several MTUs. VXLAN attachments [choose a port by flow](ingress-moderation.md#source-ports).
