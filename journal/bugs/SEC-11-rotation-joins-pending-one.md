# SEC-11: `rotate-key` left a key that a drained switch knew

**Found by.** A model tester of links and keys.

**Symptom.** The command succeeded with the key of an earlier rotation, which the drained switch had confirmed.

**Cause.** A request during a rotation did nothing.

**Fix.** It queues another rotation, which starts in the transaction that ends the first.

**Cost.** A client that repeats its request causes one more rotation.

**Test.** `KeyRotationTest.RequestDuringARotationEndsWithAKeyCreatedAfterIt`.
