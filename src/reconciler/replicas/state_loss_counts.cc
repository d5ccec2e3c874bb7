#include "reconciler/replicas/state_loss_counts.h"

#include <fmt/format.h>

#include "base/state_loss_count.h"
#include "function/nat/nat_settings.h"
#include "reconciler/state/endpoint_groups.h"

namespace zinnia::reconciler {
namespace {

constexpr std::array kUdpProtocols = {kProtocolUdp, kProtocolIcmp};

// The recovery periods of `protocols` in the NATs of `config` that have recovery ports.
std::vector<double> list_recovery_periods_s(const proto::VSwitchConfig& config,
                                            std::span<const uint8_t> protocols) {
  std::vector<double> periods_s;
  for (const proto::FunctionSpec& function : config.functions()) {
    NatSettings nat;
    if (function.has_nat() && !parse_nat_settings(function.nat(), nat) &&
        nat.recovery_port_count != 0) {
      for (const uint8_t protocol : protocols) {
        periods_s.push_back(nat.get_recovery_period(protocol) / 1.0s);
      }
    }
  }
  return periods_s;
}

// The Unix time of the last loss of state of `vswitch`. Zero if it has only inherited its count.
double get_loss_time_s(const proto::VSwitchRecord& vswitch) {
  return std::max(vswitch.state_lost_at_s(), vswitch.acknowledged_state_lost_at_s());
}

// How long the recovery period of a loss of state at `lost_at_s` still lasts, or zero. It omits the
// periods that a NAT outlasts if its own began at `covered_since_s`.
double get_remaining_period_s(const Step& step, const proto::VSwitchConfig& config,
                              double lost_at_s, std::span<const uint8_t> protocols,
                              double covered_since_s = 0) {
  double remaining_s = 0;
  if (lost_at_s == 0) {
    return remaining_s;
  }
  for (const double period_s : list_recovery_periods_s(config, protocols)) {
    if (covered_since_s == 0 || lost_at_s > covered_since_s + (period_s / kRecoveryMarginDivisor)) {
      remaining_s = std::max(remaining_s, lost_at_s + period_s - step.unix_time_s);
    }
  }
  return remaining_s;
}

absl::Status make_transfer_error(const std::string& cause, double remaining_s,
                                 uint32_t target_index) {
  return absl::FailedPreconditionError(
      fmt::format("{} has lost its state, and its NAT avoids the ports of the lost mappings for "
                  "{:.0f} s more, which shard {} would not; to risk their reuse, first apply "
                  "recovery_ports: 0",
                  cause, std::ceil(remaining_s), target_index));
}

StateLossCount get_count(const proto::VSwitchRecord& vswitch) {
  return StateLossCount::decode_count(vswitch.placement().state_loss_count());
}

// By shard index. A shard that the store lacks is null.
std::vector<const proto::VSwitchRecord*> list_stored_shards(
    const Step& step, const proto::SliceRecord::VSwitch& entry) {
  std::vector<const proto::VSwitchRecord*> shards;
  for (const EndpointId id : list_shard_ids(entry)) {
    shards.push_back(step.store.find_vswitch(id));
  }
  return shards;
}

}  // namespace

double get_latest_loss_time_s(const proto::VSwitchRecord& vswitch) {
  return std::max(get_loss_time_s(vswitch), vswitch.received_state_lost_at_s());
}

uint32_t compute_next_state_loss_count(const Step& step, const proto::VSwitchRecord& vswitch) {
  const proto::VSwitchConfig& config = step.store.get_config(vswitch);
  const StateLossCount former = get_count(vswitch);
  StateLossCount next{.total = former.total + 1};
  if (config.has_remote_replica()) {
    return next.encode_count();
  }
  // With an unknown count, the lost mappings can be in both alternating ranges.
  if (former.total == kUnknownStateLossCount ||
      get_remaining_period_s(step, config, get_latest_loss_time_s(vswitch), kUdpProtocols) != 0) {
    next.repeat_count = former.repeat_count + 1;
  } else if (former.has_mixed_ranges) {
    next.repeat_count = 1;
  }
  return next.encode_count();
}

uint32_t compute_inherited_state_loss_count(const Step& step,
                                            const proto::SliceRecord::VSwitch& entry) {
  StateLossCount inherited;
  // The sibling whose period ends last, or else that with the highest count.
  std::pair<double, uint32_t> max_rank{};
  for (const proto::VSwitchRecord* sibling : list_stored_shards(step, entry)) {
    if (sibling == nullptr) {
      continue;
    }
    const StateLossCount count = get_count(*sibling);
    const double lost_at_s = get_loss_time_s(*sibling);
    const double remaining_s =
        get_remaining_period_s(step, entry.config(), lost_at_s, kNatProtocols);
    if (const std::pair rank(remaining_s, count.total); count.total != 0 && rank > max_rank) {
      max_rank = rank;
      const bool has_udp_period_ended =
          get_remaining_period_s(step, entry.config(), lost_at_s, kUdpProtocols) == 0;
      inherited = {.total = count.total,
                   .repeat_count = has_udp_period_ended ? 0 : count.repeat_count,
                   .has_udp_period_ended = has_udp_period_ended,
                   .has_period_ended = remaining_s == 0};
    }
  }
  return inherited.encode_count();
}

absl::Status check_transfer_after_loss(const Step& step, const proto::SliceRecord::VSwitch& entry,
                                       uint32_t source_index, uint32_t target_index,
                                       double started_at_s) {
  const std::vector<const proto::VSwitchRecord*> shards = list_stored_shards(step, entry);
  if (source_index >= shards.size() || shards[source_index] == nullptr) {
    return absl::OkStatus();
  }
  const StateLossCount source = get_count(*shards[source_index]);
  const bool is_source_count_inherited = get_loss_time_s(*shards[source_index]) == 0;
  const proto::VSwitchRecord* target_record =
      target_index < shards.size() ? shards[target_index] : nullptr;
  const StateLossCount target =
      target_record != nullptr
          ? get_count(*target_record)
          : StateLossCount::decode_count(compute_inherited_state_loss_count(step, entry));
  // Only an upper bound of the start of its period: a restore and a shard's removal raise it.
  const double target_lost_at_s = target_record != nullptr ? get_loss_time_s(*target_record) : 0;
  const double target_started_at_s =
      target_record != nullptr ? target_record->recovery_period_started_at_s() : step.unix_time_s;
  // The time for which the target would not avoid the ports of a loss at `lost_at_s`, if its own
  // period began at `since_s`.
  const auto get_uncovered_s = [&](double lost_at_s, std::span<const uint8_t> protocols,
                                   double since_s) {
    double uncovered_s = 0;
    for (const uint8_t protocol : protocols) {
      const bool has_same_ports =
          target.total == source.total &&
          (protocol == kProtocolTcp
               ? !target.has_period_ended
               : !target.has_udp_period_ended && target.repeat_count >= source.repeat_count);
      uncovered_s = std::max(uncovered_s,
                             get_remaining_period_s(step, entry.config(), lost_at_s, {&protocol, 1},
                                                    has_same_ports ? since_s : 0));
    }
    return uncovered_s;
  };
  // Whether the period of shard `index` ends after that of the target.
  const auto outlasts_target = [&](size_t index, bool has_inherited_period_ended) {
    if (target_lost_at_s != 0) {
      return get_loss_time_s(*shards[index]) > target_started_at_s;
    }
    // The target's period began at its creation: before any loss of a shard with a higher index,
    // and no later than `started_at_s`.
    return has_inherited_period_ended || index > target_index ||
           get_loss_time_s(*shards[index]) > started_at_s;
  };
  for (size_t index = 0; index < shards.size(); ++index) {
    if (shards[index] == nullptr) {
      continue;
    }
    const auto get_remaining_s = [&](std::span<const uint8_t> protocols) {
      return get_uncovered_s(get_loss_time_s(*shards[index]), protocols,
                             target_lost_at_s != 0 ? target_started_at_s : 0);
    };
    // The source may have the buckets, and so the count, of a sibling that has lost its state.
    const StateLossCount count = get_count(*shards[index]);
    const bool is_origin =
        index == source_index || (is_source_count_inherited && !source.has_period_ended);
    double remaining_s = 0;
    if (count.total == source.total) {
      if (target.total != source.total ||
          (is_origin && outlasts_target(index, target.has_period_ended))) {
        remaining_s = get_remaining_s(kNatProtocols);
      } else if (target.repeat_count < source.repeat_count ||
                 (is_origin && outlasts_target(index, target.has_udp_period_ended))) {
        remaining_s = get_remaining_s(kUdpProtocols);
      }
    } else if (is_origin && source.total != 0 && !source.has_udp_period_ended &&
               count.total > source.total && count.total - source.total <= count.repeat_count) {
      // Repeated losses have overwritten the time of the inherited one, which was earlier.
      remaining_s = get_remaining_s(kUdpProtocols);
    }
    if (remaining_s != 0) {
      return make_transfer_error(fmt::format("shard {}", index), remaining_s, target_index);
    }
  }
  // The shard that lost the state of the source's buckets may have another count by now, or be
  // gone.
  const double received_at_s = shards[source_index]->received_state_lost_at_s();
  const double remaining_s = get_uncovered_s(received_at_s, kNatProtocols, target_started_at_s);
  return remaining_s == 0
             ? absl::OkStatus()
             : make_transfer_error(
                   fmt::format("a former owner of the buckets of shard {}", source_index),
                   remaining_s, target_index);
}

void record_transferred_ranges(Step& step, const proto::SliceRecord::VSwitch& entry,
                               uint32_t source_index, uint32_t target_index) {
  const std::vector<const proto::VSwitchRecord*> shards = list_stored_shards(step, entry);
  const proto::VSwitchRecord& source = *shards[source_index];
  const proto::VSwitchRecord& target = *shards[target_index];
  StateLossCount count = get_count(target);
  // The record of the target tells whether its next loss is within the period.
  const auto is_in_period = [&](const proto::VSwitchRecord& shard) {
    return get_remaining_period_s(step, entry.config(), get_loss_time_s(shard), kUdpProtocols) != 0;
  };
  if (!count.has_mixed_ranges && !list_recovery_periods_s(entry.config(), kNatProtocols).empty() &&
      (get_count(source).has_mixed_ranges || get_count(source).total % 2 != count.total % 2 ||
       (is_in_period(source) && !is_in_period(target)))) {
    count.has_mixed_ranges = true;
    step.edit_vswitch(target.placement().vswitch_id())
        .mutable_placement()
        ->set_state_loss_count(count.encode_count());
  }
  if (const double lost_at_s = get_latest_loss_time_s(source);
      lost_at_s > target.received_state_lost_at_s() &&
      get_remaining_period_s(step, entry.config(), lost_at_s, kNatProtocols) != 0) {
    step.edit_vswitch(target.placement().vswitch_id()).set_received_state_lost_at_s(lost_at_s);
  }
}

}  // namespace zinnia::reconciler
