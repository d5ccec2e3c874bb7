#pragma once

// Records the takeovers of gateways, each of which raises one GatewayTakeover event.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// `replaced_gateway` is empty if it is unknown.
void record_takeover(Step& step, const proto::AttachmentRecord& attachment,
                     const std::string& successor, const std::string& replaced_gateway);

// Records each takeover since the stored epoch of `attachment`, up to the one with which
// `successor` started `epoch`. They need no controller, so there may be several.
void record_takeovers(Step& step, const proto::AttachmentRecord& attachment,
                      const std::string& successor, Epoch epoch);

std::string describe_takeover(const proto::AttachmentRecord::Takeover& takeover);

}  // namespace zinnia::reconciler
