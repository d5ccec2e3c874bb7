#include "reconciler/state/settings.h"

namespace zinnia::reconciler {

proto::PlannerSettings apply_default_settings(const proto::PlannerSettings& overrides) {
  proto::PlannerSettings settings;
  // Even a move without bytes has proofs and reports. With 1,024 on one switch, they exceeded the
  // moves' timeouts. See journal/move-admission.md.
  settings.set_max_concurrent_moves(256);
  settings.set_max_moves_per_switch(128);
  settings.set_switch_copy_bytes_per_s(1'000'000'000);
  settings.set_machine_copy_bytes_per_s(2'000'000'000);
  settings.set_link_copy_bytes_per_s(1'000'000'000);
  settings.set_max_utilization(0.8);
  settings.set_hot_utilization(0.85);
  settings.set_peak_window_s(86'400);
  settings.set_consolidate_at("");
  settings.set_spread_at("");
  settings.set_auto_return(true);
  settings.set_auto_balance(true);
  settings.set_rebalance_interval_s(0);
  settings.set_committable_packets_per_s(kDefaultCommittablePackets);
  settings.MergeFrom(overrides);
  return settings;
}

proto::PlannerSettings get_settings(const StoreCache& store) {
  return apply_default_settings(store.get_fleet().settings());
}

}  // namespace zinnia::reconciler
