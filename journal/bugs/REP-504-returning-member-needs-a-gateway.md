# REP-504: a set of two stayed stopped if its returning member could not reach one gateway (fixed)

**Found by** a model tester of suspected losses.

**How it showed.** With `backups: 1`, the primary was cut off, the backup became the survivor, and the controllers lost their quorum. The former primary returned, except for its path to one gateway. No packet passed for the observed 30 s.

**Cause.** The handoff to the resumption set treated the returning member as a new one, which must prove a path to every neighbor.

**Fix.** That handoff requires only the path between the two members. The survivor stays the primary, and a backup sends nothing to the neighbors.

**Cost.** Until that path heals, the backup is a poor successor, like any backup that loses a path later.

**Test.** `Survivor.SetOfTwoResumesWithoutControllersIfTheReturningMemberLacksAGateway` delivers no packet without the fix.
