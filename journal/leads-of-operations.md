# Leads of operations and restores

Model testers noted these. A verdict without a bug's ID comes from the source.

| Lead | Verdict |
|---|---|
| A rebalance exits with 0 although its returns aborted. | OPS-53 |
| `create_empty_set` does not take a switch off standby. | OPS-54 |
| `get switches` keeps the former version after a restart in place. | OPS-55 |
| A consolidation keeps no reserve if all replicas are on cordoned switches. | OPS-56 |
| `recover` starts the predecessor of a slice that was recreated after the backup. | RST-35 |
| After a restore, `delete switch` is refused because of an outdated placement. | RST-36 |
| `drain` exits with 0 beside "do not stop". | Already fixed: the command checks the present blockers (`is_unsafe_after_drain`). |
| `delete switch` does not conflict with an `apply` that places a replica there. | It does: the deletion edits the fleet's record, which `claim_switches` requires to be unchanged. |
| A drain that cannot place its replicas still moves attachments. | It breaks no promise, which covers only replicas. The gateways stay cordoned, and their moves are lossless. |
| A rollback does not restore a backup that has just restarted. | It breaks no promise: docs/controller.md excepts the backups that have failed. |
| A cancelled whole-slice move clears `home_switches`. | OPS-67 |
| With one controller cut off, a stall raises `LinkStalled` four times. | OPS-68 |
| A deleted switch stays in a slice's `unreachable_switches`. | OPS-48 |
| Two slices that swapped addresses after the backup block each other's `apply`. | Not while their gateway runs. If it has restarted, the error names the other slice, and the swap needs a temporary address again, as any swap does. `SlicesThatSwappedSocketsAfterTheBackupAreApplied` runs both cases. |
| The dashboard misplaces a gap in the events after a reload. | OPS-66 |
| With 97% random loss from a gateway, no Prometheus alert fires. | It breaks no promise, and 7ed4113 has it too. The link still progresses (177 of 1,700 packets in 85 s), and no documented alert covers a slow link. Stalls of 2 s are reported as docs/architecture.md says: that run had 7 `LinkStalled` events, and 9 of 85 samples were `unavailable`. |
