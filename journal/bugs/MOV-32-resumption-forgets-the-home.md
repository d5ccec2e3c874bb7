# MOV-32: a resumed set forgot its home

**Found by** a model tester of the recovery changes. The fix of MOV-11 had caused it.

**How it showed.** With `backups: 1`, a primary that paused for 1 s never got its role back, even from a remote site. With switches upgraded before the controllers, a new controller also installed an obsolete resumption set.

**Cause.** Only the handoff to a pending set recorded the home. A controller of 0.2.0 keeps the unknown field in later placements.

**Fix.** Both handoffs record the home. A resumption set counts only while no later set or survivor exists.

**Cost.** None. Controllers of 0.2.0 still cannot record a resumption, so the documented order of the upgrade, controllers first, matters.

**Test.** `Survivor.ResumedSetReturnsItsPrimaryHome` fails without the fix. The check of the epoch has only the tester's script.
