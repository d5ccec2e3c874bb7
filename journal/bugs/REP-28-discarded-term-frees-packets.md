# REP-28: a discarded term freed packets through a deposed neighbor

**Found by** `zinnia-simulator --routers --site-diversity --seed 3639`, on a development build of 219e8b96.

**Symptom.** Three packets were lost after a site's partition, without a crash of a switch.

**Cause.** The cut-off site had a gateway, the deposed primary of vswitch A, and both backups of its neighbor B, which elected a primary. That primary committed the outputs that A had released before the cut, logged
their results literally, and freed them. A's deposed primary then let the gateway free their input. It had accepted B's new term, but could not commit that fact.

A's successor in the other site therefore testified that B had no later term, and the controllers [recovered](../witnesses-of-a-later-term.md) B from its former primary. The packets were then only in the discarded term.
A router's literals make this likely, but any vswitch logs small batches literally.

**Fix.** A vswitch acts on the freed offset of a neighbor's view only once its own log has committed the acceptance of that view. It needs no new format, and applies at both feature levels.

**Cost.** After a neighbor's move or failover, the first packets are freed one commit later. No packet waits for that.

**Test.** `DiscardedTerm.FreesNoPacketThroughADeposedNeighbor` loses all six packets without the fix.
