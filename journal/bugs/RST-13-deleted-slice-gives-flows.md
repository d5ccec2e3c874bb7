# RST-13: a new slice inherited a deleted one's flows

**Found by.** A model tester who followed up the other testers' leads.

**Symptom.** The switches missed a `delete`, and all controllers restarted. A new slice of that name listed the former
1,000 flows, and passed their packets despite a `drop` rule.

**Cause.** After a rebuild, an endpoint without a record was taken as lost by a restore, and so as adoptable.

**Fix.** A deletion writes the endpoints' IDs to `deletions/SLICE_ID`. They are never adopted, and are deleted on any
switch that reports them. The record goes once every registered switch is connected and holds none.

**Cost.** One more write for each deletion, and one to erase it.

**Test.** `OutdatedStoreTest.DeletionStandsAfterARebuildAndItsRecordIsTrimmed`.

**Rejected.** Deleting whatever the store lacks after a lossless rebuild. If every disk is old, a rebuild looks
lossless, and that rule would delete live slices.
