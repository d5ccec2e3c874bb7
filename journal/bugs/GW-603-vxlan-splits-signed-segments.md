# GW-603: a learned MSS made a VXLAN attachment split signed TCP segments

**Found by** a model tester of clients. The remote endpoint handed over partial checksums, as behind a veth device. After one unrelated
connection had announced an MSS of 1,300, a TCP-MD5 session to the same host delivered 0 of 20,000 bytes, and no drop was counted.

**Cause.** The gateway cannot tell an offloaded aggregate from a single segment, so it splits each to the size that it has learned for the
destination. Both parts got a copy of the signature.

**Fix.** A segment with the MD5 or the authentication option is never split. Linux never offloads one.

**Second fix.** A learned size was kept by a hash of the address, and never rose. One small MSS therefore made the segments of other connections
smaller for good, and raised their charge against `packets_per_s`. The codec now keeps the MSS of recent connections in a table of 4,096 entries, and the sizes
from ICMP errors apart from the MSS options. The latter use further indexes of the same map, which release 0.3.0 folds onto its own.
A connection without an entry still gets its peer's least size, which is always safe.

**Cost.** 2 KiB for each VXLAN port, and 32 KiB once its remote endpoint has handed over a partial TCP checksum.

**Tests.** `OffloadTest.ASignedSegmentIsNotSplit` and `LearnedMss`. The second part was not reproduced on real processes.
