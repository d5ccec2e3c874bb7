# SEC-27: `pki trust` was quadratic

**State.** Fixed.

**Found by.** A model tester of the fixes to the store. SEC-20's first fix caused it.

**Symptom.** With 2,000 issued certificates, each of 20 TLS directories took 387 ms of CPU time instead of 3.4 ms.

**Cause.** `write_trust` parsed every issued certificate for each directory, also in `pki issue`.

**Fix.** `pki trust` does that once, and only if there is a revocation. All 20 directories together now take 318 ms.

**Test.** `test_tls_directories_are_written_without_reading_the_issued_certificates`.
