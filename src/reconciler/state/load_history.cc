#include "reconciler/state/load_history.h"

#include <algorithm>
#include <limits>

#include "reconciler/state/settings.h"

namespace zinnia::reconciler {
namespace {

using Peak = proto::PeaksRecord::Peak;

// Smaller increases do not justify a store write.
constexpr double kCheckpointTolerance = 1.02;
constexpr std::array kFields{&Resources::flows, &Resources::packets_per_s,
                             &Resources::memory_bytes};

Resources convert_peak(const Peak& peak) {
  return {peak.flows(), peak.packets_per_s(), peak.memory_bytes()};
}

const google::protobuf::RepeatedPtrField<Peak>& get_stored_peaks(const StoreCache& store) {
  const RecordPointer record = store.find_record(kPeaksKey);
  return (record ? record->peaks() : proto::PeaksRecord::default_instance()).peaks();
}

}  // namespace

void LoadHistory::advance_time(const StoreCache& store, double unix_time_s) {
  const int64_t revision = store.get_mod_revision(kFleetKey);
  const auto now_s = static_cast<uint64_t>(std::max(unix_time_s, 0.0));
  if (std::exchange(settings_revision_, revision) == revision && now_s < period_end_s_) {
    return;
  }
  window_s_ = get_settings(store).peak_window_s();
  period_end_s_ = (now_s / window_s_ + 1) * window_s_;
  std::erase_if(peaks_, [&](const auto& entry) {
    return !is_recent(entry.first.second) || store.find_vswitch(entry.first.first) == nullptr;
  });
}

void LoadHistory::record_report(const StoreCache& store, const Session& session,
                                const proto::LoadReport& report) {
  for (const auto& [id, load] : session.loads) {
    if (session.vswitches.contains(id)) {
      peaks_[{id, period_end_s_}].raise_to(load.resources);
    }
  }
  record_rtts(store, session, report.peer_rtts_ns());
}

void LoadHistory::record_rtts(const StoreCache& store, const Session& session,
                              const google::protobuf::Map<uint64_t, uint64_t>& rtts_ns) {
  // The lowest sample of a report is the least affected by queueing.
  std::map<std::string, uint64_t> site_rtts_ns;
  for (const auto& [address, rtt_ns] : rtts_ns) {
    const auto& sites = store.get_indexes().sites_by_address.get_values(address);
    if (!sites.empty() && rtt_ns != 0 && sites.begin()->first != session.identity.site()) {
      uint64_t& lowest_ns = site_rtts_ns.try_emplace(sites.begin()->first, rtt_ns).first->second;
      lowest_ns = std::min(lowest_ns, rtt_ns);
    }
  }
  for (const auto& [site, rtt_ns] : site_rtts_ns) {
    site_rtts_ms_[std::minmax(site, session.identity.site())] = static_cast<double>(rtt_ns) / 1e6;
    set_rtt_pending(site, session.identity.site(), false);
  }
}

void LoadHistory::set_rtt_pending(const std::string& first, const std::string& second,
                                  bool is_pending) {
  pending_rtts_.update(first, second, is_pending);
  pending_rtts_.update(second, first, is_pending);
}

Resources LoadHistory::get_peak(const StoreCache& store, EndpointId id) const {
  Resources peak;
  for (auto entry = peaks_.lower_bound({id, 0}); entry != peaks_.end() && entry->first.first == id;
       ++entry) {
    peak.raise_to(entry->second);
  }
  for (const Peak& stored :
       std::ranges::equal_range(get_stored_peaks(store), id, {}, &Peak::vswitch_id)) {
    if (is_recent(stored.period_end_s())) {
      peak.raise_to(convert_peak(stored));
    }
  }
  return peak;
}

std::optional<proto::PeaksRecord> LoadHistory::build_checkpoint(const StoreCache& store) const {
  std::map<PeakKey, Resources> merged;
  for (const Peak& stored : get_stored_peaks(store)) {
    if (is_recent(stored.period_end_s())) {
      merged[{stored.vswitch_id(), stored.period_end_s()}] = convert_peak(stored);
    }
  }
  bool has_increase = false;
  for (const auto& [key, load] : peaks_) {
    Resources& peak = merged[key];
    for (const auto field : kFields) {
      has_increase |= static_cast<double>(load.*field) >
                          static_cast<double>(peak.*field) * kCheckpointTolerance &&
                      store.find_vswitch(key.first) != nullptr;
    }
    peak.raise_to(load);
  }
  if (!has_increase) {
    return std::nullopt;
  }
  proto::PeaksRecord record;
  for (const auto& [key, load] : merged) {
    if (store.find_vswitch(key.first) != nullptr) {
      Peak& peak = *record.add_peaks();
      peak.set_vswitch_id(key.first);
      peak.set_period_end_s(key.second);
      peak.set_flows(load.flows);
      peak.set_packets_per_s(load.packets_per_s);
      peak.set_memory_bytes(load.memory_bytes);
    }
  }
  return record;
}

double LoadHistory::get_site_rtt_ms(const StoreCache& store, const std::string& first,
                                    const std::string& second) const {
  if (first == second) {
    return 0;
  }
  const std::pair<std::string, std::string> sites = std::minmax(first, second);
  const auto get_sites = [](const proto::PlannerSettings::SiteRtt& entry) {
    return std::pair(entry.from(), entry.to());
  };
  const auto& configured = store.get_fleet().settings().site_rtts();
  const auto entry = std::ranges::lower_bound(configured, sites, {}, get_sites);
  if (entry != configured.end() && get_sites(*entry) == sites) {
    return entry->rtt_ms();
  }
  const double* measured_ms = find_value(site_rtts_ms_, sites);
  return measured_ms != nullptr ? *measured_ms : std::numeric_limits<double>::infinity();
}

}  // namespace zinnia::reconciler
