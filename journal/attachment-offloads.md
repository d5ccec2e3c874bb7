# Where offloads end

## Problem

Functions, meters and rate limits need wire-sized packets with complete checksums. A TAP relay that
moves one frame per system call carries 1.7 Gbit/s of TCP, and the goal was 5.

## Decision

The gateway segments on input and merges on output. Carrying 64 KiB segments through the slice would
save two checksum passes, but every function would have to understand them; that was not built.

Merging is lossless: a unit test flips each header bit of each of three segments, with and without a
repaired checksum, and requires that segmenting the output gives the input back. Verifying checksums
before a merge costs 6% of the egress gateway's time. Without it a corrupt segment would reach the
application, because the kernel trusts a merged packet.

## Each change by itself

`benchmarks/attachments.py` on 12 cores of a machine whose other cores were overloaded. The TCP rows
alternate the builds, with one 2 s run each per round.

| Change | Before | After |
|---|---|---|
| Merge TCP segments for TAP, Gbit/s | 2.01, 1.92, 1.42 | 4.71, 6.37, 4.90 |
| Sum checksums with 16-byte vectors, Gbit/s | 4.45, 5.78, 4.16 | 4.71, 6.37, 4.90 |
| The same, ns per 1,480 bytes | 138, 122, 135 | 64, 61, 63 |
| Limit an egress turn to 128 frames: ping of another slice during a flood, TAP, ms | 30.5, 31.5, 25.4 | 1.55, 1.57, 1.57 |
| The same, VXLAN, ms | 25.0, 25.4, 25.0 | 1.22, 1.10, 1.12 |
| The same, the flood's own rate on TAP, Mpps | 0.36, 0.36, 0.44 | 0.36, 0.35, 0.35 |

## A wrong guess

VXLAN first measured 0.15 to 0.28 Gbit/s with a round trip of 64 ms, which looked like a fault in its
receive path. The cause was the preceding TAP flood. Its backlog was still draining, and the scheduler
gave it 256 KiB per turn: 3,800 small frames, or 10 ms of kernel time. That was a real isolation defect,
so the turn is now bounded in frames and the benchmark reports a neighbor's delay.

## What limits it now

Small packets are at the cost of the kernel's receive path, which runs inside the egress gateway's
write: 0.4 Mpps for a bare TAP writer. TCP over TAP has a flat profile. In the ingress gateway, before
the vector checksum, kernel copies took 12%, encryption 10%, copies in user space 7%, zeroing of new
kernel pages 7% and checksums 6%. With VXLAN the egress gateway is the limit, because the kernel splits
each send into packets and merges them again on that thread.

## VXLAN over veth hides its offloads

A UDP socket receives the kernel's oversized segment whole, with a partial checksum and no metadata.

- Refusing such a port was not possible, because the gateway cannot see the remote device.
- A checksum field equal to the pseudo-header sum is treated as partial. A correct checksum with that
  value is recomputed to itself; a corrupt packet is repaired with probability 2^-16.
- Splitting at the attachment's MTU alone would defeat path MTU discovery: the sender lowers its MSS, and
  the gateway keeps producing larger packets. The gateway therefore reads the MSS options and ICMP errors
  that it delivers to the sender.
- An oversized UDP packet and a GRO aggregate arrive with the same control message. The inner length
  tells them apart, but a tenant controls it and could claim the following datagrams, of another VNI. A
  VXLAN header at the next boundary therefore decides for the aggregate.
