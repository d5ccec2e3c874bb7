#include "reconciler/contracts/capacity_ledger.h"

#include <fmt/format.h>

#include <cmath>

#include "reconciler/state/committed_packets.h"
#include "reconciler/state/settings.h"

namespace zinnia::reconciler {
namespace {

// The rest of a link is for control messages, copies and slices without contracts.
constexpr double kReservableLinkShare = 0.9;

uint64_t get_rate(const CommittedRates& rates, const CapacityKey& key) {
  const uint64_t* rate = find_value(rates, key);
  return rate != nullptr ? *rate : 0;
}

}  // namespace

CapacityLedger::CapacityLedger(const ClusterState& state) {
  const proto::PlannerSettings settings = get_settings(state.store);
  max_utilization_ = settings.max_utilization();
  for (const proto::PlannerSettings::SiteLink& link : settings.site_links()) {
    for (const CapacityKey& key : {CapacityKey{link.from(), link.to()}, {link.to(), link.from()}}) {
      capacities_[key] = link.bits_per_s();
      totals_[key] = 0;
    }
  }
  for (const proto::StoreRecord* record : state.store.list_records(kSwitchPrefix)) {
    const proto::Hello& identity = record->switch_record().identity();
    capacities_[{identity.name(), ""}] = get_committable_packets(state.store, identity);
    if (identity.gateway()) {
      gateway_names_.insert(identity.name());
    }
  }
  for (const std::string& name : state.store.get_indexes().contract_slice_names) {
    replace_slice(read_slice_commitments(state, name));
  }
}

uint64_t CapacityLedger::get_total(const CapacityKey& key) const { return get_rate(totals_, key); }

uint64_t CapacityLedger::get_capacity(const CapacityKey& key) const {
  return get_rate(capacities_, key);
}

uint64_t CapacityLedger::get_limit(const CapacityKey& key, Limit limit) const {
  const double switch_share = limit == Limit::kReservable ? max_utilization_ : 1;
  return std::llround(static_cast<double>(get_capacity(key)) *
                      (key.is_link() ? kReservableLinkShare : switch_share));
}

std::string_view CapacityLedger::get_kind(const CapacityKey& key) const {
  if (key.is_link()) {
    return "link";
  }
  return gateway_names_.contains(key.name) ? "gateway" : "switch";
}

CommittedRates CapacityLedger::sum_slice_rates(const std::string& name) const {
  const SliceCommitments* slice = find_value(slices_, name);
  return slice != nullptr ? slice->sum_rates() : CommittedRates();
}

absl::StatusOr<bool> CapacityLedger::check_slice(const SliceCommitments& changed,
                                                 Limit limit) const {
  const CommittedRates former_rates = sum_slice_rates(changed.name);
  bool raises_total = false;
  for (const auto& [key, rate] : changed.sum_rates()) {
    const uint64_t former_rate = get_rate(former_rates, key);
    if (rate <= former_rate) {
      continue;
    }
    raises_total = true;
    if (const uint64_t total = get_total(key) - former_rate + rate; total > get_limit(key, limit)) {
      return absl::ResourceExhaustedError(fmt::format("the contracts of slice {} do not fit: {}",
                                                      changed.name,
                                                      describe_shortage(key, total, limit)));
    }
  }
  return raises_total;
}

void CapacityLedger::replace_slice(SliceCommitments changed) {
  for (const auto& [key, rate] : sum_slice_rates(changed.name)) {
    totals_[key] -= rate;
  }
  for (const auto& [key, rate] : changed.sum_rates()) {
    totals_[key] += rate;
  }
  const std::string name = changed.name;
  slices_[name] = std::move(changed);
}

std::string CapacityLedger::describe_shortage(const CapacityKey& key, uint64_t total,
                                              Limit limit) const {
  const std::string need =
      fmt::format("{} {} needs {} committed {}", get_kind(key), format_capacity_key(key), total,
                  key.is_link() ? "bits/s" : "packets/s");
  return key.is_link() && get_capacity(key) == 0
             ? need + ", and is not declared in the setting `site_links`"
             : fmt::format("{}, and may reserve {} of its capacity of {}", need,
                           get_limit(key, limit), get_capacity(key));
}

std::string format_capacity_key(const CapacityKey& key) {
  return key.is_link() ? fmt::format("{}->{}", key.name, key.receiving_site) : key.name;
}

}  // namespace zinnia::reconciler
