#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "zinnia/function.pb.h"

namespace zinnia {

// Returns the counter name of `reason`, such as "table_full".
std::string get_drop_reason_name(proto::DropReason reason);

class DropCounters {
 public:
  void count_drop(proto::DropReason reason, uint64_t count = 1) {
    counts_[reason] += count;
    total_ += count;
  }
  uint64_t get_total() const { return total_; }
  uint64_t get_count(proto::DropReason reason) const { return counts_[reason]; }

  // Adds each non-zero counter to `totals` under its name.
  void add_to(google::protobuf::Map<std::string, uint64_t>& totals) const;

 private:
  uint64_t total_ = 0;
  std::array<uint64_t, proto::DropReason_ARRAYSIZE> counts_{};
};

}  // namespace zinnia
