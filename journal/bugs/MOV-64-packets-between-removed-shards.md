# MOV-64: an update lost the packets between the shards of a removed vswitch

**How it showed.** Eight updates renamed a sharded NAT under 2,500 packets/s to its static mappings, with 10 ms between switches. Each succeeded, 522 of 14,403 packets
were lost, and no counter rose. No release had it.

**Cause.** A drain covered only the links in the slice's file. A draining shard pauses its other links, so it left its siblings' packets unread, and was then deleted.
I had checked this for a vswitch that stays, where those packets continue after the update, and overlooked the one that goes.

**Fix** (later [limited to removed vswitches](MOV-64-regression-shards-that-stay.md)). When every shard of a vswitch drains a link, the controller also closes the links between them, and compares their offsets in the same way. A shard sends no reports on a
stopped link, because the decay of a shared rate would keep it from draining. Those links may outlast the update, so a shard ends their stops with its last other stop.

With `--allow-packet-loss`, a deleted vswitch counted none of its undelivered outputs, with or without shards. Its primary now counts them as `link_reset`.

**Cost.** Up to 240 further closures in such an update, and one more commit and hop in its pause.

**Tests.** `ShardReplacement.DeliversThePacketsBetweenTheShards` in the simulator, and `test_a_removal_without_a_drain_counts_the_undelivered_outputs`.
The eight updates now lose none of 15,469 packets.
