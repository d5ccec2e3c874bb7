#pragma once

// Compares a stored slice with what the switches report of it. After a rebuild or a restore, the
// store may lack any number of changes that they run.

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

inline constexpr const char* kOutdatedSliceMessage =
    "it runs a newer configuration than the store holds; apply the slice again";

// The placement with the highest version: `stored`, or one from a Hello.
const proto::Placement& find_newest_placement(const ClusterState& state,
                                              const proto::Placement& stored);

struct AttachmentReport {
  proto::Member gateway;
  const proto::AttachmentStatus* status;
};
// From every process that holds the attachment, whether or not a record names it.
std::vector<AttachmentReport> list_attachment_reports(const ClusterState& state, SliceId slice_id,
                                                      EndpointId id);

// Whether a gateway holds an attachment of `slice`.
bool has_reported_attachment(const ClusterState& state, const proto::SliceRecord& slice);

// The vswitches, then the attachments.
std::vector<EndpointId> list_endpoint_ids(const proto::SliceRecord& slice);

// Of the links to `peer_id` that the endpoints of `slice` report, the one with the highest
// `peer_epoch`. Empty if there is none.
const proto::LinkStatus& find_latest_link(const ClusterState& state,
                                          const proto::SliceRecord& slice, EndpointId peer_id);

// Whether a switch runs a later specification than `slice`.
bool is_slice_outdated(const ClusterState& state, const proto::SliceRecord& slice);

// Fails unless every vswitch of `slice` is confirmed and its specification is the running one.
absl::Status check_slice_confirmed(const ClusterState& state, const proto::SliceRecord& slice);

}  // namespace zinnia::reconciler
