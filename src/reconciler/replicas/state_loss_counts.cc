#include "reconciler/replicas/state_loss_counts.h"

#include "function/nat/nat_settings.h"
#include "function/port_ledger.h"
#include "reconciler/state/endpoint_groups.h"

namespace zinnia::reconciler {

uint32_t compute_inherited_state_loss_count(const Step& step,
                                            const proto::SliceRecord::VSwitch& entry) {
  if (step.state.get_feature_level() >= kPortClaimLevel) {
    return 0;
  }
  Duration period{};
  for (const proto::FunctionSpec& function : entry.config().functions()) {
    if (NatSettings nat; function.has_nat() && !parse_nat_settings(function.nat(), nat)) {
      for (const uint8_t protocol : kNatProtocols) {
        period = std::max(period, nat.get_recovery_period(protocol));
      }
    }
  }
  // The time of the latest loss within the period, and its count.
  std::pair<double, uint32_t> latest{step.unix_time_s - period / 1.0s, 0};
  for (const EndpointId id : list_shard_ids(entry)) {
    if (const proto::VSwitchRecord* sibling = step.store.find_vswitch(id)) {
      latest = std::max(
          latest, {std::max(sibling->state_lost_at_s(), sibling->acknowledged_state_lost_at_s()),
                   sibling->placement().state_loss_count()});
    }
  }
  return latest.second;
}

}  // namespace zinnia::reconciler
