# SEC-500: a tenant read the names of another tenant's slice and attachment (fixed)

**Found by** a model tester of answers, in the detail of an idle lane of a shared gateway group.

**Cause.** The detail named the attachment whose lane was missing. The refusals of `apply` name the holder of an address or a group in the same way.

**Fix.** A slice's view and its events are the same for every role, so the detail names only an attachment of its own slice. A tenant's `apply` passes every error through `hide_other_slices`.

A filter over whole replies was rejected, because it would also rewrite a tenant's own description. So views still rely on each message; the others that could name a slice already avoid it.

**Cost.** An operator finds the slice that lacks the lane with `describe slice` of the group's members.

**Tests.** `GatewayGroupsTest.AGatewayAnnouncesOnlyWithAStartedLaneOfEveryAttachment` asserted the name, and now asserts that the view lacks it. `TenantError.NamesNoAttachmentOfAnotherSlice`.
