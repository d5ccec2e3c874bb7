# RST-823: a gateway that had restarted in place counted as having outlived a rebuild (fixed)

**Found by** a model tester of the fixes of reservations and restores. After a rollback of the controller's disk, both sockets of a deleted slice opened without an `apply`.

**Cause.** A restart in place keeps the incarnation, but not the last revision, which is the evidence of lost writes.

**Fix.** A process counts only with its stored execution ID. The write that records a new ID also gives it a registration version of the current generation, so it does not count afterwards either.
Passing the revision through the restart was not built.

Two kinds of gateway still counted, as tests with fake switches showed. Release 0.3.0 has no execution ID, and a gateway that is unconfirmed after an earlier restore keeps its version.
A gateway now counts only if it has an execution ID and was confirmed before the rebuild.

**Cost.** If no other process has outlived the rebuild, the slices that this gateway does not report need an `apply`.

**Tests.** The three tests of `OutdatedStoreTest` and `Level3OutdatedStoreTest` whose names end in `DoesNotVerifyARebuild`.
