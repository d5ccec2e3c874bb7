# MOV-41: a link's closure also applied to its new gateway (fixed)

**Found by** a model tester of the fix of MOV-33, which had caused it. It was never released.

**How it showed.** For 5 s after a change of an attachment's gateway, its input was logged literally. At 58 Mbit/s with a link of 20 Mbit/s to the backups, about 14,800 of 40,000 packets were dropped.

**Cause.** A closure named only the link, whose ID such a change keeps.

**Fix.** It also names the first generation to which it does not apply. That costs nothing.

**Test.** `LinkClosure.DoesNotApplyToTheNewGateway` fails without the fix.
