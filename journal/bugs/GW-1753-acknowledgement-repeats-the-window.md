# GW-1753: each acknowledgement between two VXLAN lanes repeated the whole window

**Found by** the simulator with `--vxlan-lanes`. It was not reproduced on real processes.

**Symptom.** Behind a narrow path, a new lane needed over 3 s and 15,900 segments for 177 KB of neighbors. Replies to its own requests waited behind those, and it dropped 717 frames as `neighbor_unresolved`.

**Cause.** An acknowledgement reset the `RetryTimer`, and a timer without an attempt is due. The channel took that for a timeout.

**Fix.** Only a started timer expires. A lossless transfer of 100 KB now sends each byte once, instead of 53 times.

**Cost.** None.

**Not covered.** A lane still writes before it has the other lanes' neighbors, so a path that needs seconds for them can cause the same drops (inferred).

**Test.** `LaneChannelTest`.
