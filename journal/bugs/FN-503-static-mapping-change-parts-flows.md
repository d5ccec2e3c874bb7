# FN-503: a new inside host parts a static mapping's flows from their entries

**Found by** a model tester of shards.

**How it showed.** After an update of the inside hosts, 11 of 16 flows lost their firewall entry, and a merged meter had 66 of 176 packets.

**Cause.** The entries of the functions after a NAT are in the shard of the static mapping's inside host, and no update moves them.

**Fix.** `apply` refuses an update that gives a static mapping a host of another bucket while a firewall or meter follows the NAT and the vswitch has several shards. With one shard the update keeps every entry.

**What remains.** An update that adds or removes a static mapping changes the shard of its outside endpoint too. The NAT ends those sessions, as documented, but a later meter can list such a flow twice until it expires, with the right sum.
`SplitMeter.KnownBugListsAFlowTwiceAfterAStaticMappingIsAdded` shows it. Refusing those updates would refuse every new port forwarding, and hiding the former entry would lose its count. No transfer of single entries was built.

**Cost.** That update needs a merge first.

**Test.** `ShardsTest.AStaticMappingKeepsItsBucketWhileAMeterFollowsItsNat` fails without the fix. It replaces the tester's script, whose update is now refused.
