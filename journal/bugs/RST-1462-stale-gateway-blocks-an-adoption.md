# RST-1462: a gateway that had missed a deletion blocked the next slice's adoption

**Found by** a model tester of RST-1228's fix, which caused it. A gateway was cut off while a slice was deleted and created again, the new slice's gateway restarted, and a backup without either was restored. `apply` kept failing, and advised a `delete` that would have discarded the running flows.

**Cause.** RST-1228's fix ranks a slice that a gateway serves above one with only replicas.

**Fix.** A slice that only a gateway reports, beside another with replicas, proves no order: the replicas may be a former tenant's, as in RST-1228. So `apply` still refuses, but names the gateway, whose restart ends the refusal and keeps the flows. The tester proposed to prefer the replicas, which could give a tenant another's vswitch.

**Wrong first fix (RST-1480).** It ranked a slice with replicas and a gateway first. A model tester then had a deleted slice with both adopted, while its successor's switches were still disconnected.

**Cost.** The refusal also applies if the later slice has kept its gateway, where the order of the IDs used to decide. That restart is manual, so the tester's script, which expects the first `apply` to pass, still fails.

**Test.** `LeftoverGatewayTest.ApplyNamesAGatewayThatServesAnotherSliceOfTheName`; its case with a restart was seen to fail without the fix.
