# MOV-42: record headers shortened the queue of small frames (fixed)

**Found by** a model tester of links, as a lead from the source.

**Symptom.** In the simulator, the ingress queue of 80 Mbit/s held 48,076 frames of 100 bytes. Half a second has 50,000.

**Cause.** The retention limit counts each record's header of 4 bytes, and the contracted rate does not.

**Fix.** A sender also accepts a frame while its uncommitted frames, without their headers, total at most half a second of the contract.
A limit scaled for the smallest frame would have lengthened every queue by 29%.

**Cost.** By calculation, a full queue takes 7% more memory with frames of 60 bytes, and 29% with 14 bytes. The headers of frames that a sender inherits from a predecessor still count.

**Test.** `SmallFrameBacklog.LastsHalfASecond` fails at both rates without the fix.
