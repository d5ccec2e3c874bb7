# ISO-16: a client's `shutdown(SHUT_RD)` made the gateway spin

**Found by** a model tester of gateways, and repeated by one of the fabric's edge.

**Symptom.** 4 s of CPU time in 4 s, without traffic.

**Cause.** `flush_output` ignored `EPIPE`, and the socket stayed writable.

**Fix.** After a failed write, the gateway shuts the connection down, reads its remaining frames and closes it.

**Test.** `StreamAttachmentTest.AClientThatRefusesOutputIsClosedAfterItsInput`.
