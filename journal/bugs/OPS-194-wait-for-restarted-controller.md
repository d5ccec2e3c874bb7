# OPS-194: `wait controllers --all` passed before a restarted controller voted

**Symptom.** A script that restarted the controllers in turn, with this wait between them, lost the store's majority.

**Cause.** A controller is `reachable` while its lease exists, and the former process's lease lasts 2 s more.

**Fix.** The wait asks each endpoint directly, as `rollout` does; only a voter answers with a quorum. A controller that no endpoint reaches must stay
`reachable` for 4 s under one store leader, which outlasts a former lease. Refusing that case would break scripts with one endpoint.

**Cost.** Those scripts wait 4 s, and rely on etcd revoking an expired lease within 2 s.

**Test.** `test_the_wait_for_all_controllers_ignores_the_lease_of_a_stopped_one` in tests/store/test_rollout.py fails without the fix.
