#include "simulation/checkers/liveness_checker.h"

#include "reconciler/state/records.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kMinPrimaryWait = 990ms;
constexpr Duration kMinCutOffPrimaryWait = 195ms;
// After an impairment, a probe needs a round trip of up to 64 ms, and the next tick 10 ms.
constexpr Duration kRecoveryTime = 100ms;
// At a higher rate, a lone backup loses six probes in a row every few thousand seals.
constexpr double kMaxLossProbability = 0.02;

}  // namespace

void LivenessChecker::handle_tick() {
  for (const auto& from : cluster_.switches) {
    for (const auto& controller : cluster_.controllers) {
      if (cluster_.network.is_delaying_control_messages(*from, *controller)) {
        report_delay_times_[from->index] = cluster_.environment.get_time();
      }
    }
    for (const auto& to : cluster_.switches) {
      if (!from->is_running() || cluster_.network.is_dropping_datagrams(*from, *to)) {
        impairment_times_[{from->index, to->index}] = impairment_times_[{to->index, from->index}] =
            cluster_.environment.get_time();
      }
    }
  }
}

bool LivenessChecker::is_primary_healthy(EndpointId id, const proto::ReplicaSet& set,
                                         Time since) const {
  const auto is_in_epoch = [&](const proto::Member& member) {
    const Replica* replica = cluster_.get_switch(member).find_replica(id);
    return replica != nullptr && replica->get_id() == member.replica_id() &&
           replica->get_state().get_epoch() == set.epoch();
  };
  if (set.members().empty() || !is_in_epoch(set.members(0))) {
    return false;
  }
  const SimulatedSwitch& primary = cluster_.get_switch(set.members(0));
  return primary.find_replica(id)->get_primary() != nullptr &&
         std::ranges::any_of(reconciler::list_backups(set), [&](const proto::Member* backup) {
           const auto impairment =
               impairment_times_.find({primary.index, cluster_.get_switch(*backup).index});
           return is_in_epoch(*backup) &&
                  (impairment == impairment_times_.end() || impairment->second < since);
         });
}

bool LivenessChecker::may_suspicion_persist(const SimulatedSwitch& primary, Time since) const {
  return std::ranges::any_of(cluster_.switches, [&](const auto& other) {
    const auto impairment = impairment_times_.find({primary.index, other->index});
    const auto delay = report_delay_times_.find(other->index);
    return other.get() != &primary &&
           ((impairment != impairment_times_.end() && impairment->second >= since) ||
            (delay != report_delay_times_.end() && delay->second >= since));
  });
}

void LivenessChecker::handle_transaction(const std::vector<RecordWrite>& writes) {
  Environment& environment = cluster_.environment;
  for (const RecordWrite& write : writes) {
    const proto::Placement& before = write.before.vswitch().placement();
    const proto::Placement& after = write.after.vswitch().placement();
    const EndpointId id = after.vswitch_id();
    if (before.phase() != proto::Placement::PHASE_SEALING) {
      seal_times_[id] = environment.get_time();
      continue;
    }
    if (before.has_proposal() || !after.has_proposal()) {
      continue;
    }
    const proto::Member& successor = after.proposal().replica_set().members(0);
    for (const proto::ReplicaSet* set : {&before.current(), &before.pending()}) {
      if (!is_primary_healthy(id, *set, seal_times_[id] - kRecoveryTime)) {
        continue;
      }
      if (set->members(0).replica_id() == successor.replica_id()) {
        ++environment.counters["healthy_primaries.kept"];
        continue;
      }
      ++environment.counters["healthy_primaries.deposed"];
      const Duration min_wait =
          may_suspicion_persist(cluster_.get_switch(set->members(0)), seal_times_[id])
              ? kMinCutOffPrimaryWait
              : kMinPrimaryWait;
      if (first_violation_.empty() && environment.get_time() - seal_times_[id] < min_wait &&
          environment.profile.loss_probability <= kMaxLossProbability) {
        first_violation_ = fmt::format("{} deposed the healthy primary {} of vswitch {} at {} us",
                                       successor.switch_name(), set->members(0).switch_name(), id,
                                       environment.get_time() / 1us);
      }
    }
  }
}

void LivenessChecker::check_final_state() {
  if (!first_violation_.empty()) {
    cluster_.environment.report_violation("liveness: {}", first_violation_);
  }
}

}  // namespace zinnia::simulation
