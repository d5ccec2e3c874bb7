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

**A gateway that the backup lacks, and that has stopped or restarted,** looks like a new one or is unknown. A test with fake switches showed that the next tenant got its address without a refusal.
So no set of reports proves that every address is known, and the conditions are gone: every possible loss of writes reserves `_unknown`. The meta record has the generation of the last release,
so the reservation needs no write, and a late gateway cannot bring it back. That also covers a gateway that has forgotten its 4,097th address, and the remainders of ISO-820 and ISO-824.

Telling every process of each new gateway was rejected, unbuilt. It fails if the surviving processes were disconnected at that time.

**Cost.** After each restore or lossy rebuild, the first new address needs one `zinnia release _unknown`. So does a cluster that an earlier release has restored. A restart in place writes the gateway's record.
A restore can reserve an address again that was released before the backup, because the gateway does not learn of releases. A `Hello` grows by up to 4,096 statuses.

**Tests.** Six tests of `ForgottenClaimsTest` fail without the fix, for each kind of address. Another has the deletion, which needs the new field. Three more, whose names end in `NeedsARelease`, fail without `_unknown`.
`UnknownAddressesTest` fails with the conditional reservation. The tests that give a slice a new address after a restore now release `_unknown` first, and keep their assertions.
