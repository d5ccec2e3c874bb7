#pragma once

#include "reconciler/state/observations.h"

namespace zinnia::reconciler {

// What the planner needs from load reports beyond their latest values. Every replica gets every
// report and so has its own copy; a replica that starts later reads the peaks from a checkpoint.
class LoadHistory {
 public:
  // Time is divided into periods of the settings' peak_window_s, and a peak counts until the end of
  // the following period.
  void advance_time(const StoreCache& store, double unix_time_s);
  // Call after `session` has recorded `report`.
  void record_report(const StoreCache& store, const Session& session,
                     const proto::LoadReport& report);
  // `rtts_ns` is indexed by tunnel address.
  void record_rtts(const StoreCache& store, const Session& session,
                   const google::protobuf::Map<uint64_t, uint64_t>& rtts_ns);

  // The highest load of the window, per resource, including the store's checkpoint.
  Resources get_peak(const StoreCache& store, EndpointId id) const;
  // Returns a new checkpoint if the store's lacks a peak, and otherwise nullopt.
  std::optional<proto::PeaksRecord> build_checkpoint(const StoreCache& store) const;
  // The operator's setting, or else the latest measurement, or else infinity.
  double get_site_rtt_ms(const StoreCache& store, const std::string& first,
                         const std::string& second) const;
  // Marks a pair of sites whose first measurement is under way.
  void set_rtt_pending(const std::string& first, const std::string& second, bool is_pending);
  bool has_pending_rtt(const std::string& site) const {
    return !pending_rtts_.get_values(site).empty();
  }

 private:
  // A vswitch and the Unix time at which a period ends.
  using PeakKey = std::pair<EndpointId, uint64_t>;

  bool is_recent(uint64_t period_end_s) const { return period_end_s + window_s_ >= period_end_s_; }

  uint64_t window_s_ = 0;
  uint64_t period_end_s_ = 0;
  int64_t settings_revision_ = -1;
  std::map<PeakKey, Resources> peaks_;
  // By sorted pair of sites.
  std::map<std::pair<std::string, std::string>, double> site_rtts_ms_;
  Index<std::string, std::string> pending_rtts_;
};

}  // namespace zinnia::reconciler
