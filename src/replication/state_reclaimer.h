#pragma once

#include <memory>
#include <vector>

#include "runtime/scheduler.h"
#include "state/state_store.h"

namespace zinnia {

// Frees dropped tables in small steps, so that removing a large replica does not stall packets.
class StateReclaimer {
 public:
  explicit StateReclaimer(Scheduler& scheduler)
      : task_(scheduler, Priority::kBackground, [this](Time now) { return free_pages(now); }) {}

  // Keeps `store` alive until its dropped tables are freed.
  void add_store(std::shared_ptr<StateStore> store) {
    stores_.push_back(std::move(store));
    task_.wake();
  }

 private:
  Time free_pages(Time now) {
    if (!stores_.empty() && !stores_.back()->run_maintenance()) {
      stores_.pop_back();
    }
    return stores_.empty() ? kNever : now;
  }

  std::vector<std::shared_ptr<StateStore>> stores_;
  Task task_;
};

}  // namespace zinnia
