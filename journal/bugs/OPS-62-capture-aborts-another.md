# OPS-62: a second capture aborted the first

**State.** Fixed.

**Found by.** A model tester of connectors, at ebb3eb9.

**Symptom.** A capture into a slow pipe exited with 3 and about 3,000 of 4,000 frames, while another operator ran short
captures.

**Cause.** Finished captures counted towards the limit of four, at which all of them were erased. Their clients still
ask at an empty attachment while they read another.

**Fix.** Finished captures are kept apart until their idle timeout, up to 1,024 per attachment.

**Cost.** Their memory, without buffers.

**Test.** `PacketCapturesTest`.
