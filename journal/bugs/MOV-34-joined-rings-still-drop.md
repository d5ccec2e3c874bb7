# MOV-34: joined rings drop packets in the other order of their vswitches (open)

**Found by** a model engineer who repeated MOV-27's script on an idle host, at efbd308.

**How it showed.** Two rings have backups 100 ms away and carry 75% of their rate. With r1 and r4 listed first, four runs lost 1,672, 690, 508 and 493 of about 351,000 packets without a fault.
a5a48f8 lost none in three runs, so this is a regression. 7ed4113 lost 182,324 in one.

**Cause.** Unknown. MOV-27's marks and the changes to congestion control both lie between those commits. MOV-27's fix stays, because its own case lost over 70,000.

No fix has been tried, and no test shows it.
