#pragma once

#include <optional>
#include <span>
#include <vector>

#include "tunnel/wire.h"

namespace zinnia {

// Which view wrote which part of a log. Two logs that share a view are equal up to the lower of its
// two ends.
class ViewHistory {
 public:
  // A replica that has missed more views than this needs a new copy.
  static constexpr size_t kMaxSize = 28;

  // The view of the last record. Its epoch is zero before the first.
  View get_last_view() const { return starts_.empty() ? View{} : starts_.back().view; }
  std::span<const ViewStart> get_starts() const { return starts_; }

  // The log without the last view and without views that have no record.
  LogPrefix get_inherited_prefix() const;

  // Also forgets the views that ended below `log_begin`.
  void add_view(const View& view, uint64_t position, uint64_t log_begin);
  void remove_views_after(const View& view);

  // Returns the longest prefix of this log, which ends at `end`, that the log with history `other`
  // shares. Returns nullopt if the histories have no view in common.
  std::optional<LogPrefix> find_common_prefix(uint64_t end, std::span<const ViewStart> other) const;

  // Where `view` ends in `history`: UINT64_MAX for the last view, and nullopt if it is absent.
  static std::optional<uint64_t> find_end(std::span<const ViewStart> history, const View& view);

 private:
  std::vector<ViewStart> starts_;
};

}  // namespace zinnia
