# ISO-12: VNIs of one remote endpoint share a receive buffer (open)

**Found by** a comparison of the documented limits with the promises. See [packet-thread-stalls.md](../packet-thread-stalls.md).

**Symptom.** In the test, 42 MB for one VNI arrive before the gateway reads, and the kernel drops another VNI's next frame.

**Cause.** The remote address alone selects one of a `listen` address's 13 sockets, and a slice's rate limit applies only after the read.

**Not fixed, and no fix was built.** A tenant with a `listen` address of its own is not affected.

| Option | Obstacle |
|---|---|
| Add the VNI to the hash | One pair in 13 would still share a buffer. |
| A socket for each attachment, selected by a generated filter | The likely fix, now that these sockets have no GRO. Closing a socket renumbers its group, so sockets must be reused. A restart in place from version 0.2.0 must drain the inherited ones before it changes the filter, or it reorders packets. |

**Test.** `VxlanIsolationTest.KnownBugAFloodOfOneVniDropsNoFrameOfAnother` expects the failure.
