# MOV-8: after a router with a long queue had moved, its next primary dropped all followers

**Found by** a model tester of replication.

**Symptom.** With 160 MB queued, a failover after a move passed no packet until the controllers recovered the set, and a second move aborted.

**Cause.** A new term logged its whole queue again, and pinned the log until that was done. The next primary took its followers to be at the log's beginning, over 128 MiB behind.

**Fix.** A blocked port's packets are literal already, so every member has them. A new term now pins and logs only the part of a queue that the log may hold as recipes.

**Cost.** None known.

**Test.** `RepairProgress.RouterWithALongQueueFailsOverAfterAMove` delivers 0 of 100 packets without the fix.
