# FN-500: a subscriber is paired with another shard's address

**Found by** a model tester of shards.

**How it showed.** After the split of a renumbered NAT, half of the subscribers got no reply to new flows. With 128 ports, 9 of 200 replies reached another subscriber.

**Cause.** A transfer moves a subscriber to the bucket of its sessions' address. Its entry still named the address of an ended mapping, which another shard now owned.

**Fix.** In a shard, a pairing applies only if the shard owns the bucket of the address.

**Cost.** One bucket lookup for each new mapping.

**Test.** `RenumberedNatTest.ASubscriberGetsAnAddressOfItsShardAfterASplit` fails without the fix.
