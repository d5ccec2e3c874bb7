#include "replication/view_history.h"

#include <algorithm>

namespace zinnia {

LogPrefix ViewHistory::get_inherited_prefix() const {
  for (auto start = starts_.rbegin(); start != starts_.rend(); ++start) {
    if (start->position < starts_.back().position) {
      return {start->view, starts_.back().position};
    }
  }
  return {};
}

void ViewHistory::add_view(const View& view, uint64_t position, uint64_t log_begin) {
  starts_.push_back({view, position});
  while (starts_.size() > kMaxSize || (starts_.size() > 1 && starts_[1].position < log_begin)) {
    starts_.erase(starts_.begin());
  }
}

void ViewHistory::remove_views_after(const View& view) {
  std::erase_if(starts_, [&](const ViewStart& start) { return start.view > view; });
}

std::optional<LogPrefix> ViewHistory::find_common_prefix(uint64_t end,
                                                         std::span<const ViewStart> other) const {
  for (auto start = starts_.rbegin(); start != starts_.rend(); end = (start++)->position) {
    if (const std::optional<uint64_t> other_end = find_end(other, start->view)) {
      return LogPrefix{start->view, std::min(end, *other_end)};
    }
  }
  return std::nullopt;
}

std::optional<uint64_t> ViewHistory::find_end(std::span<const ViewStart> history,
                                              const View& view) {
  const auto start = std::ranges::find(history, view, &ViewStart::view);
  if (start == history.end()) {
    return std::nullopt;
  }
  return start + 1 == history.end() ? UINT64_MAX : (start + 1)->position;
}

}  // namespace zinnia
