# Channels number bytes, not packets

## Problem

One channel has to carry 64-byte packets, 9,000-byte packets, log records of 100 KiB and snapshots,
over datagrams of 1,372 bytes. `UDP_SEGMENT` needs all datagrams of a send to have the same size, and a
send costs 5 to 6 us whatever it holds.

## Options

This choice was made on paper; only the second option was built.

1. **A sequence number per packet, with fragments.** Needs a reassembly header and state, per-packet
   retention metadata, and padding, and a 1,518-byte packet always fragments. The log and snapshots
   would need the same again.
2. **A byte stream of length-prefixed records.** Segments fill datagrams exactly. Retention is a queue
   of pages with metadata per datagram instead of per packet. A relay forwards byte ranges without
   parsing them. The record format equals the stream attachment's, so a gateway writes a page to the
   tenant's socket as it is.

The catch in option 2 is the skip after a failover: bytes above a gap cannot be parsed without a record
boundary. Each segment therefore names the first record that starts in it. The sender pays one load per
packet to follow the boundaries.

## Consequences

- Log positions are stream offsets that continue across epochs. A new primary keeps the tail of the old
  epoch's log in the same queue, so it can complete a backup that missed the handoff record, and a
  backup accepts the same stream from both primaries at once. No separate forwarding of the handoff is
  needed.
- A ring buffer sized for the retention limit (250 MB at 4 Gbit/s) would cycle through memory and miss
  the cache on every write. Pages from a LIFO pool stay hot, and an idle link holds none.
- Fixed overhead is 132 bytes of a 1,372-byte datagram.

## Cipher

intel-ipsec-mb 1.3 on an AMD EPYC virtual machine, 1,300 bytes in place with 32 bytes of associated
data, 100,000 calls: AES-256-GCM 149 ns, AES-128-GCM 125 ns. With about 18 small packets in a datagram,
the larger key costs 1.3 ns per packet, so it is used. Initializing the library took 2.7 ms, which is
why a node does it at start-up and not on its first frame.
