# GW-602: renaming a TAP attachment destroyed the tenant's device

**Found by** a model tester of clients. An update changed an attachment's `name`, and kept `gateway` and `tap.name`. The device vanished from the
tenant's namespace, and the gateway created one of the same name, up, in its own. All traffic was lost, `apply --wait` succeeded, and the
slice was `protected`.

**Cause.** A new name was a new attachment ID, so the gateway closed one port and opened another. Linux deletes the device with its descriptor.

**Fix.** The controller identifies a TAP attachment by its gateway and device before its name, so it keeps its ID, its link and its default MAC address.
The gateway no longer reopens a port for a change of the name. The adoption after a restore and `diff` follow the ID.

**Rejected, and not built.** Passing the descriptor from the deleted attachment to the new one: the gateway may get the two updates in different messages.

**Cost.** A gateway of release 0.3.0 still deletes the device, and a model tester found that `diff` then denied the loss (GW-813). Below feature level 4 the rename is therefore refused.
[GW-813](GW-813-diff-compares-attachments-by-name.md) has the later fix of `diff`.

**Tests.** `RenamedAttachmentTest`, `RenameAtLevel3Test`, and `test_a_renamed_attachment_keeps_its_device` in `namespaces.tap_reuse`.
