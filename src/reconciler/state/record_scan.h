#pragma once

// Helpers for ViewBuilders, each call of which stays within a TurnBudget.

#include "reconciler/state/turn_budget.h"

namespace zinnia::reconciler {

// Visits the records of a prefix in key order. The cache may change between two calls.
class RecordScan {
 public:
  explicit RecordScan(std::string_view prefix) : prefix_(prefix), last_key_(prefix) {}

  // Returns whether all records have been visited.
  bool visit_records(const StoreCache& store, const TurnBudget& budget, const auto& visit_record) {
    while (!is_complete_ && !budget.is_exhausted()) {
      const RecordPointer record = store.find_next_record(prefix_, last_key_);
      is_complete_ = record == nullptr;
      if (record) {
        visit_record(record);
      }
    }
    return is_complete_;
  }

 private:
  std::string_view prefix_;
  std::string last_key_;
  bool is_complete_ = false;
};

// Calls `add_record(view, record)` for each record of `prefix`.
template <typename View, typename AddRecord>
ViewBuilder<View> scan_records(const StoreCache& store, std::string_view prefix,
                               AddRecord add_record) {
  return [&store, add_record, scan = RecordScan(prefix), view = View()]() mutable {
    const auto visit_record = [&](const RecordPointer& record) { add_record(view, *record); };
    return scan.visit_records(store, TurnBudget(store), visit_record)
               ? std::optional(std::move(view))
               : std::nullopt;
  };
}

}  // namespace zinnia::reconciler
