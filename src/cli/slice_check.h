#pragma once

#include "api_client/api_client.h"

namespace zinnia::cli {

// What `apply` would do with a slice.
struct SliceCheck {
  proto::ApplyReply reply;
  // Why the update needs --allow-packet-loss. Empty if it does not.
  std::string packet_loss_cause;
};

// Changes nothing. Fails if the controller would refuse `spec`.
absl::StatusOr<SliceCheck> check_slice(ApiClient& client, const proto::SliceSpec& spec,
                                       bool allows_packet_loss);

}  // namespace zinnia::cli
