// What a gateway would do with a traced frame, computed by the gateway's own routing code.
#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "zinnia/api.pb.h"

namespace zinnia {

struct AttachmentTrace {
  std::vector<ByteVector> frames_to_slice;
  std::vector<ByteVector> frames_to_tenant;
};

enum class TraceDirection { kIngress, kEgress };

using TraceDrops = google::protobuf::Map<std::string, uint64_t>;

// `name` must be an attachment of `slice`. Adds to `drops`, and assumes that neighbor resolution
// succeeds: an ingress frame is addressed to the gateway, and an egress frame's next hop answers.
AttachmentTrace trace_attachment(const proto::SliceView& slice, const std::string& name,
                                 TraceDirection direction, const std::string& frame,
                                 TraceDrops& drops);

}  // namespace zinnia
