# MOV-961: new shard limits waited for the backoff of earlier failures

**Found by** a model, in seeds 40 and 52 of `--transfers --routers`. After `sharding` was removed, the slice stayed `starting` for over 25 s without a fault, so `apply --wait` would have waited too.

**Cause.** Since OPS-501's fix, every update keeps the count of failed splits and merges, and the next automatic one waits for up to 256 s.

**Fix.** An update that changes `min_shards` or `max_shards` resets the count. Other updates keep it.

**Cost.** None.

**Test.** The end of `ConcurrentReshardingTest.AnUpdateKeepsTheBackoffOfAutomaticSplits`.
