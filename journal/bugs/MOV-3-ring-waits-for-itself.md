# MOV-3: a ring of routers with remote backups dropped packets without a fault

**Found by** a model tester of replication.

**Symptom.** Three routers with backups 60 ms away dropped 14 to 38% of their packets at 75% of the contracted rate.

**Cause.** An output that is logged as an edit pins its input until the next hop frees it, and links are freed in order. With traffic around a ring, each link's first packet then waits for the next link.
The cycle was broken only after a whole queue's limit, by literals that were too slow. The tester suspected the merging of pins. By reasoning, unmerged pins form the cycle too.

**Fix.** A router with three or more ports logs literally what it passes from one vswitch to another. Every ring that reaches an attachment has such a hop, so no cycle forms.

Two alternatives were considered and not built. Breaking the cycle earlier remains a race between the literals and the traffic. Marking the links of rings in the configuration would spare
routers outside rings, but changes every stored configuration.

**Cost.** Such a router sends its transit packets to each backup, also outside a ring. [Earlier measurements](../output-encodings.md) put literals at 1.1 to 2.1 times the CPU of edits; this case was not measured.

**Tests.** `Router.RingWithDistantBackupsDropsNothing` loses 756 of one flow's 4,002 packets without the fix.
A test of a routing loop had expected skipped packets after a double fault. None is lost now, which `Retention.RoutersOfALoopDoNotWaitForEachOtherAfterADoubleFault` requires.
The limit on chains of waiting routers remains for the logs of the former release, and no test reaches it any more.

This fix caused MOV-20, whose fix replaces it.
