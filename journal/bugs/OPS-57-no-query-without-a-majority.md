# OPS-57: a vswitch without a majority answers no query (fixed)

**Found by** a model tester of the fix of OPS-38, which caused it.

**How it showed.** With both backups dead and no spare, `mappings` and `flows` exited with 5, and `stale=true` gave 503.
Release 0.2.0 printed the log, of which this is the only copy.

**Cause.** Every query waited for a barrier, even one that allowed a stale answer.

**Fix.** `stale=true` skips the barrier, as in 0.2.0, and both commands have `--stale`. A mapping log still shows only
committed records. The default still fails: the primary cannot tell dead backups from a partition in which they have deposed it.

A first attempt let a survivor answer once the store names it. It failed its test: the controller names no survivor until
the primary has made a tentative copy, which needs a spare.

A stale mapping log still gave 503 if the primary had any uncommitted record, such as an earlier query's barrier, because the
controller waited for its commit. Without a barrier, the primary now ends the log before the time of its first uncommitted record.

**Cost.** The operator must ask for a stale answer. Each page takes a binary search in the log.

**Test.** `test_a_primary_without_backups_answers_stale_queries` and `test_a_stale_mapping_log_ends_with_the_committed_records` in
tests/monitoring/test_partial_answers.py.
