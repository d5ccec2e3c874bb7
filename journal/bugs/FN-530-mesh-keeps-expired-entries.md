# FN-530: an idle mesh of routers keeps expired entries for a minute

**Found by** a model tester of stress. Entries with a timeout of 2 s stayed for 3 s with 8 routers, 7 s with 12 and 60 s with 16.

**Cause (inferred).** In a mesh, the watermark needs up to 66 passages, and may gain only one with each check of the overdue entries. The interval of the checks was 1/16 of the wait.
The watermark's lag then grew faster than the wait, until the interval reached its maximum of 1 s.

**Fix.** The interval is 1/256 of the wait.

**Cost.** Behind a silent neighbor, the checks slow to one a second after 256 s instead of 16 s. Each link still gets at most ten queries a second.

**Test.** `ExpiryBoundTest.AnEntryExpiresSoonIfTheWatermarkLagsByOneCheckForEachPassageOfAMesh` fails without the fix.

## It is not fixed

With 20 routers on a heavily loaded machine, the entries stayed for 9, 7 and 30 s, and beyond 41 s in a fourth run. They match no packet, and `zinnia flows` omits them.
From the source: the complete watermark needs up to 64 passages in sequence, each link sends at most one query per interval, and a repeated query ends the reports of partial watermarks. The interval of the checks is therefore not the only delay.
A mesh that has no packet in flight could prove that in one round, with each link's counts of sent and read bytes. That was not built.

Pushing each level as soon as it arrives was reasoned and rejected. It would take 64 hops instead of 64 polls, but a round of 20 routers is 380 links times 64 reports, and a busy mesh would run rounds without a pause:
up to about 30 times the present messages, for entries that match no packet.
