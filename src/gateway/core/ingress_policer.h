#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/saved_state.h"
#include "base/token_bucket.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

// A period in which the gateway took no frames, so that the tenant or the kernel had to queue them.
struct IngressPause {
  Time start{};
  Time end{};
};

// The frames that a policer has admitted.
struct IngressUsage {
  uint64_t packet_count = 0;
  uint64_t byte_count = 0;
};

// Admits a slice's contracted rates at one attachment.
class IngressPolicer {
 public:
  void set_limits(const proto::SliceLimits& limits);
  // The same, but keeps each rate that `limits` would lower.
  void raise_limits(const proto::SliceLimits& limits);
  void set_priority_class(bool is_enabled) { has_priority_class_ = is_enabled; }

  // Admits the backlog of `pause` beyond the burst. A later call may extend the same pause.
  void credit_pause(IngressPause pause);

  // A slow gateway causes a backlog without one long pause. Frames may wait from a batch that left
  // input unread until the next, and during the node's delays, of which `total` is the sum so far.
  void report_unread_input() { has_unread_input_ = true; }
  void set_node_delay(Duration total) { node_delay_ = total; }
  // A flood causes its own wait, so the time after a batch with a dropped frame earns no credit.
  void report_drop() { has_dropped_frame_ = true; }

  // `lane_count` policers share the contracted rates.
  void set_lane_count(int lane_count) { lane_count_ = lane_count; }
  // Adds `usage` to what the other lanes have not been told. Returns and clears that sum if it
  // matters to the contracted rates.
  std::optional<IngressUsage> collect_usage(const IngressUsage& usage);
  // For kMaxLaneChangeDuration, the tokens that no lane uses accumulate beyond the burst.
  void retain_unused_tokens(Time now);
  // Returns `now` outside that period.
  Time get_retention_start(Time now) const { return now < retention_end_ ? retention_start_ : now; }
  // Takes the tokens for what another lane of the attachment has admitted.
  void charge_usage(const IngressUsage& usage, Time now);

  // The credits, for a restart in place. set_limits() must precede restore_state().
  void save_state(proto::SavedAttachment& saved) const;
  void restore_state(const proto::SavedAttachment& saved, Time now);

  // Precedes each batch of admit_frame().
  void refill_tokens(Time now);
  bool admit_frame(Bytes frame) {
    if ((!packets_.has_tokens() || !bytes_.has_tokens()) && !borrow_tokens(frame)) {
      report_drop();
      return false;
    }
    packets_.consume_tokens(1);
    bytes_.consume_tokens(static_cast<double>(frame.size()));
    return true;
  }

 private:
  struct Limit {
    bool has_tokens() const {
      return !bucket.has_value() || bucket->has_tokens() || credit > 0 || retained_tokens > 0;
    }
    void consume_tokens(double tokens) {
      if (bucket.has_value() && (bucket->has_tokens() || (credit <= 0 && retained_tokens <= 0))) {
        bucket->consume_tokens(tokens);
      } else if (credit <= 0) {
        retained_tokens -= tokens;
      } else {
        credit = std::max(0.0, credit - tokens);
      }
    }

    double tokens_per_s = 0;
    // Absent without a limit.
    std::optional<TokenBucket> bucket;
    double credit = 0;
    // The tokens of pauses, which enter `priority_bucket` when it is empty.
    double priority_credit = 0;
    // The tokens of pauses. The other lanes have discarded theirs for that time, so they are not
    // charged for this much usage.
    uint64_t unshared_credit = 0;
    // The part of `credit` for the backlog of a slow gateway. It decays instead of expiring.
    double backlog_credit = 0;
    // See retain_unused_tokens().
    double retained_tokens = 0;
    double burst = 0;
    // Limits the tokens that control frames take on debt. Present if `bucket` is.
    std::optional<TokenBucket> control_bucket;
    // The same for frames with a priority DSCP. Only borrow_tokens() refills these two.
    std::optional<TokenBucket> priority_bucket;
  };

  // Returns true if `frame` is a control or priority frame that may take its tokens on debt, which
  // the other frames repay.
  bool borrow_tokens(Bytes frame);
  // Refills `limit.bucket`. `credited_time` of its overflow has become backlog credit.
  void refill_bucket(Limit& limit, Duration credited_time, Time now) const;

  Limit packets_;
  Limit bytes_;
  Time refill_time_{};
  Time credited_until_{};
  Time credit_expiry_{};
  Duration node_delay_{};
  Duration node_delay_at_refill_{};
  bool has_unread_input_ = false;
  bool has_dropped_frame_ = false;
  bool has_priority_class_ = false;
  int lane_count_ = 1;
  IngressUsage unshared_usage_;
  Time retention_start_ = Time::min();
  Time retention_end_ = Time::min();
};

}  // namespace zinnia
