# GW-603: a learned MSS made a VXLAN attachment split signed TCP segments (loss fixed)

**Found by** a model tester of clients. The remote endpoint handed over partial checksums, as behind a veth device. After one unrelated
connection had announced an MSS of 1,300, a TCP-MD5 session to the same host delivered 0 of 20,000 bytes, and no drop was counted.

**Cause.** The gateway cannot tell an offloaded aggregate from a single segment, so it splits each to the size that it has learned for the
destination. Both parts got a copy of the signature.

**Fix.** A segment with the MD5 or the authentication option is never split. Linux never offloads one.

**Remains.** A learned size is kept by a hash of the address, and never rises. One small MSS therefore makes the segments of other connections
smaller for good, and raises their charge against `packets_per_s`.

**Test.** `OffloadTest.ASignedSegmentIsNotSplit`.
