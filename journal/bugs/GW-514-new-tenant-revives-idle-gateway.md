# GW-514: a new tenant makes an idle gateway announce

**Found by** a model tester of gateway groups.

**Symptom.** A gateway that lacked one tenant's lane announced for 1.3 s when another tenant was added. Half of the first tenant's flows lost everything meanwhile.

**Cause.** A lane that hears no announcing peer makes its gateway return. A new attachment's first lane hears none, and one vote sufficed.

**Fix.** A gateway returns only if none of its lanes hears an announcement. A lane draws no conclusion from silence until its channels have been open for the presence timeout of 0.8 s, which covers a gateway whose only lane starts again.

**Cost.** A return is up to 0.8 s later if it follows the start of a session.

**Test.** `test_a_new_tenant_does_not_make_an_idle_gateway_announce` in `namespaces.anycast_path`.
