#include "lab/config_monitor.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include "spec/shard_names.h"

namespace zinnia::lab {

using google::protobuf::util::MessageDifferencer;

void ConfigMonitor::observe_slice(const proto::SliceView& slice) {
  const std::scoped_lock lock(mutex_);
  Versions& versions = slices_[slice.name()];
  if (versions.slice_id != slice.id()) {
    versions = {slice.id(), slice.generation(), {}};
  }
  // Replicas answer from their own copies, so a lower value is an old one and not a change.
  const auto observe_version = [this](uint64_t& known, uint64_t observed) {
    if (observed > known) {
      known = observed;
      ++change_count_;
    }
  };
  observe_version(versions.generation, slice.generation());
  for (const proto::VSwitchView* shard : list_shard_views(slice)) {
    if (shard->config_version() == 0) {
      continue;
    }
    uint64_t& known =
        versions.config_versions
            .try_emplace(std::string(strip_shard_index(shard->name())), shard->config_version())
            .first->second;
    if (known != 0) {
      observe_version(known, shard->config_version());
    }
  }
}

void ConfigMonitor::record_update(const proto::SliceSpec& before, const proto::SliceSpec& after,
                                  uint64_t generation) {
  const std::scoped_lock lock(mutex_);
  Versions& versions = slices_[after.name()];
  versions.generation = generation;
  const bool concerns_all =
      !MessageDifferencer::Equals(before.limits(), after.limits()) ||
      !std::ranges::equal(before.links(), after.links(), MessageDifferencer::Equals);
  for (const proto::VSwitchSpec& vswitch : after.vswitches()) {
    if (concerns_all || std::ranges::none_of(before.vswitches(), [&](const auto& former) {
          return MessageDifferencer::Equals(former, vswitch);
        })) {
      versions.config_versions[vswitch.name()] = 0;
    }
  }
}

uint64_t ConfigMonitor::get_change_count() const {
  const std::scoped_lock lock(mutex_);
  return change_count_;
}

}  // namespace zinnia::lab
