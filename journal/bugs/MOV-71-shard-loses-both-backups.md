# MOV-71: a complete primary beside shards or lanes loses its state with both backups

**Found by** the simulator for shards. A model tester of suspected losses showed it on real processes, also beside lanes.

**How it showed.** Both backups restarted. Traffic stopped until they returned, `StateLost` was raised, and the packets of that time were dropped as `link_reset`. A vswitch without groups paused for 0.6 s.

**Cause.** The backups may have elected one of themselves. The controller excludes that by asking every neighbor which views it has accepted, and knew the neighbors from the survivor's committed configuration.
The members of a group are not part of it, so `knows_all_witnesses()` refused the proof for a shard and for a vswitch next to shards or lanes.

**Fix.** A replica without a majority, or a fenced one, reports the committed version of each group. A later view starts from those versions, so if they equal the store's, it can have served only the present members.
Every sibling, every shard of a neighbor and every lane is then a witness. A lane needed two changes, so it counts only from feature level 4:

- Its link forgot the accepted view with each session. It now keeps it.
- An assignment of a fenced primary could still end a session or grant a lease. A lane now takes assignments only from the primary that it knows, applies the fence to them, and records that view as accepted.

An unfinished transfer has no rule of its own. A later view's cut-over has an effect only through the link to the other end, which is a witness, or through the controller, which then changes the map's version.
That argument is by reading; the model of the protocol does not cover it.

**Cost.** None was measured in normal operation. The versions are omitted there, because each change of a status causes a report.

**Not covered.** If a group changes after the survivor's last commit, as with a step of a running transfer or a lane's restart, the proof is refused as before.

**Tests.** `ShardWitness.*`, `LaneWitness.*`, `Shards.AShardThatLosesBothBackupsResumesAfterOneCopy` and `ShardsTest.NeighborsProve*`. The two changes of the lanes have no test of their own.

**A regression of the fix,** found by a model tester of it. A gateway whose lane had long been evicted was awaited as a witness without a limit, so the
restart of both backups stopped the slice until that gateway returned. Such a gateway now refutes the proof, and the recovery reports a loss of state as
before. `LaneWitness.AnEvictedLaneDoesNotBlockTheRecovery` failed before that.
