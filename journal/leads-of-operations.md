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

## Unsettled

| Lead | Known so far |
|---|---|
| A rollback does not restore a backup that has just restarted. | `list_usable_backups` omits recently failed switches on purpose. Not run. |
| A cancelled whole-slice move clears `home_switches`. | Likely: a committed move clears them, and its rollback does not restore them. A displaced vswitch would not return by itself. |
| With one controller cut off, a stall raises `LinkStalled` four times. | Likely: for 3.5 s that controller takes its last report for current, and clears what the others record. |
| A deleted switch stays in a slice's `unreachable_switches`. | It does until the controller restarts, because its last report is still counted in the drops. |
| Two slices that swapped addresses after the backup block each other's `apply`. | Not examined. |
