# OPS-501: any update ended the backoff of automatic splits

**Found by** a model tester of leads. After two cancelled splits, an update of `limits.flows` started the next at once instead of after 16 s.

**Cause.** `compile_slice` built each vswitch's entry without the time and the count of its failed splits.

**Fix.** It copies both.

**Cost.** None.

**Test.** `ConcurrentReshardingTest.AnUpdateKeepsTheBackoffOfAutomaticSplits`.
