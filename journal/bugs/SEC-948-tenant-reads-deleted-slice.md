# SEC-948: a tenant read the moves and events of a deleted slice with its name

**Found by** a model tester of the operator's tools. After `delete`, `release` and a new `apply`, the new tenant's `get moves` and `events` showed the former tenant's vswitch names and packet counts.

**Cause.** Both filters compared only the slice's name.

**Fix.** An event remembers the ID of its slice, and a slice records when it was created. A tenant sees the events of the present ID, and the moves since that time. Operators see all.
Comparing the IDs of the move and the slice was the first idea, but each controller allocates from its own block, so IDs are not in order.

**SEC-1066.** A model tester of this fix restored a backup from before the deletion. The stored record was then the deleted slice's, and the adopted one had no time.
A tenant now sees no move while the switches run a later slice of that name, and an adoption counts as the creation. `TenantMovesTest` shows both.

**Limits.** A slice that an earlier release created has no time, and its tenant keeps seeing the earlier moves until they expire. While no slice has the name, its certificate reads the deleted slice's history, as that slice's tenant may.

**Cost.** One field in a slice's record, which earlier releases ignore.

**Test.** `test_a_tenant_reads_nothing_of_a_deleted_slice_with_its_name`.
