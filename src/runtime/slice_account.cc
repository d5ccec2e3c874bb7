#include "runtime/slice_account.h"

namespace zinnia {
namespace {

// The bucket holds the tokens of this time, so that the backlog of a move or a stall goes first.
constexpr Duration kTokenBucketDuration = 100ms;
// At exactly the committed rate, random arrivals would empty the bucket now and then.
constexpr double kTokensPerCommittedPacket = 9.0 / 8;
// Keeps the sum of a slice's endpoints from overflowing.
constexpr uint64_t kMaxCommittedPacketRate = uint64_t{1} << 40;

}  // namespace

void SliceAccount::set_committed_rate(EndpointId endpoint_id, uint64_t packets_per_s) {
  packets_per_s = std::min(packets_per_s, kMaxCommittedPacketRate);
  packets_per_s_ += packets_per_s - get_committed_rate(endpoint_id);
  if (packets_per_s == 0) {
    endpoint_rates_.erase(endpoint_id);
  } else {
    endpoint_rates_[endpoint_id] = packets_per_s;
  }
}

uint64_t SliceAccount::get_committed_rate(EndpointId endpoint_id) const {
  const auto entry = endpoint_rates_.find(endpoint_id);
  return entry == endpoint_rates_.end() ? 0 : entry->second;
}

bool SliceAccount::has_tokens(Time now) const {
  return has_commitment() && refill_end_ < now + kTokenBucketDuration;
}

void SliceAccount::charge_tokens(Time now) {
  // The turn may have ended the commitment.
  if (!has_commitment()) {
    return;
  }
  const double tokens_per_s = kTokensPerCommittedPacket * static_cast<double>(packets_per_s_);
  refill_end_ = std::max(refill_end_, now) +
                std::chrono::ceil<Duration>(turn_token_count_ * 1.0s / tokens_per_s);
}

}  // namespace zinnia
