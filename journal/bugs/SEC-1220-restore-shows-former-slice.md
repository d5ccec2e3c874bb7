# SEC-1220: after a restore, a name's new tenant read the former tenant's slice (fixed)

**Found by** a model tester of SEC-1066's fix. With a backup from before the deletion, the new tenant read the whole former specification. With one from between the two slices, it read the former moves.

**Cause.** Only the list of moves asked whether the switches run a later slice, and only if the store had a slice of that name.

**Fix.** Every route refuses a tenant while the switches run another slice of its name, or while the stored one needs an operator's grant and no gateway reports it.
The check runs before and after the handler, because the store can change in between. Without a stored slice, a tenant sees no move from before the last loss of writes.

**Cost.** After a rebuild or restore, a tenant gets status 503 until a gateway confirms its slice, or an operator applies it. A tenant's request takes two more turns of the controller's loop.

**Limit,** by reading. If no process knows the later slice, and an operator applies the new tenant's file to the former record, that is an update, and the tenant sees the record's moves.

**Tests.** Three tests of `ReusedNameTest` fail without the fix. `store.test_tenant_restore` covers the routes. The tester's script holds in both cases.
