# ISO-504: after a restore, another slice got the VNI of a slice that was never released (fixed)

**Found by** a model tester of outside assumptions. About 600 frames leaked in 3 s, in each of three cases of a slice that was created after the backup.

**Cause.** Only the report of a connected gateway held such an address, and a missing report counted as a free address.

| Case | Fix |
|---|---|
| The gateway restarts after the restore | A controller stores each reported address that the store lacks as a reservation, before it registers another process. The adopting `apply` ends it. |
| The gateway is cut off | A new address is refused while a gateway in its scope has not reported since the restore. |
| The gateway restarted before the restore (same mistake, not in the report) | A new address is refused while a vswitch reports an attachment that neither the store nor a gateway has. |
| The slice was deleted, and never released | The gateway's process remembers the last attachment at each address that it has given up, and sends those with its `Hello`. |

A slice with an unknown address is exempt from the last refusal, or two such slices would block each other. An attachment that keeps its stored address is exempt from both, or no slice could leave a dead gateway.

**The first fix was incomplete.** A model tester of the fix found two more leaks and a regression, which are fixed too:

- An attachment whose address changed after the backup keeps its ID, so it counted as known although its gateway had restarted.
- Every unconfirmed attachment was exempt from both refusals, so an outdated slice could take any address.
- Only a VXLAN address within its site could leave a dead gateway. `apply` advised deleting that gateway, which is refused while it is in use.

**A slice that was created and deleted after the backup, whose gateway has restarted too.** Nothing knows its address, because gateways keep no state on disk. An acknowledgement
was first rejected, since the operator would confirm what no process can list. But the operator knows which tenants were deleted, as they know which files to apply again.
A gateway whose stored process is replaced, restarted in place or deleted without a report, or whose record the backup lacks, now gets a reservation for the name `_unknown`. It excludes every new
address in that gateway's scope until `zinnia release _unknown`. Reusing the reservations needed no new record, request or list.

Sending each gateway its reservations, so that they survive its restart, was not built: it still loses them in a restart while the store is down.

ISO-820, ISO-821, ISO-822 and ISO-824 have since narrowed the exemptions and widened `_unknown`.

**What remains** (inferred). A gateway that was added after the backup, and has stopped or restarted while the store was down, looks like a new one or is unknown. A gateway also remembers only 4,096 addresses.

**Cost.** After a restore, the first new address usually needs one `zinnia release _unknown` if any gateway has restarted since the backup. A restart in place writes the gateway's record. A restore can reserve an address again that was released before the backup, because the gateway does not learn of releases. A `Hello` grows by up to 4,096 statuses.

**Tests.** Six tests of `ForgottenClaimsTest` fail without the fix, for each kind of address. Another has the deletion, which needs the new field. Three more, whose names end in `NeedsARelease`, fail without `_unknown`.
