# OPS-529: `mappings --follow` silently missed records of a new shard

**Found by** a model tester of shards. About 700 of 2,000 records were neither printed nor reported.

**Cause.** A new shard's reader began at the oldest record, as a first read does.

**Fix.** It begins at record 1 if the shard appears after the first read.

**Cost.** None.

**Test.** `CliTest.AFollowerReportsTheMissedRecordsOfANewShard`.
