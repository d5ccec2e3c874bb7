# MOV-500, MOV-402, MOV-503: a shard uses a map with another configuration

**Found by** a model tester of shards (MOV-500, MOV-503), and by simulator seed 638, which a model tester of suspected losses repeated on real processes (MOV-402).

| Bug | How it showed |
|---|---|
| MOV-500 | One update removed `sharding`, and the next added it with a smaller NAT pool, while a backup's control connections stalled. The primary's switch aborted in `LinkSet`, and then its successor's. |
| MOV-402 | After the same two updates and a failover, a split never ended: one end of the link between the shards had started again at offset zero. |
| MOV-503 | A split that added steering exceptions cut over while a third shard still relayed by the former steering. About 500 packets were dropped as `wrong_shard`. |

**Cause.** A primary logged a shard map at once, but a configuration only after its followers had compiled it, up to 0.5 s later. The steering is in both.
So the configuration's buckets could meet a map that lacks them, a shard could report a map whose exceptions it did not apply, and the superseded configuration
without `sharding` could follow a map with siblings and remove their links.

**Fix.** `is_map_compatible()` is the one rule: the steering is equal, and the configuration is at least `EndpointGroup.min_config_version`, the one that introduced that steering.
A primary adopts its own map only in a checkpoint whose configuration satisfies it, and skips a configuration whose map has already been replaced.
The controller awaits every shard's map before a copy, and thereby now every shard's steering. Equal steering alone would not fix MOV-402, because the same pool gives the same steering.

**Cost.** A split directly after such an update starts up to 0.5 s later. Release 0.3.0 ignores the new field; under its controller only the steering is compared.

**Tests.** `ShardMapTest.*` in tests/node, and `ReshardingTest.AMapNamesTheConfigurationThatIntroducedItsSteering`.
Seeds 912 and 1256, which were also filed as MOV-402, have other causes and were not examined.
