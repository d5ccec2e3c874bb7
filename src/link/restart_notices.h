#pragma once

#include <map>

#include "base/address.h"
#include "base/time.h"

namespace zinnia {

// The gateways that have announced a restart in place. Its pause must cause no takeover or
// eviction, which would lose packets in a planned operation.
class RestartNotices {
 public:
  // The longest silence that a notice excuses. It covers the timeout of a handover that fails.
  static constexpr Duration kMaxDuration = 2500ms;

  // `send_time` is on the gateway's clock. A `duration` of zero ends the former notice.
  void handle_notice(Address gateway, Time send_time, Duration duration, Time now) {
    std::erase_if(notices_, [&](const auto& entry) { return now >= entry.second.end; });
    if (Notice& notice = notices_[gateway]; send_time >= notice.send_time) {
      notice = {send_time, now + std::min(duration, kMaxDuration)};
    }
  }

  // Time::min() without a notice.
  Time get_end(Address gateway) const {
    const auto entry = notices_.find(gateway);
    return entry == notices_.end() ? Time::min() : entry->second.end;
  }

 private:
  struct Notice {
    Time send_time = Time::min();
    Time end = Time::min();
  };

  std::map<Address, Notice> notices_;
};

}  // namespace zinnia
