#include "lab/ownership_monitor.h"

namespace zinnia::lab {
namespace {

constexpr Duration kPollInterval = 100ms;

}  // namespace

void OwnershipMonitor::start_polling(Lab& lab) {
  for (const NodeSpec& node : lab.get_cluster().get_nodes()) {
    if (node.kind != NodeSpec::Kind::kController) {
      continue;
    }
    threads_.emplace_back([this, &api = lab.get_api(node.name)](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        observe_slices(api.list_slices().value_or(proto::SliceList{}));
        std::this_thread::sleep_for(kPollInterval);
      }
    });
  }
}

void OwnershipMonitor::observe_slices(const proto::SliceList& list) {
  const std::scoped_lock lock(mutex_);
  for (const proto::SliceView& slice : list.slices()) {
    for (const proto::VSwitchView& vswitch : slice.vswitches()) {
      std::set<std::string>& names = primaries_[{vswitch.id(), vswitch.epoch()}];
      if (!vswitch.primary().empty() && names.insert(vswitch.primary()).second &&
          names.size() > 1) {
        ++conflict_count_;
      }
    }
  }
}

uint64_t OwnershipMonitor::get_conflict_count() const {
  const std::scoped_lock lock(mutex_);
  return conflict_count_;
}

}  // namespace zinnia::lab
