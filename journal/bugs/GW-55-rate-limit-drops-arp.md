# GW-55: the rate limit drops ARP replies (fixed)

**Found by** a model tester of connectors.

**How it showed.** A host sent at 20 times `packets_per_s`. A conforming flow towards it lost up to 10,812 of 26,200 packets as `neighbor_unresolved`.

**Cause.** The rate limit precedes the routed interface, and three lost replies erase a neighbor.

**Fix.** ARP and neighbor discovery have the priority of [FN-45](FN-45-overload-drops-check-replies.md)'s replies, on bridged attachments too.

**Cost.** That of FN-45.

**Test.** `NeighborMessageRateTest.OtherTrafficDisplacesNone` failed without the fix.
