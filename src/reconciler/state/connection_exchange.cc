#include "reconciler/state/connection_exchange.h"

#include <algorithm>

namespace zinnia::reconciler {
namespace {

constexpr Duration kExchangeInterval = 100ms;
// The replicas notice and publish the loss of a switch within this time of each other.
constexpr Duration kPartialViewDelay = 1s;

bool reaches_strict_subset(const proto::BarrierRecord* record, const proto::BarrierRecord* other) {
  return record != nullptr && other != nullptr &&
         record->unreachable_incarnations_size() > other->unreachable_incarnations_size() &&
         std::ranges::includes(record->unreachable_incarnations(),
                               other->unreachable_incarnations());
}

}  // namespace

void ConnectionExchange::set_live_replicas(std::vector<std::string> names,
                                           std::map<std::string, FeatureLevel> max_levels) {
  live_names_ = std::move(names);
  max_levels_ = std::move(max_levels);
  select_working_replicas();
}

// A replica of an earlier release keeps its lease and its predecessor's record, but refuses every
// switch.
void ConnectionExchange::select_working_replicas() {
  std::vector<std::string> names = live_names_;
  std::erase_if(names, [&](const std::string& name) {
    const FeatureLevel* max_level = find_value(max_levels_, name);
    return max_level != nullptr && *max_level < state_.get_feature_level();
  });
  std::erase_if(partial_since_,
                [&](const auto& entry) { return std::ranges::count(names, entry.first) == 0; });
  for (const std::string& name : names) {
    partial_since_.try_emplace(name, kNever);
  }
  state_.other_replica_names = std::move(names);
  std::erase(state_.other_replica_names, options_.replica_name);
}

proto::BarrierRecord ConnectionExchange::publish_record() {
  proto::BarrierRecord record;
  for (const auto& [incarnation, session] : state_.observations.get_sessions()) {
    if (!session.reachable) {
      record.add_unreachable_incarnations(incarnation);
    }
  }
  const proto::BarrierRecord* stored = state_.find_barrier(options_.replica_name);
  if (barrier_ <= committer_.get_completed_barrier() &&
      (stored == nullptr || !std::ranges::equal(stored->unreachable_incarnations(),
                                                record.unreachable_incarnations()))) {
    barrier_ = committer_.request_barrier();
  }
  committer_.set_barrier_record(record);
  return record;
}

void ConnectionExchange::exchange_records(Time now, bool has_liveness_changed) {
  if (!has_liveness_changed && now < exchanged_at_ + kExchangeInterval) {
    return;
  }
  exchanged_at_ = now;
  select_working_replicas();
  const proto::BarrierRecord own_record = publish_record();
  // Only stored records are compared, so the replicas agree and at least one has no partial view.
  for (auto& [name, since] : partial_since_) {
    const proto::BarrierRecord* record = state_.find_barrier(name);
    const bool is_partial = std::ranges::any_of(partial_since_, [&](const auto& other) {
      return reaches_strict_subset(record, state_.find_barrier(other.first));
    });
    since = is_partial ? std::min(since, now) : kNever;
  }
  state_.has_partial_view = has_partial_view(options_.replica_name);
  state_.may_have_partial_view =
      state_.has_partial_view ||
      std::ranges::any_of(state_.other_replica_names, [&](const std::string& name) {
        return reaches_strict_subset(&own_record, state_.find_barrier(name));
      });
}

bool ConnectionExchange::has_partial_view(const std::string& name) const {
  const Time* since = find_value(partial_since_, name);
  return since != nullptr && *since != kNever && *since + kPartialViewDelay <= exchanged_at_;
}

std::vector<std::string> ConnectionExchange::list_ranked_replicas() const {
  std::vector<std::string> names;
  for (const auto& [name, since] : partial_since_) {
    if (!has_partial_view(name)) {
      names.push_back(name);
    }
  }
  return names;
}

}  // namespace zinnia::reconciler
