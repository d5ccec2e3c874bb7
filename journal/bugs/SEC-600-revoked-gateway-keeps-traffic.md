# SEC-600: a revoked gateway that keeps running keeps its tenants' traffic (open)

**Found by** a model tester of clients. After `pki revoke switch gw1` and `pki trust`, gw1 still had half of a VXLAN group's ingress, or a floating
address, 50 s later. `drain` aborted or stayed `armed`, `delete switch` was refused, and `rotate-key` waited for gw1. Stopping the process ends it.

**Cause.** Only the gateway itself acts on a drain, and it gets no update. The vswitch evicts only silent lanes. An attachment's move ends only
on a report or a takeover, and while it runs, `apply` cannot change the gateways.

**Proposed fix.** As for a revoked primary: tell the vswitch to evict the lane or to commit a takeover, at once for a revoked gateway and otherwise with
`--allow-packet-loss`. Let the rotation skip that gateway, and arm no move whose source is disconnected.
