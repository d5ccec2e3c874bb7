# GW-602: renaming a TAP attachment destroys the tenant's device (open)

**Found by** a model tester of clients. An update changed an attachment's `name`, and kept `gateway` and `tap.name`. The device vanished from the
tenant's namespace, and the gateway created one of the same name, up, in its own. All traffic was lost, `apply --wait` succeeded, and the
slice was `protected`.

**Cause.** Whether a device was open is kept by attachment ID, in `PacketLoop::opened_tap_names_` and in `src/reconciler/attachments/gateways.cc`.
A new name is a new ID.

**Proposed fix.** Keep the descriptor if one update gives the same gateway and `tap.name` to another attachment of the slice. At least set
`had_tap_device`, so that the new device stays down, and let `diff` say so.
