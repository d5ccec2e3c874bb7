# GW-761: a long pause of a restart in place caused a takeover

**Found by** a model's review of the project's history. The manual stated it as a limit.

**Symptom.** A restart in place pauses the gateway, for over 1 s if the new program stops responding. After 350 ms a standby took over, or the lane was evicted, which lost packets in a planned operation.

**Cause.** The primary could not tell that pause from a failure.

**Fix.** Before each pause, the gateway sends a notice to all members of its vswitches, and waits for the primaries' answers. The delay of a takeover or an eviction then begins only when the notice ends:
at the successor's first poll, or after 2.5 s. A primary that answers nothing for 1 s does not hold up the restart.

**Cost.** Two new messages, from feature level 4. A restart takes 200 ms longer. A crash during one is repaired up to 2.5 s later.

**What remains.** A pause of over 2 s, after which the kernel also removes a floating or anycast address.

**Tests.** `GatewayFaultTest.OnlyAPauseAfterTheEndOfARestartInPlaceCausesATakeover` and `LaneArbitration.PauseOfARestartInPlaceCausesNoEviction`.
