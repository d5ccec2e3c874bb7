#include "reconciler/state/capacity_ledger.h"

#include <fmt/format.h>

#include <cmath>

#include "reconciler/state/cluster_state.h"
#include "reconciler/state/committed_packets.h"
#include "reconciler/state/settings.h"

namespace zinnia::reconciler {
namespace {

// The rest of a link is for control messages, copies and slices without contracts.
constexpr double kReservableLinkShare = 0.9;

}  // namespace

void CapacityLedger::handle_record_change(const RecordChange& change) {
  const RecordPointer& record = change.before ? change.before : change.after;
  if (change.key == kFleetKey) {
    are_settings_invalid_ = true;
  } else if (change.key.starts_with(kSwitchPrefix)) {
    invalid_switch_names_.insert(change.key.substr(kSwitchPrefix.size()));
    are_all_slices_invalid_ |= !change.before || !change.after ||
                               change.before->switch_record().identity().site() !=
                                   change.after->switch_record().identity().site();
  } else if (change.key.starts_with(kSlicePrefix)) {
    invalid_slice_names_.insert(change.key.substr(kSlicePrefix.size()));
  } else if (record && (record->has_vswitch() || record->has_attachment())) {
    invalid_slice_names_.insert(record->has_vswitch() ? record->vswitch().slice_name()
                                                      : record->attachment().slice_name());
  }
}

void CapacityLedger::apply_changes(const ClusterState& state) {
  if (std::exchange(are_settings_invalid_, false)) {
    update_settings(state);
  }
  for (const std::string& name : std::exchange(invalid_switch_names_, {})) {
    update_switch(state, name);
  }
  if (std::exchange(are_all_slices_invalid_, false)) {
    const std::set<std::string>& names = state.store.get_indexes().contract_slice_names;
    invalid_slice_names_.insert(names.begin(), names.end());
  }
  for (const std::string& name : std::exchange(invalid_slice_names_, {})) {
    update_slice(state, name);
  }
}

bool CapacityLedger::matches_recomputation(const ClusterState& state) const {
  CapacityLedger expected;
  expected.apply_changes(state);
  return expected.resources_ == resources_;
}

void CapacityLedger::update_settings(const ClusterState& state) {
  const proto::PlannerSettings settings = get_settings(state.store);
  max_utilization_ = settings.max_utilization();
  for (auto& [key, resource] : resources_) {
    resource.capacity = 0;
  }
  std::erase_if(resources_, [](const auto& entry) { return entry.second.total == 0; });
  for (const proto::PlannerSettings::SiteLink& link : settings.site_links()) {
    resources_[{link.from(), link.to()}].capacity = link.bits_per_s();
    resources_[{link.to(), link.from()}].capacity = link.bits_per_s();
  }
  for (const proto::StoreRecord* record : state.store.list_records(kSwitchPrefix)) {
    invalid_switch_names_.insert(record->switch_record().identity().name());
  }
}

void CapacityLedger::update_switch(const ClusterState& state, const std::string& name) {
  const proto::SwitchRecord* record = state.store.find_switch(name);
  Resource& resource = resources_[{name, ""}];
  resource.capacity =
      record != nullptr ? get_committable_packets(state.store, record->identity()) : 0;
  resource.is_gateway = record != nullptr && record->identity().gateway();
  erase_if_unused({name, ""});
}

void CapacityLedger::update_slice(const ClusterState& state, const std::string& name) {
  if (const auto former = slices_.extract(name)) {
    for (const auto& [key, rate] : former.mapped()->sum_rates()) {
      resources_[key].total -= rate;
      resources_[key].slice_names.erase(name);
      erase_if_unused(key);
    }
  }
  if (state.store.get_indexes().contract_slice_names.contains(name)) {
    slices_[name] = std::make_shared<SliceCommitments>(read_slice_commitments(state, name));
    for (const auto& [key, rate] : slices_[name]->sum_rates()) {
      resources_[key].total += rate;
      resources_[key].slice_names.insert(name);
    }
  }
}

void CapacityLedger::erase_if_unused(const CapacityKey& key) {
  if (get_resource(key) == Resource()) {
    resources_.erase(key);
  }
}

const SliceCommitments* CapacityLedger::find_slice(const std::string& name) const {
  const auto* slice = find_value(slices_, name);
  return slice != nullptr ? slice->get() : nullptr;
}

const CapacityLedger::Resource& CapacityLedger::get_resource(const CapacityKey& key) const {
  static const Resource empty;
  const Resource* resource = find_value(resources_, key);
  return resource != nullptr ? *resource : empty;
}

uint64_t CapacityLedger::get_limit(const CapacityKey& key, Limit limit) const {
  const double switch_share = limit == Limit::kReservable ? max_utilization_ : 1;
  return std::llround(static_cast<double>(get_resource(key).capacity) *
                      (key.is_link() ? kReservableLinkShare : switch_share));
}

std::string_view CapacityLedger::get_kind(const CapacityKey& key) const {
  if (key.is_link()) {
    return "link";
  }
  return get_resource(key).is_gateway ? "gateway" : "switch";
}

std::string CapacityLedger::describe_shortage(const CapacityKey& key, uint64_t total,
                                              Limit limit) const {
  const uint64_t capacity = get_resource(key).capacity;
  const std::string need =
      fmt::format("{} {} needs {} committed {}", get_kind(key), format_capacity_key(key), total,
                  key.is_link() ? "bits/s" : "packets/s");
  return key.is_link() && capacity == 0
             ? need + ", and is not declared in the setting `site_links`"
             : fmt::format("{}, and may reserve {} of its capacity of {}", need,
                           get_limit(key, limit), capacity);
}

std::string format_capacity_key(const CapacityKey& key) {
  return key.is_link() ? fmt::format("{}->{}", key.name, key.receiving_site) : key.name;
}

}  // namespace zinnia::reconciler
