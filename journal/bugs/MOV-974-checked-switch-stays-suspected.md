# MOV-974: a rollout put backups in another site although its own had room

**Found by** a model tester of operations, as a lead.

**Symptom.** In a fast rollout of four switches with sharded slices, a drain ignored the switch that had just returned, and chose remote backups. A later rollout then found no target for a remote replica, and stopped.

**Cause.** A member kept probing every address of a move's path check until 2 s after the last check. A drain moves neighboring shards together, so those addresses include the drained switch.
Once that is empty, it has no key to answer with. The members reported it as suspected, the next drain's checks prolonged that, and a plan skips a suspected switch.

**Wrong guesses.** The probes between sites, which end 2 s after the cluster's start, and the watch of a snapshot's source.

**Fix.** A member stops those probes when its log enters a later epoch than that of the checks.

**Not chosen.** Ignoring the suspicions of an empty switch in the controller. They also keep a learner that has just crashed out of other repairs.

**Cost.** None.

**Remaining.** Switches of release 0.3.0 still report such suspicions, as does a member for 2 s after an aborted move. A spread moves remote backups to a nearer site.

Ending the probes at an abort too was not built: they keep a learner whose crash caused the abort out of the next plan, and a late request would start them again.
`Node.KnownBugAMemberSuspectsTheLearnerOfAnAbortedMove` is the expected failure.

**Test.** `Node.NoMemberSuspectsAFormerNeighborThatItHasCheckedForAMove`.
