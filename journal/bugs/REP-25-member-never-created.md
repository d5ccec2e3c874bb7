# REP-25: a new vswitch never started if one switch had just lost its controllers (fixed)

**Found by** a model tester of the clients' record.

**How it showed.** With `backups: 1`, an update added a vswitch on a switch that had lost its controllers a second earlier. The slice delivered nothing for the 42 s of the cut, and lost about 28,000 packets.

**Cause.** That switch never got the placement, but its paths worked. Only a broken path counted as the loss of a member.

**Fix.** Until a new vswitch has committed, a member that no controller reaches counts as lost.

**Cost.** The slice still waits for the silence timeout of 3.5 s.

**Test.** `Survivor.NewVSwitchReplacesAMemberThatNeverGotItsPlacement` fails without the fix.
