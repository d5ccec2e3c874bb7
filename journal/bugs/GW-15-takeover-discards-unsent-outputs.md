# GW-15: a takeover discards outputs that the lost gateway was never sent (open)

**Found by** a comparison of the documented limits with the promises. See [takeover-windows.md](../takeover-windows.md).

**Symptom.** In the test, a takeover loses all 2,000 packets of a burst. All datagrams to the lost gateway, retransmissions included, had the size of 1,793.

**Cause.** A takeover starts a new generation of the link, which begins empty. A router port loses its queue in the same way.

**Not fixed, and no fix was built.** The reset would have to carry the outputs above the highest offset that any primary has transmitted into
the new generation. Only a primary that has led since those outputs were committed knows that offset. Followers must also be able to rebuild the
carried outputs, which takes a literal record of any size or a new kind of reset. Followers of version 0.2.0 would presumably apply that as a plain reset, and diverge.

**Test.** `GatewayKnownBugTest.ATakeoverKeepsTheOutputsThatWereNeverSentToTheLostGateway` expects the failure.
