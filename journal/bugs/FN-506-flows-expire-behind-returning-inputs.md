# FN-506: flows expire while packets wait between shards, or at a neighbor that returns them (also FN-600)

**Found by** a model tester of suspected losses (FN-506) and one of the core (FN-600).

**How it showed.** A firewall dropped all 94 replies that waited between two shards of a NAT, and 417 to 566 of 800 packets that a router or NAT sent back to it.

**Cause.** The watermark of an output ignored the siblings and the input of the same port, so that two vswitches would not wait for each other.

**Fix.** Both are *returning* inputs, and count as a passage, as in a ring: the partial watermark k of an output includes their k - 1, and the complete one their 1. It starts at feature level 4,
because a sibling of 0.3.0 reports no partial watermarks and would close a cycle.

**What failed.** The first tests dropped only datagrams of a whole packet's size between two switches, and the packets arrived anyway.

**What remains.** A packet that returns three times can lose its entry, if it waits beyond the timeout, then between the first two returns, and again before the third. A single wait is covered wherever it is:
the first two versions of the test had one, and lost nothing. With `kReturnPassageCount` at 4 the test passes, but that only moves the bound. Without a bound, two neighbors wait for each other's watermark and nothing expires,
and two routers can return a packet 255 times. The constant stays, since each further passage adds a watermark to each report and a round to each expiry.

**Cost.** More watermark queries while entries await expiry. A cut-off shard keeps overdue entries in the neighbors too.

**Test.** Both tests of `WaitingFlowTest` fail without the fix. `ReturningFlowTest.KnownBugAFlowExpiresInTheWaitsAroundThreeReturns` shows the remainder.
