#pragma once

#include <vector>

#include "runtime/scheduler.h"

namespace zinnia {

// The work items that depend on some shared state. Each removes itself before its destruction.
class Watchers {
 public:
  void add_item(WorkItem& item) { items_.push_back(&item); }
  void remove_item(WorkItem& item) { std::erase(items_, &item); }
  void enqueue_items() const {
    for (WorkItem* item : items_) {
      item->enqueue_work();
    }
  }

 private:
  std::vector<WorkItem*> items_;
};

}  // namespace zinnia
