# SEC-19: an election hid a pending change of trust

**Found by** an intermittent failure of the test of SEC-9.

**Symptom.** `status` had no problem while one member had not yet loaded a new authority.

**Cause.** Another member's restart left the answering one without a leader for 24 ms, and that status had an empty list of problems.

**Fix.** The problems stay until the next complete report.

**Cost.** Without a quorum, `status` may list a problem that has ended.

**Test.** `test_a_pending_change_of_trust_stays_listed_without_a_leader` in tests/store/test_certificate_changes.py.
