#include "reconciler/membership/state_loss_counts.h"

#include "base/state_loss_count.h"
#include "function/nat/nat_settings.h"
#include "reconciler/membership/adoption.h"

namespace zinnia::reconciler {
namespace {

// Whether the UDP or ICMP recovery period of a NAT in `config` lasts since the last loss of state.
bool is_in_recovery_period(const Step& step, const proto::VSwitchConfig& config,
                           const proto::VSwitchRecord& vswitch) {
  const double lost_at_s =
      std::max(vswitch.state_lost_at_s(), vswitch.acknowledged_state_lost_at_s());
  return lost_at_s != 0 && std::ranges::any_of(config.functions(), [&](const auto& function) {
           NatSettings nat;
           return function.has_nat() && !parse_nat_settings(function.nat(), nat) &&
                  step.unix_time_s - lost_at_s < std::max(nat.get_recovery_period(kProtocolUdp),
                                                          nat.get_recovery_period(kProtocolIcmp)) /
                                                     1.0s;
         });
}

}  // namespace

uint32_t compute_next_state_loss_count(const Step& step, const proto::VSwitchRecord& vswitch) {
  const proto::VSwitchConfig& config = step.store.get_config(vswitch);
  const auto former = StateLossCount::decode_count(vswitch.placement().state_loss_count());
  // With an unknown count, the lost mappings can be in both alternating ranges.
  const bool is_repeated =
      !config.has_remote_replica() &&
      (former.total == kUnknownStateLossCount || is_in_recovery_period(step, config, vswitch));
  return StateLossCount{former.total + 1, is_repeated ? former.repeat_count + 1 : 0}.encode_count();
}

uint32_t compute_inherited_state_loss_count(const Step& step, const proto::VSwitchConfig& config,
                                            const proto::VSwitchRecord& sibling) {
  const uint32_t count = sibling.placement().state_loss_count();
  return is_in_recovery_period(step, config, sibling) ? count
                                                      : StateLossCount::decode_count(count).total;
}

}  // namespace zinnia::reconciler
