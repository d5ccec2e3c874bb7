// What a gateway would do with a traced frame, computed by the gateway's own routing code.
#pragma once

#include <string>
#include <vector>

#include "zinnia/api.pb.h"

namespace zinnia {

struct AttachmentTrace {
  std::vector<std::string> frames_to_slice;
  std::vector<std::string> frames_to_tenant;
};

using TraceDrops = google::protobuf::Map<std::string, uint64_t>;

// `name` must be an attachment of `slice`. Both add to `drops`, and assume that neighbor resolution
// succeeds: an ingress frame is addressed to the gateway, and an egress frame's next hop answers.
AttachmentTrace trace_ingress(const proto::SliceView& slice, const std::string& name,
                              const std::string& frame, TraceDrops& drops);
AttachmentTrace trace_egress(const proto::SliceView& slice, const std::string& name,
                             const std::string& frame, TraceDrops& drops);

}  // namespace zinnia
