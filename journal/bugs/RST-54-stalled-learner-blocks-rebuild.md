# RST-54: a stalled learner kept a healthy majority from opening the store

**Found by.** A model tester of the control plane.

**Symptom.** After a restart of all controllers, the learner of c2 was paused while its controller ran. c3 waited "for c2 to finish joining",
and c1 and c3 answered 503 for the 60 s of observation.

**Cause.** etcd allows one learner. `wait_until_promoted()` had no timeout, and no peer removes the learner of a joining member.

**Fix.** A supervisor stops its own learner if that has not written to its directory for 10 s and a reachable peer does not vote. It then leaves
the next 20 s to the others. Both durations double with each expiry, so a slow learner joins even if its progress causes no writes.
The stop has the effect of a crash of etcd, and deletes no former directory.

**Cost.** The tester's script recovers in 10.3 s. A learner that needs over 10 s to receive one entry starts again if another member also has to join.

**Tests.** `test_majority_opens_the_store_beside_a_stalled_learner` fails without the fix. `test_slow_learner_that_writes_is_not_stopped` and
`test_slow_learner_that_writes_nothing_joins_after_its_timeout` cover slow learners.
