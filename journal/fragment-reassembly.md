# Reassembly at the start of a pipeline

Fragments could follow their first fragment's verdict without being joined, but each function would
need its own table and a queue for fragments that come early, and a NAT cannot verify or translate an
ICMP error from a part. That design was not built. The pipeline joins fragments once and splits the
datagram again at the end, which adds one branch per whole packet at each place.

Waiting fragments must be in tables, since their input is acknowledged once it is consumed. Table
entries have a fixed size, so a frame is stored in 520-byte chunks, and one entry per datagram lists up
to 128 extents for the overlap check. The fragment that completes a datagram is never stored, so it
succeeds at the memory limit too.

The tables' own expiry was not used: it deleted silently, and a datagram's chunks could have expired
apart from it. A scan once per second counts each discarded fragment.

A minimum fragment size would be the simple rule against tiny fragments, but a router that splits
1,500-byte fragments for a smaller MTU leaves arbitrarily small ones in the middle. Only the first
fragment has a minimum: all headers.

Known cost: at the limit new datagrams are refused until old ones time out, so a flood of incomplete
sets, from either side, blocks that vswitch's other fragmented traffic for up to 15 s after it ends.
