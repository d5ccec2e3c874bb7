#pragma once

// What the contracts of a slice's attachments commit on each of its links. See
// journal/contracts.md.

#include <absl/status/status.h>

#include <vector>

#include "zinnia/slice.pb.h"

namespace zinnia {

bool has_contract(const proto::SliceSpec& slice);

// Checks `attachment.contract`, which must be present. A message starts with the path of the field
// within the attachment. `slice` must have its defaults.
absl::Status validate_contract(const proto::SliceSpec& slice,
                               const proto::AttachmentSpec& attachment);

// Returns the limits that the gateway of `attachment` enforces.
proto::SliceLimits get_attachment_limits(const proto::SliceSpec& slice,
                                         const proto::AttachmentSpec& attachment);

// Returns an entry for each link of a valid `slice`. Traffic is committed if it enters or leaves by
// an attachment with committed rates. A link gets the most that can cross it within those rates.
std::vector<proto::Commitment> compute_link_commitments(const proto::SliceSpec& slice);

}  // namespace zinnia
