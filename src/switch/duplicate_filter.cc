#include "switch/duplicate_filter.h"

#include <absl/hash/hash.h>

namespace zinnia {

void DuplicateFilter::remove_duplicates(size_t session_index, proto::ControllerMessage& message) {
  if (latest_updates_.size() >= kMaxUpdateCount) {
    forget_updates();
  }
  auto& updates = *message.mutable_vswitches();
  int kept_count = 0;
  for (int index = 0; index < updates.size(); ++index) {
    if (record_update(session_index, updates[index])) {
      updates.SwapElements(kept_count++, index);
    }
  }
  updates.DeleteSubrange(kept_count, updates.size() - kept_count);
}

// Returns false for a duplicate.
bool DuplicateFilter::record_update(size_t session_index, const proto::VSwitchUpdate& update) {
  Update& latest = latest_updates_[update.placement().vswitch_id()];
  // The node decides about an older version, and normally ignores it.
  if (update.placement().version() < latest.version) {
    return true;
  }
  const size_t hash = absl::HashOf(update.SerializeAsString());
  const uint64_t session_bit = uint64_t{1} << (session_index % 64);
  if (latest.session_mask != 0 && hash == latest.hash && (latest.session_mask & session_bit) == 0) {
    latest.session_mask |= session_bit;
    return false;
  }
  latest = {update.placement().version(), hash, session_bit};
  return true;
}

}  // namespace zinnia
