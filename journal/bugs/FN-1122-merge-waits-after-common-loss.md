# FN-1122: after one outage of all shards, a NAT's merge waits for the whole recovery period (open)

**Found by** a model tester of FN-1081's fix. After all hosts were killed and restarted, `zinnia merge` was refused for 7,560 s, because the shards' recorded losses were 8 to 82 ms apart.

**Inferred cause.** `check_transfer_after_loss` compares those times exactly.

**Why it stays.** It costs only a merge, and the former rule misdelivered replies. A tolerance needs a bound on how long before its record a loss has happened.

**Expected failure.** `NatStateLossTest.KnownBugAMergeWaitsAfterOneOutageOfAllShards`.
