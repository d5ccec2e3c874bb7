#pragma once

#include <absl/container/flat_hash_map.h>

#include "zinnia/control.pb.h"

namespace zinnia {

// Every controller sends each vswitch update, and each copy would take the packet thread about
// 100 us. This removes those that repeat another controller's. The node has reported the first
// one's result to all connected controllers.
class DuplicateFilter {
 public:
  // `session_index` identifies the controller. Its own repetitions stay.
  void remove_duplicates(size_t session_index, proto::ControllerMessage& message);
  // For a new connection, which has missed the earlier reports.
  void forget_updates() { latest_updates_.clear(); }

 private:
  struct Update {
    uint64_t version = 0;
    size_t hash = 0;
    // A bit for each session that has sent it.
    uint64_t session_mask = 0;
  };

  // Bounds the memory for vswitches that have left the switch.
  static constexpr size_t kMaxUpdateCount = 1 << 14;

  bool record_update(size_t session_index, const proto::VSwitchUpdate& update);

  // By vswitch ID.
  absl::flat_hash_map<uint64_t, Update> latest_updates_;
};

}  // namespace zinnia
