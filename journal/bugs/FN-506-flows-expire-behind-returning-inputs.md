# FN-506: flows expire while packets wait between shards, or at a neighbor that returns them (also FN-600)

**Found by** a model tester of suspected losses (FN-506) and one of the core (FN-600).

**How it showed.** A firewall dropped all 94 replies that waited between two shards of a NAT, and 417 to 566 of 800 packets that a router or NAT sent back to it.

**Cause.** The watermark of an output ignored the siblings and the input of the same port, so that two vswitches would not wait for each other.

**Fix.** Both are *returning* inputs, and count as a passage, as in a ring: the partial watermark k of an output includes their k - 1, and the complete one their 1. It starts at feature level 4,
because a sibling of 0.3.0 reports no partial watermarks and would close a cycle.

**What failed.** The first tests dropped only datagrams of a whole packet's size between two switches, and the packets arrived anyway.

**What remains (inferred).** A packet that returns three times before it reaches the entry is not covered.

**Cost.** More watermark queries while entries await expiry. A cut-off shard keeps overdue entries in the neighbors too.

**Test.** Both tests of `WaitingFlowTest` fail without the fix.
