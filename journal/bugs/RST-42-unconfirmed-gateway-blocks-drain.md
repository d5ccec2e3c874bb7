# RST-42: an unconfirmed gateway blocked the drain of other switches

**Found by.** A model tester of the fixes to the store. A regression of RST-29's fix.

**Symptom.** After a restore, a drain waited on "relays for acme/fw until every sender uses the new primary".

**Cause.** The former primary waited for a gateway that gets no update of the attachment until an `apply`.

**Fix.** A connected, unconfirmed gateway that does not hold the attachment is no sender.

**Cost.** None.

**Test.** `OutdatedStoreTest.FormerPrimaryDoesNotRelayForAnUnconfirmedGateway`.
