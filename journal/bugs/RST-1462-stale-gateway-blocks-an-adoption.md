# RST-1462: a gateway that had missed a deletion blocked the next slice's adoption

**Found by** a model tester of RST-1228's fix, which caused it. A gateway was cut off while a slice was deleted and created again, the new slice's gateway restarted, and a backup without either was restored. `apply` kept failing, and advised a `delete` that would have discarded the running flows.

**Cause.** RST-1228's fix ranks a slice that a gateway serves above one with only replicas.

**Fix.** A slice with both ranks first. A gateway alone against replicas alone proves no order: the replicas may be a former tenant's, as in RST-1228. So `apply` still refuses, but names the gateway, whose restart ends the refusal and keeps the flows. The tester proposed to prefer the replicas, which could give a tenant another's vswitch.

**Cost.** That restart is manual, so the tester's script, which expects the first `apply` to pass, still fails.

**Test.** `OutdatedStoreTest.ApplyNamesAGatewayThatServesAnotherSliceOfTheName` failed without the fix.
