# GW-921: after a gateway's crash, established TCP connections stalled

**Found by** a model tester of clients. With `vxlan.mtu: 8950` and a peer's MSS of 1,410, an offloaded upload lost about 200 packets in 12 s after the gateway's restart, and did not recover.

**Cause.** The learned sizes exist only in the gateway, and a peer without an entry got `vxlan.mtu`. A bridged attachment causes no ICMP error from which it could learn.

**Fix.** A codec that has restored no state recognizes a connection whose SYN it has not seen, by its unused slot in the table of connections. That peer then gets TCP's default MSS, 536 or 1,220.
Later connections keep their own.

**Cost.** Such connections take up to 17 times as many packets. So does offloaded TCP whose SYN from the peer bypasses the attachment. The table's 32 KiB are allocated at the first SYN.

**What remains,** all by inference. A movable or all-active attachment trusts the entries of its other gateways, and has none if all of them have restarted. A connection that stays idle until a later one has taken its slot is not recognized.
An MSS below the default is not found.

**Test.** `LearnedMss.AConnectionThatIsOlderThanThePortGetsTheDefaultMss`. The tester's script now loses nothing.
`OffloadTest.VxlanInputWithUnfinishedOffloadsIsSegmented` sent a segment without any SYN, and now first passes one with a large MSS. Its assertions are unchanged.

**Expected failure.** `LearnedMss.KnownBugTheStateOfAnotherRestartedGatewayDisablesTheDefaultMss`, which tests only the codec.
