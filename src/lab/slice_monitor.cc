#include "lab/slice_monitor.h"

#include <algorithm>
#include "spec/shard_names.h"

namespace zinnia::lab {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRefreshTimeout = 250ms;

}  // namespace

int find_max_shard_count(const proto::SliceList& list) {
  int count = 0;
  for (const proto::SliceView& slice : list.slices()) {
    for (const proto::VSwitchView& vswitch : slice.vswitches()) {
      count = std::max({count, 1, vswitch.shards_size()});
    }
  }
  return count;
}

void ReplicaHistory::observe_slices(const proto::SliceList& list, Time time) {
  for (const proto::SliceView& slice : list.slices()) {
    for (const proto::VSwitchView* shard : list_shard_views(slice)) {
      const proto::VSwitchView& view = *shard;
      VSwitch& vswitch = vswitches_[view.id()];
      vswitch.last_listed_time = time;
      if (view.primary().empty()) {
        continue;
      }
      Epoch& epoch = vswitch.epochs[view.epoch()];
      epoch.primaries_by_term[view.term()].insert(view.primary());
      if (!last_observation_time_.has_value()) {
        epoch.first_term = view.term();
      }
      if (view.health() == proto::HEALTH_PROTECTED && epoch.protection_time == kNever) {
        epoch.protection_time = time;
        epoch.members = {view.backups().begin(), view.backups().end()};
        epoch.members.insert(view.primary());
      }
    }
  }
  last_observation_time_ = time;
  max_shard_count_ = std::max(max_shard_count_, find_max_shard_count(list));
}

uint64_t ReplicaHistory::count_conflicts() const {
  uint64_t count = 0;
  for (const auto& [id, vswitch] : vswitches_) {
    for (const auto& [number, epoch] : vswitch.epochs) {
      for (const auto& [term, primaries] : epoch.primaries_by_term) {
        count += primaries.size() - 1;
      }
    }
  }
  return count;
}

uint64_t ReplicaHistory::count_elections() const {
  uint64_t count = 0;
  for (const auto& [id, vswitch] : vswitches_) {
    for (const auto& [number, epoch] : vswitch.epochs) {
      count +=
          std::max(epoch.primaries_by_term.rbegin()->first, epoch.first_term) - epoch.first_term;
    }
  }
  return count;
}

Time ReplicaHistory::find_protection_time(uint64_t vswitch_id, uint64_t epoch,
                                          const std::string& lost_switch, Time restart_time) const {
  const VSwitch& vswitch = vswitches_.at(vswitch_id);
  for (auto entry = vswitch.epochs.upper_bound(epoch); entry != vswitch.epochs.end(); ++entry) {
    const Epoch& later = entry->second;
    if (later.protection_time != kNever &&
        (!later.members.contains(lost_switch) || later.protection_time > restart_time)) {
      return later.protection_time;
    }
  }
  return vswitch.last_listed_time < last_observation_time_ ? vswitch.last_listed_time : kNever;
}

SliceMonitor::SliceMonitor(Lab& lab, const Workload& workload, proto::SliceList initial_slices)
    : lab_(lab), workload_(workload), slices_(std::move(initial_slices)) {
  history_.observe_slices(slices_, workload.get_time());
  for (const NodeSpec& node : lab.get_cluster().get_nodes()) {
    if (node.kind == NodeSpec::Kind::kController) {
      threads_.emplace_back([this, &api = lab.get_api(node.name)](const std::stop_token& stop) {
        poll_controller(api, stop);
      });
    }
  }
}

void SliceMonitor::poll_controller(ApiClient& api, const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const Time request_time = workload_.get_time();
    absl::StatusOr<proto::SliceList> list = api.list_slices();
    std::unique_lock lock(mutex_);
    if (list.ok()) {
      history_.observe_slices(*list, workload_.get_time());
    }
    if (list.ok() && request_time > slices_time_) {
      slices_ = *std::move(list);
      slices_time_ = request_time;
      state_changed_.notify_all();
    }
    state_changed_.wait_for(lock, stop, kPollInterval,
                            [&] { return refresh_time_ > request_time; });
  }
}

proto::SliceList SliceMonitor::read_slices() {
  const Duration timeout = lab_.get_cluster().has_quorum() ? kRefreshTimeout : 0s;
  std::unique_lock lock(mutex_);
  const Time now = refresh_time_ = workload_.get_time();
  state_changed_.notify_all();
  state_changed_.wait_for(lock, timeout, [&] { return slices_time_ >= now; });
  return slices_;
}

ReplicaHistory SliceMonitor::get_history() const {
  const std::scoped_lock lock(mutex_);
  return history_;
}

}  // namespace zinnia::lab
