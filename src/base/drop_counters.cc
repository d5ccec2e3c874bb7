#include "base/drop_counters.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

namespace zinnia {

std::string get_drop_reason_name(proto::DropReason reason) {
  return absl::AsciiStrToLower(absl::StripPrefix(proto::DropReason_Name(reason), "DROP_REASON_"));
}

void DropCounters::add_to(google::protobuf::Map<std::string, uint64_t>& totals) const {
  for (size_t reason = 0; reason < counts_.size(); ++reason) {
    if (counts_[reason] != 0) {
      totals[get_drop_reason_name(static_cast<proto::DropReason>(reason))] += counts_[reason];
    }
  }
}

}  // namespace zinnia
