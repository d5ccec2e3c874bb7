# OPS-192: a long or non-ASCII machine name failed a rollout halfway

**Symptom.** `idempotency_key must be at most 128 printable ASCII characters`, also when resumed.

**Cause.** The rollout's records are idempotency keys, and held the name verbatim.

**Fix.** A name that does not fit is written as a 128-bit digest, which the reader resolves with its inventory. Escaping would not have helped long names.

**Cost.** `zinnia get operations` shows the digest, and so does a rollout whose inventory lacks the machine.

**Test.** `test_a_rollout_resumes_machines_with_long_and_non_ascii_names` in tests/store/test_rollout.py fails without the fix.
