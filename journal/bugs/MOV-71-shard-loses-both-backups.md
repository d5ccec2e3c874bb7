# MOV-71: a shard that loses both backups waits for one of them (open)

**How it shows.** In the simulator, both backups of a shard are cut off for 5 s, and its packets wait that long. If both crash and restart instead, the controller raises `StateLost`, although
the primary has every commit. A vswitch without shards resumes after one copy.

**Cause.** The backups may have elected one of themselves. The controller excludes that by asking every neighbor which views it has accepted, and knows the neighbors from the survivor's committed configuration.
The members of a group of shards or lanes are not part of that configuration, so `knows_all_witnesses()` refuses the proof for a shard and for a vswitch next to a group.

**Possible fix, not built.** The survivor reports the committed version of each group, as it does for a movable attachment's gateways (REP-1), and every sibling, shard and lane becomes a witness.
An unfinished transfer needs a rule of its own, and the model must cover it first: a wrong proof gives two writers, whereas the refusal costs only time.

**Test.** `Shards.KnownBugAShardThatLosesBothBackupsWaitsForOneOfThem`
