#include "cli/slice_check.h"

namespace zinnia::cli {

absl::StatusOr<SliceCheck> check_slice(ApiClient& client, const proto::SliceSpec& spec,
                                       bool allows_packet_loss) {
  absl::StatusOr<proto::ApplyReply> reply = client.apply_slice(spec, /*dry_run=*/true);
  const absl::Status refusal = reply.status();
  if (allows_packet_loss && absl::IsFailedPrecondition(refusal)) {
    reply = client.apply_slice(spec, /*dry_run=*/true, allows_packet_loss);
  }
  if (!reply.ok()) {
    return refusal;
  }
  return SliceCheck{*std::move(reply), std::string(refusal.message())};
}

}  // namespace zinnia::cli
