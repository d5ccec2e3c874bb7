# RST-45: a store that opened again lowered its generation

**State.** Fixed.

**Found by.** A model, from the source, while it fixed RST-21.

**Cause.** Two voters delete the generation key while one of them loads a changed `ca.crl`. The supervisor then wrote the generation
with which the cluster was created, although the controllers may have raised it since (RST-15, RST-22).

**Fix.** It writes the generation in the rebuild history if that is higher.

**Test.** `test_store_opens_again_with_its_raised_generation`, which deletes the key itself.
