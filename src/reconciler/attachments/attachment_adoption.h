#pragma once

// After a rebuild or a restore, the gateways may run an attachment with another address, link or
// view than the store has. Its record is neither edited nor sent until it is confirmed.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// False while a gateway of attachment `id` is unregistered, or in a move that the store has lost.
bool can_adopt_attachment(const ClusterState& state, SliceId slice_id, EndpointId id);

// Confirms or creates the record, in the latest view that a gateway or the vswitch reports. The
// caller ensures that its specification and port are the right ones.
proto::AttachmentRecord& adopt_attachment(Step& step, const proto::SliceRecord& slice,
                                          EndpointId id);

// Updates `unconfirmed_gateways` from the gateways' reports.
void confirm_gateways(Step& step, const proto::AttachmentRecord& attachment);

// Fails until each attachment of `slice` that has or needs `checked_gateways` is confirmed. Before
// that, an unchanged `apply` cannot clear the list, and a changed one would leave it empty.
absl::Status check_gateways_recorded(const StoreCache& store, const proto::SliceRecord& slice);

// Completes an operator's `apply`, which also grants the addresses at gateways that come later.
void clear_checked_gateways(Step& step, const std::string& slice_name);

// Fails if a lost write may have given the address of `attachment` at any gateway to another slice.
absl::Status check_stored_address(const ClusterState& state,
                                  const proto::AttachmentRecord& attachment);

// Whether check_stored_address() fails for an attachment of the stored `slice`. An operator's
// `apply` then grants the addresses again.
bool needs_address_grant(const ClusterState& state, const proto::SliceRecord& slice);

// Adopts the attachment once its stored specification is known to be the running one.
void confirm_attachment(Step& step, const proto::AttachmentRecord& attachment);

}  // namespace zinnia::reconciler
