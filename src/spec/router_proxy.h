#pragma once

#include "zinnia/slice.pb.h"

namespace zinnia {

// Returns `attachment`, of the valid `slice`, with further `proxy_prefixes` while that list has
// room: the addresses of the linked router port that lie in the attachment's subnets and are not
// its own. Hosts there resolve such an address instead of routing to it.
proto::AttachmentSpec add_router_proxy_prefixes(const proto::SliceSpec& slice,
                                                proto::AttachmentSpec attachment);

}  // namespace zinnia
