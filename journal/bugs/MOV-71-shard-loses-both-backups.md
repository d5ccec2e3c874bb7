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

**Tests.** `ShardWitness.*`, `LaneWitness.*`, `Shards.AShardThatLosesBothBackupsResumesAfterOneCopy` and `ShardsTest.NeighborsProve*`. The two changes of the lanes have no test of their own.

**A regression of the fix,** found by a model tester of it. A gateway whose lane had long been evicted was awaited as a witness without a limit, so the
restart of both backups stopped the slice until that gateway returned. Such a gateway now refutes the proof, and the recovery reports a loss of state as
before. `LaneWitness.AnEvictedLaneDoesNotBlockTheRecovery` failed before that.

## During a split or merge (fixed)

**Cause.** A step of the map after the survivor's last commit refused the proof. Such a step could rest on the report of a later view that the store never recorded, or remove the only witness of that view.

**Fix.** A transfer advances only by the reports of views that the store has recorded, and a merge removes its source only when every view that the source has accepted is recorded.
The store already refutes a survivor below its own view, so from feature level 4 on the last recorded primary may lag behind a map. The argument is by reading; no model covers it.

**Cost.** After a failover, a transfer waits for one more transaction.

**Tests.** `TransferWitness.ThePrimaryContinuesAfterBothBackupsRestartInAnyPhase` raised `StateLost` at 14 of its 30 moments before, for the source, the target and a neighbor.
`TransferWitness.APrimaryThatTheBackupsHaveReplacedIsNotTakenAsComplete` checks the other direction. No test isolates the wait for a recorded view.

## A lane that was added, or began to drain (fixed)

**Cause.** Any change of the list of lanes refused the proof, because the store did not record whether a lane had come and gone meanwhile.

**Fix.** It records the version of the last removal. If the survivor has committed that version and the store has lost no write since, every lane that a later view can have served is still a witness.

**Cost.** One field in each attachment's record.

**Tests.** `LaneWitness.ThePrimaryContinuesAlthoughALaneWasAddedAfterItsLastCommit` and `...AlthoughADrainBeganAfterItsLastCommit` raised `StateLost` and lost packets without the fix, for both kinds of lanes.
`APrimaryThatHasMissedTheRemovalOfALaneIsNotTakenAsComplete` checks the other direction. It was not run on real processes.

## What remains, and why

| Case | Reason |
|---|---|
| A lane's gateway is down, or has restarted since the last commit. | Without controllers, the backups may elect a primary and serve only that gateway, as P3 requires. If all three then lose their memory, the remaining processes are in the same state as without that election. The recovery keeps the primary's tables, but must report a possible loss. |
| A sibling is unavailable. The recovery waits for it, where release 0.3.0 raised `StateLost` once the backups had restarted. | A later view may have sent packets only to that sibling, and the sibling's link offsets would then be ahead of the survivor's. Any other neighbor is awaited likewise, and `zinnia recover` ends the wait. |
| A lane has been removed since the last commit. | A later view may have served only that lane, and its gateway no longer reports the views that it has accepted. |

Considered and not built: a new primary admits no lane and uses no sibling link until the store or an already admitted lane has its view. Lanes without a session and siblings would then need no answer.
But a primary that reaches none of the admitted lanes would wait for a controller, which breaks P3.
