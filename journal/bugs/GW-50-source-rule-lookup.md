# GW-50: a standby's route lookup differs from the kernel's

**State.** Fixed.

**Found by** a model tester of the gateway fixes. The fix of GW-48 had caused it.

**How it showed.** A drain failed if the first next hop of a source rule's multipath route was down. It committed to a gateway that could not reach the tenant
if an earlier rule without a source selected another table, or if the rule's table had 200,000 routes. 0.2.0 also commits in those two cases.

**Cause.** The kernel looks up no route from an address that the machine lacks, so a standby evaluates the source rules itself, and only those. By inference, dumping a large table outlasts the check.

**Fix.** A gateway that has the address asks the kernel. A standby evaluates all rules in order, with their selectors, inversions, jumps and suppressors, and leaves
those after the last source rule to the kernel. It skips dead next hops, and reads a table without a libnl cache. The source of a move takes the remote endpoint
as down only after a finished probe, so a slow lookup aborts the move.

Two ways to ask the kernel on a standby were rejected, from its source. An input lookup on `lo` needs forwarding and fails with a strict `rp_filter`.
A socket with `IP_TRANSPARENT` gets a route, but cannot read its next hop. Adding the address is what caused GW-48.

**Cost.** A standby reads each such table once a second for each floating address. Of a multipath route it checks the first live next hop, since the kernel's hash is secret.

**Tests.** `namespaces.route_lookup` compares 15 rule sets with the kernel's answer, and has the large table. Also `namespaces.tenant_path` and
`MovableAttachmentTest.AnUnfinishedProbeDoesNotShowThatTheRemoteEndpointIsDown`.
