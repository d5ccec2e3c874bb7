# FN-32: a forged SYN ends a draining connection

**Found by** a model's review of the manual, which stated it as a limit.

**How it showed.** After one SYN with the client's address and port, the connection's segments were dropped.

**Cause.** A draining backend gets no new connection, so the SYN replaced the flow with one to another backend.

**Fix.** The SYN still opens that flow, but the established one stays under a key that no packet has. Its backend's segments still pass.
A client's segment in its window resumes it, and an ACK that completes the new handshake erases it. The entries keep their format.

**Cost.** One more lookup per handshake. Both flows count against `limits.flows` meanwhile. A primary of 0.2.0 does not resume a flow.

**Test.** `DrainingConnectionTest.SurvivesForgedSyns` and `SurvivesAForgedSynAndItsReset` failed without the fix.
