# OPS-529: `mappings --follow` silently missed records of a new shard

**Found by** a model tester of shards. About 700 of 2,000 records were neither printed nor reported.

**Cause.** A new shard's reader began at the oldest record, as a first read does.

**Fix.** It begins at record 1 if the shard appears after the first read.

**Second fix.** Records that a shard overwrote just before a merge removed it were not reported either. The follower now compares a shard's first merged record with the position of that shard's reader.
If another shard's merged records precede it, those may have filled the gap, and the note says "may have been". A shard that is created, overwrites records and is merged between two reads goes unnoticed if an earlier one had its index.

**Cost.** None.

**Test.** `CliTest.AFollowerReportsTheMissedRecordsOfANewShard` and `CliTest.AFollowerReportsTheRecordsThatAShardOverwroteBeforeAMerge`.
