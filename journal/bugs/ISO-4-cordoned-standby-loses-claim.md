# ISO-4: a drained standby's socket went to another tenant

**Found by** a model tester of gateways.

**Symptom.** While gw2 was drained, `apply` accepted a second slice with the first one's `listen` there. After the uncordon, 281 to
589 packets passed through the other tenant's slice.

**Cause.** Claims came from an attachment's present members, and a cordon removes a standby from them.

**Fix.** An attachment claims its address at every gateway that its specification permits.

**Cost.** A check reads all attachment records instead of one gateway's. It runs only for claims that are new.

**Test.** `ClaimsTest.ACordonedStandbyKeepsItsClaim`.
