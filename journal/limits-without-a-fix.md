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

## Flow state in the upgrade from 0.1.0

This is from the source of 0.1.0 (c969974), which no later release can change. Its switch keeps state only in memory, and has no restart in place. The state leaves it in two ways.

- A flow scan returns pages for display while the primary keeps running. Nothing ties them to a log position, so they miss later changes.
- A move copies the tables and hands off at a log position, but only in version 1 of the protocols. `frame_dispatcher.cc` drops every other datagram.

So 0.1.0 hands its state only to a complete replica of version 1, under a controller of version 1. Its gateways and neighbors need version 1 links from that replica until they have moved too.
No later release is such a replica: 0.2.0 replaced the wire format, the log records and the seal votes.
A lossless upgrade is thus not impossible in principle, but needs a release with both data planes and a conversion between them. That was not built.
The loss is not silent: the changelog states it, and every vswitch raises `StateLost`.

## A failover to a backup that needs a new copy

A primary over its memory capacity gives up the log of an absent backup ([MOV-15](bugs/)). That backup then needs a new copy, which a controller starts. If no controller runs and the primary fails
before that copy, one usable member is left, and traffic waits for a controller. No state is lost. Any bound on the log has this case, and 0.2.0 has it at 128 MiB per vswitch. Only unbounded memory, or copies without a controller, would remove it.
