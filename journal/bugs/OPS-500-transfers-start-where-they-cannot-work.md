# OPS-500, D2: transfers start where they cannot work

**Found by** a design review, and for OPS-500 on real processes by model testers of shards and of stress.

**How it showed.** A NAT got `sharding` with two pool addresses, and an update raised the pool and the limits. A split to four shards reported success and left two; with `min_shards: 4` it repeated for ever (OPS-500).
A slice with `remote_replica` accepted a split that evens out its buckets, and routed VXLAN lanes could be added during a split (D2).

**Cause.** Only `apply` checked either rule, and it compared `max_shards` with the new pool instead of the running steering.

**Fix.** `check_transfer_allowed()` has both rules, and every split or merge starts through it, whether a request, a limit, the load or a consolidation causes it. `apply` uses the same two parts,
and refuses both kinds of ban while a split or merge runs. Automatic splits stop at the number of buckets.

**Cost.** None. A stored slice whose limits already exceed its buckets can still be updated unless they rise; the split for its `min_shards` fails with the cause.

**Tests.** `TransferRefusalTest.LimitsAboveTheRunningBucketCountAreRefused` and `ASliceWithARemoteReplicaDoesNotEvenOutItsBuckets`. The routed lanes have no test of their own.
