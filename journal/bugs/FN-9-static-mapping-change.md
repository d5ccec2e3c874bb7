# FN-9: a change of static mappings only hides sessions

**Found by** a model tester of tenant functions.

**How it showed.** Ended sessions kept their quota, had no `released` record, and could forward again.

**Cause.** Only a lookup erased an obsolete session.

**Fix.** A sweep of 256 sessions per 250 us follows each configuration.

**Cost.** The sweep also runs once on each new primary, and takes at least a second per million sessions.

**Test.** `LiveUpdateTest.ARemovedStaticMappingReturnsItsQuota` and `AStaticMappingReleasesTheDynamicMappingOfItsPort`.
