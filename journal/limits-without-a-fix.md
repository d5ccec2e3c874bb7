# Limits of replication and of custom functions that have no fix

## State after the loss of two machines

The brief releases a packet once its state change is on two machines. If both lose their memory before a third has the record, no copy of it exists, and the tenant has already seen its effect.
The same holds for a packet that only those two machines had. Waiting for a third copy or a disk would be another promise with another limit.

What can be required is that the loss is never silent. A vswitch continues only from a replica that is proved to hold every released record (rule F3 of the [model](../model/README.md)).
Every other path through `resolve_fence` ends in `restart_with_state_loss`, which raises `StateLost`.

## Abandoned replicas after a forced recovery

Take two replicas and a gateway that are cut off from everything else. In one history the operator does nothing, and the brief requires their traffic to continue for as long as the partition lasts.
In another the operator forces a recovery on the far side. The three receive the same messages in both histories, so they act alike. A lease would stop them in the second history only by stopping them in the first.
The operator's `--accept-state-loss` is therefore a statement that they are down. They stop when they learn of the new epoch.

## A custom function's endless loop or stray write

A custom function is native code that the operator compiles into the switch. No check decides whether arbitrary code ends, and within one address space nothing confines its writes.
Only a process or a sandbox per function would, which is another product than the brief's. Tenants cannot supply code, only the configurations of compiled functions.
The turns of the built-in functions are bounded; see [ISO-6 to ISO-8](bugs/).
