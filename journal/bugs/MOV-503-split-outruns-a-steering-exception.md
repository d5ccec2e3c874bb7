# MOV-503: a split cuts over before a third shard has its configuration

**Found by** a model tester of shards. A split that added steering exceptions cut over while a third shard still relayed by the former steering. About 500 packets were dropped as `wrong_shard`.

**Cause.** A primary logged a shard map at once, but its configuration up to 0.5 s later. It thus reported a map whose exceptions it did not apply yet, and the controller took that report as permission.

**Fix.** A primary adopts a map only together with a configuration of equal steering, so the map that the controller awaits from every shard proves the steering too. [MOV-500](MOV-500-shard-map-precedes-its-configuration.md) has the same cause, and describes the rule.

**Cost.** A split directly after an update of the steering starts up to 0.5 s later.

**Tests.** `ShardMapTest.*` in tests/node.
