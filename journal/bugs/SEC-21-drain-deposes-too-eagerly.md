# SEC-21: a drain deposed a primary although it could not succeed

**Found by** a model tester of the recovery changes. The fix of SEC-10 had caused it.

**How it showed.** Without a spare machine, the drain of a disconnected primary reported "safe to stop" with one of two backups. If the backups could not reach each other, it stopped a running slice.
With `site_diversity`, it left the primary outside its site.

**Cause.** The recovery ignored the drain's blockers, and checked the survivor's paths only to its senders.

**Fix.** It starts only if the drain's plan has no blocker and the survivor reaches every connected member. If the survivor is remote, the drain queues a move back to the site.

**Cost.** One plan per deposed vswitch.

**Test.** `Survivor.DrainKeepsADisconnectedPrimaryWithoutASpareOrAPathBetweenTheBackups` and `DrainOfADisconnectedPrimaryKeepsItsSite` fail without the fix.
