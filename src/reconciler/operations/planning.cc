#include "reconciler/operations/planning.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "planner/assignment.h"
#include "planner/consolidation.h"
#include "planner/evacuation.h"
#include "planner/primary_balance.h"
#include "planner/rebalance.h"
#include "planner/spread.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/fleet/chains.h"
#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/fleet/home_switches.h"
#include "reconciler/fleet/written_levels.h"
#include "reconciler/moves/slow_copies.h"
#include "reconciler/operations/remote_replica_planning.h"
#include "reconciler/operations/slice_snapshot.h"
#include "reconciler/replicas/survivor_rules.h"
#include "reconciler/sharding/scaling.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/settings.h"
#include "spec/request_text.h"

namespace zinnia::reconciler {
namespace {

using planner::Load;

// A consolidation uses this share of the CPU limit, because it knows only the present CPU load and
// exceeding the limit starts a spread.
constexpr double kConsolidatedCpuShare = 0.7;
// A rebalance moves an endpoint again within this time only to end an overload.
constexpr double kRebalanceCooldownS = 300;
constexpr Duration kPlanPollInterval = 10ms;
// Of MoveView.reason.
constexpr char kSpreadReasonPrefix[] = "spreads from ";

// A spike, such as that of a state copy, counts as just under `hot_utilization`.
double get_cpu_load(const Session& session, double hot_utilization) {
  return std::min(session.cpu_utilization,
                  std::max(session.average_cpu_utilization, hot_utilization - 0.001));
}

const proto::Member* find_planned_primary(const proto::ReplicaSet& set) {
  const auto member =
      std::ranges::find(set.members(), set.planned_primary_id(), &proto::Member::replica_id);
  return member != set.members().end() ? &*member : nullptr;
}

// The planner's input, with the records that its indexes stand for. It outlives changes of the
// cache.
class FleetSnapshot {
 public:
  FleetSnapshot(const Step& step, const proto::OperationRecord& operation)
      : state_(step.state),
        unix_time_s_(step.unix_time_s),
        operation_(operation),
        request_(operation_.view().request()),
        settings_(get_settings(step.store)) {
    fleet_.max_utilization = get_utilization_limits(settings_);
    if (request_.has_consolidate()) {
      fleet_.max_utilization[planner::kCpu] *= kConsolidatedCpuShare;
    }
    for (const proto::StoreRecord* record : retain_records(kSwitchPrefix)) {
      add_switch(record->switch_record().identity());
    }
    for (const proto::StoreRecord* record : retain_records(kVSwitchPrefix)) {
      add_vswitch(record->vswitch());
    }
    add_siblings();
    add_chains();
    if (chooses_sites()) {
      slices_.add_slices(unix_time_s_);
    }
    add_site_rtts();
    if (chooses_sites() && !request_.drain().allow_overload()) {
      slices_.add_contracts([this](const std::string& first, const std::string& second) {
        return fleet_.site_rtts_ms[find_index(sites_, first)][find_index(sites_, second)];
      });
    }
    if (request_.has_rebalance()) {
      add_background_cpu_load();
    }
    if (operation.view().id() != 0) {
      avoid_failed_targets();
    }
    if (operation.view().id() != 0 && request_.has_spread()) {
      pin_spread_vswitches();
    }
  }

  std::vector<std::string> list_sites_to_spread() const {
    const double hot = settings_.hot_utilization();
    std::vector<std::string> names;
    for (const planner::Index site : planner::list_sites_to_spread(
             fleet_, {{hot, hot, hot, fleet_.max_utilization[planner::kCpu]}})) {
      names.push_back(get_name(sites_, site));
    }
    return names;
  }

  size_t get_size() const { return fleet_.switches.size() + fleet_.vswitches.size(); }

  // Does not read the cluster state, so any thread may call it.
  void compute_plan() {
    if (chooses_sites()) {
      planner::complete_site_rtts(fleet_.site_rtts_ms);
    }
    plan_ = run_planner();
    fits_with_overload_ =
        !plan_.unplaced_vswitches.empty() && plan_evacuation(true).unplaced_vswitches.empty();
  }

  // Requires compute_plan().
  OperationPlan convert_plan() const {
    const planner::Plan& plan = plan_;
    OperationPlan result{.has_returns =
                             !plan.returned_vswitches.empty() || !plan.separated_vswitches.empty()};
    const planner::Assignment before(fleet_);
    for (const planner::Move& move : plan.moves) {
      const proto::Placement& placement = vswitches_[move.vswitch]->placement();
      if (state_.store.find_vswitch(placement.vswitch_id()) == nullptr) {
        continue;
      }
      proto::PlannedMove& planned = *result.moves.Add();
      planned.set_vswitch_id(placement.vswitch_id());
      planned.set_epoch(placement.current().epoch());
      planned.set_reason(describe_reason(before, move));
      for (const planner::Index host : move.replicas) {
        planned.add_switches(identities_[host]->name());
      }
    }
    add_standby_changes(plan, result);
    add_findings(plan, before, result);
    if (request_.has_drain()) {
      add_primary_blockers(result);
    }
    check_remote_replicas(state_, request_, result);
    slices_.convert_plan(plan, result);
    return result;
  }

 private:
  using NameIndexes = std::map<std::string, planner::Index>;

  std::vector<const proto::StoreRecord*> retain_records(std::string_view prefix) {
    std::vector<const proto::StoreRecord*> records;
    for (std::string key(prefix);
         RecordPointer record = state_.store.find_next_record(prefix, key);) {
      records.push_back(retained_records_.emplace_back(std::move(record)).get());
    }
    return records;
  }

  planner::Plan plan_evacuation(bool allow_overload) const {
    planner::EvacuationOptions options{request_.drain().allow_degraded(), allow_overload};
    for (const std::string& site : request_.drain().to_sites()) {
      options.target_sites.push_back(find_index(sites_, site));
    }
    return planner::plan_evacuation(fleet_, vacated_hosts_, options);
  }

  planner::Plan run_planner() const {
    if (request_.has_drain()) {
      return plan_evacuation(request_.drain().allow_overload());
    }
    const std::string& name = get_site_scope(request_);
    const planner::Index site = find_index(sites_, name);
    if (!name.empty() && site == planner::kNoIndex) {
      return {};
    }
    const planner::Index scope = name.empty() ? planner::kNoIndex : site;
    if (request_.primaries_only()) {
      return planner::plan_primary_balance(fleet_, scope);
    }
    if (request_.has_rebalance()) {
      return planner::plan_rebalance(fleet_, settings_.hot_utilization(), scope);
    }
    return request_.has_spread() ? planner::plan_spread(fleet_, scope)
                                 : planner::plan_consolidation(fleet_, scope);
  }

  bool is_excluded_site(const std::string& site) const {
    return std::ranges::count(operation_.excluded_sites(), site) != 0;
  }

  bool is_spread_site(const std::string& site) const {
    return request_.has_spread() && !is_excluded_site(site) &&
           (request_.spread().site().empty() || request_.spread().site() == site);
  }

  void add_standby_changes(const planner::Plan& plan, OperationPlan& result) const {
    if (request_.has_drain()) {
      result.vacated_switches.assign(operation_.vacated_switches().begin(),
                                     operation_.vacated_switches().end());
    }
    for (const planner::Index host : plan.vacated_switches) {
      result.vacated_switches.push_back(identities_[host]->name());
    }
    for (const planner::Index host : plan.activated_switches) {
      result.activated_switches.push_back(identities_[host]->name());
    }
    std::vector<std::string> stopped;
    std::vector<std::string> cordoned;
    for (size_t host = 0; host < identities_.size(); ++host) {
      if (!is_spread_site(identities_[host]->site())) {
        continue;
      }
      if (is_cordoned_by_consolidation(state_.store, identities_[host]->name())) {
        cordoned.push_back(identities_[host]->name());
      } else if (fleet_.switches[host].was_vacated) {
        (fleet_.switches[host].is_available ? result.activated_switches : stopped)
            .push_back(identities_[host]->name());
      }
    }
    std::ranges::merge(stopped, cordoned, std::back_inserter(result.missed_switches));
    if (!cordoned.empty()) {
      result.warnings.push_back(
          fmt::format("switches that stay cordoned until `zinnia uncordon --standby`: {}",
                      fmt::join(cordoned, ", ")));
    }
    if (!stopped.empty()) {
      result.warnings.push_back(fmt::format(
          "switches that stay on standby until they are started: {}", fmt::join(stopped, ", ")));
    }
  }

  void add_findings(const planner::Plan& plan, const planner::Assignment& before,
                    OperationPlan& result) const {
    if (fits_with_overload_) {
      result.blockers.push_back(fmt::format(
          "the remaining switches would exceed {:.0f}% of their CPU; add switches, or pass "
          "--allow-overload",
          100 * planner::kFullUtilization[planner::kCpu]));
    }
    for (const planner::Index vswitch : plan.unplaced_vswitches) {
      const planner::Index required_site = fleet_.vswitches[vswitch].required_site;
      const bool needs_target_sites =
          request_.drain().to_sites().empty() && required_site != planner::kNoIndex &&
          required_site == find_index(sites_, request_.drain().of().site());
      result.blockers.push_back(
          fmt::format("vswitch {}: no switch in service has the capacity, machine, site and RTT "
                      "that it needs{}",
                      state_.store.get_full_name(*vswitches_[vswitch]),
                      needs_target_sites ? "; --to-sites overrides its `site`" : "") +
          slices_.describe_contract_refusal(fleet_.vswitches[vswitch].slice));
    }
    for (const planner::Index host : plan.remaining_hotspots) {
      result.blockers.push_back(
          fmt::format("{} stays hot: no switch of its site can take its load, or the load has just "
                      "been moved{}",
                      describe_utilization(before, host),
                      describe_sharding_remedy(state_, identities_[host]->name())));
    }
    if (!plan.rack_majority_vswitches.empty()) {
      result.warnings.push_back(
          fmt::format("vswitches with a majority of their replicas in one rack afterwards: {}",
                      plan.rack_majority_vswitches.size()));
    }
    for (const planner::Index machine : plan.critical_machines) {
      result.warnings.push_back(
          fmt::format("afterwards, the loss of machine {} would overload the rest of its site or "
                      "its backups' site",
                      get_name(machines_, machine)));
    }
  }

  static planner::Index intern_name(NameIndexes& indexes, const std::string& name) {
    return indexes.try_emplace(name, indexes.size()).first->second;
  }

  static planner::Index find_index(const NameIndexes& indexes, const std::string& name) {
    const planner::Index* index = find_value(indexes, name);
    return index != nullptr ? *index : planner::kNoIndex;
  }

  static const std::string& get_name(const NameIndexes& indexes, planner::Index index) {
    return std::ranges::find(indexes, index, &NameIndexes::value_type::second)->first;
  }

  void add_switch(const proto::Hello& identity) {
    const auto& vacated = operation_.vacated_switches();
    const proto::Member process = state_.make_member(identity.name());
    const bool is_vacated = std::binary_search(vacated.begin(), vacated.end(), identity.name());
    if (is_vacated) {
      vacated_hosts_.push_back(identities_.size());
    }
    hosts_[identity.name()] = identities_.size();
    identities_.push_back(&identity);
    // A consolidation may reconsider the switches that it has put on standby itself.
    const bool is_standby =
        !is_vacated && is_on_standby(state_.store, identity) && !is_spread_site(identity.site());
    // A switch on standby that has replicas is still being emptied.
    const bool is_withheld =
        is_vacated ? request_.has_drain()
                   : is_standby && !state_.store.get_indexes()
                                        .vswitches_by_incarnation.get_values(identity.incarnation())
                                        .empty();
    // Only a drain may need its capacity.
    const bool is_stalling = stalling_machines_.contains(identity.machine());
    fleet_.switches.push_back(
        {.site = intern_name(sites_, identity.site()),
         .machine = intern_name(machines_, identity.machine()),
         .rack = identity.rack().empty() ? planner::kNoIndex
                                         : intern_name(racks_, get_rack_path(identity)),
         .capacity = convert_capacity(get_capacity(identity)),
         .is_available = state_.get_liveness(process) == Liveness::kAlive,
         .is_cordoned = identity.gateway() || is_withheld ||
                        (is_stalling && !request_.has_drain()) ||
                        is_excluded_site(identity.site()) || is_cordoned(state_.store, identity) ||
                        !check_written_level(state_, identity.name()).ok(),
         .is_standby = is_standby,
         .was_vacated = was_vacated(state_.store, identity.name()),
         .is_stalling = is_stalling});
  }

  // After a restore, a record may name a switch that has not registered. That switch is added as
  // unavailable, without a site.
  planner::Index intern_host(const std::string& name) {
    if (!hosts_.contains(name)) {
      unregistered_identities_.emplace_back().set_name(name);
      add_switch(unregistered_identities_.back());
    }
    return find_index(hosts_, name);
  }

  void add_vswitch(const proto::VSwitchRecord& record) {
    const proto::Placement& placement = record.placement();
    vswitches_.push_back(&record);
    planner::VSwitch& vswitch = fleet_.vswitches.emplace_back();
    // A restarted member is about to be replaced by a repair or a recovery.
    for (const proto::Member* member : list_replicas(placement)) {
      vswitch.replicas.push_back(intern_host(member->switch_name()));
      vswitch.is_pinned |= state_.is_gone(*member) && !request_.has_drain();
    }
    vswitch.is_pinned |= !is_idle(record) || !fleet_.switches[vswitch.replicas[0]].is_available;
    vswitch.has_requested_primary = is_at_requested_switch(state_.store, record);
    // A failback is due, or the planned primary has given up its role because of its faults.
    if (const proto::Member* planned = find_planned_primary(placement.current());
        request_.primaries_only() && planned != &get_primary(placement.current())) {
      vswitch.is_pinned = true;
      if (planned != nullptr) {
        fleet_.switches[intern_host(planned->switch_name())].is_cordoned = true;
      }
    }
    vswitch.is_in_cooldown = is_in_cooldown(record.rebalanced_at_s(), unix_time_s_);
    for (const std::string& name : record.home_switches()) {
      vswitch.home.push_back(find_index(hosts_, name));
    }
    vswitch.ids = {placement.vswitch_id()};
    Resources demand = state_.get_demand(placement);
    demand.raise_to(state_.get_commitment(placement));
    if (request_.has_consolidate()) {
      Resources peak = state_.load_history.get_peak(state_.store, placement.vswitch_id());
      peak.cpu = 0;
      demand.raise_to(peak);
    }
    vswitch.primary_load = convert_usage(demand);
    vswitch.backup_load = convert_usage(get_backup_demand(demand));
    // No plan moves these. They leave a switch that is out of service by themselves.
    for (const proto::Learner& remote : placement.remote_replicas()) {
      const planner::Index host = intern_host(remote.member().switch_name());
      fleet_.switches[host].background = fleet_.switches[host].background + vswitch.backup_load;
    }

    const proto::SliceSpec& slice = state_.store.get_slice_of(record).spec();
    vswitch.site_diversity = slice.site_diversity();
    const auto spec = std::ranges::find(slice.vswitches(), state_.store.get_config(record).name(),
                                        &proto::VSwitchSpec::name);
    if (spec != slice.vswitches().end() && !spec->site().empty()) {
      vswitch.required_site = intern_name(sites_, spec->site());
      vswitch.is_displaced_from_site = is_displaced_from_site(state_.store, record);
    }
    if (request_.has_drain() && !placement.pending().members().empty()) {
      // The drain has to place what the move in progress leaves.
      vswitch.replicas = {intern_host(get_primary(placement.pending()).switch_name())};
      for (const proto::Member* backup : list_backups(placement.pending())) {
        vswitch.replicas.push_back(intern_host(backup->switch_name()));
      }
    }
  }

  void add_siblings() {
    std::map<EndpointId, std::vector<planner::Index>> shards_by_vswitch;
    for (planner::Index index = 0; index < vswitches_.size(); ++index) {
      const proto::VSwitchRecord& record = *vswitches_[index];
      const proto::SliceRecord::VSwitch& entry =
          get_vswitch_entry(state_.store.get_slice_of(record), record.placement().vswitch_id());
      if (entry.has_shards()) {
        shards_by_vswitch[entry.id()].push_back(index);
      }
    }
    for (const auto& [id, shards] : shards_by_vswitch) {
      for (const planner::Index index : shards) {
        std::ranges::remove_copy(shards, std::back_inserter(fleet_.vswitches[index].siblings),
                                 index);
      }
    }
  }

  void add_chains() {
    absl::flat_hash_map<EndpointId, planner::Index> indexes;
    for (planner::Index index = 0; index < vswitches_.size(); ++index) {
      indexes[vswitches_[index]->placement().vswitch_id()] = index;
    }
    for (planner::Index index = 0; index < vswitches_.size(); ++index) {
      for (const proto::VSwitchRecord* other : list_chain(state_.store, *vswitches_[index])) {
        fleet_.vswitches[index].chain.push_back(indexes.at(other->placement().vswitch_id()));
      }
    }
  }

  void add_primary_blockers(OperationPlan& result) const {
    for (size_t index = 0; index < vswitches_.size(); ++index) {
      const std::vector<planner::Index>& replicas = fleet_.vswitches[index].replicas;
      if (std::ranges::find_first_of(replicas, vacated_hosts_) == replicas.end()) {
        continue;
      }
      const proto::Member& primary = state_.get_acting_primary(vswitches_[index]->placement());
      if (!state_.is_gone(primary) && state_.is_reachable(primary)) {
        continue;
      }
      if (std::ranges::count(vacated_hosts_, find_index(hosts_, primary.switch_name())) != 0 &&
          can_depose_primary(state_, *vswitches_[index])) {
        result.warnings.push_back(
            fmt::format("vswitch {} first needs a new primary, because switch {} is not connected",
                        state_.store.get_full_name(*vswitches_[index]), primary.switch_name()));
      } else {
        result.blockers.push_back(
            fmt::format("vswitch {} cannot move: its primary on switch {} is unreachable",
                        state_.store.get_full_name(*vswitches_[index]), primary.switch_name()));
      }
    }
  }

  bool chooses_sites() const {
    return request_.has_drain() || request_.has_rebalance() || request_.has_spread();
  }

  void add_site_rtts() {
    fleet_.site_rtts_ms.resize(sites_.size());
    if (chooses_sites()) {
      for (const auto& [from_name, from] : sites_) {
        fleet_.site_rtts_ms[from].resize(sites_.size());
        for (const auto& [to_name, to] : sites_) {
          fleet_.site_rtts_ms[from][to] =
              state_.load_history.get_site_rtt_ms(state_.store, from_name, to_name);
        }
      }
    }
  }

  // Preemption makes a switch hot too, although no endpoint is charged for it.
  void add_background_cpu_load() {
    const planner::Assignment assignment(fleet_);
    for (planner::Index host = 0; host < identities_.size(); ++host) {
      const Session* session = state_.observations.find_session(identities_[host]->incarnation());
      if (session != nullptr) {
        fleet_.switches[host].background[planner::kCpu] +=
            std::max(get_cpu_load(*session, settings_.hot_utilization()),
                     slices_.get_committed_share(*identities_[host])) -
            assignment.get_usage(host)[planner::kCpu];
      }
    }
  }

  // Whether the site of `move`'s target has enough switches for its replicas there, apart from
  // `avoided_hosts` and `further_hosts`.
  bool has_other_targets(const proto::MoveView& move,
                         const std::vector<planner::Index>& avoided_hosts,
                         std::span<const planner::Index> further_hosts) const {
    const std::string& site = state_.get_identity(move.target()).site();
    ptrdiff_t host_count = 0;
    for (planner::Index host = 0; host < identities_.size(); ++host) {
      host_count += static_cast<ptrdiff_t>(
          identities_[host]->site() == site && fleet_.switches[host].is_in_service() &&
          std::ranges::count(avoided_hosts, host) + std::ranges::count(further_hosts, host) == 0);
    }
    return host_count > std::ranges::count_if(move.backups(), [&](const std::string& name) {
             return state_.get_identity(name).site() == site;
           });
  }

  std::vector<planner::Index> list_switches_on_machines(
      const std::vector<planner::Index>& hosts) const {
    std::vector<planner::Index> neighbors;
    for (planner::Index other = 0; other < fleet_.switches.size(); ++other) {
      if (std::ranges::any_of(hosts, [&](planner::Index host) {
            return host != planner::kNoIndex &&
                   fleet_.switches[host].machine == fleet_.switches[other].machine;
          })) {
        neighbors.push_back(other);
      }
    }
    return neighbors;
  }

  void avoid_failed_targets() {
    // Since the last commit. Concurrent moves may have caused a first failed proof.
    std::set<EndpointId> retried_ids;
    std::map<EndpointId, std::vector<planner::Index>> avoided;
    std::map<std::pair<EndpointId, planner::Index>, size_t> failed_promotion_counts;
    for (const uint64_t id : state_.store.list_move_ids(operation_)) {
      const proto::MoveRecord& move = *state_.store.find_move(id);
      const proto::MoveView& view = move.view();
      if (view.state() == proto::MoveView::STATE_COMMITTED) {
        retried_ids.clear();
      } else if (view.state() == proto::MoveView::STATE_ABORTED) {
        std::vector<std::string> names(view.backups().begin(), view.backups().end());
        names.push_back(view.target());
        std::vector<planner::Index> hosts;
        for (const std::string& name : names) {
          if (name != view.source() && std::ranges::count(view.former_backups(), name) == 0) {
            hosts.push_back(find_index(hosts_, name));
          }
        }
        if (view.detail().starts_with(kSlowCopyDetailPrefix)) {
          hosts = list_switches_on_machines(hosts);
        }
        // A return never uses an avoided switch, and the cause may be one switch, or the link
        // between the sites.
        std::vector<planner::Index>& avoided_hosts = avoided[move.vswitch_id()];
        if (view.reason().starts_with(kReturnReasonPrefix) &&
            state_.get_identity(view.source()).site() !=
                state_.get_identity(view.target()).site() &&
            !has_other_targets(view, avoided_hosts, hosts)) {
          const std::array target{find_index(hosts_, view.target())};
          const auto failed_host = std::ranges::find_if(hosts, [&](planner::Index host) {
            return host < identities_.size() &&
                   view.detail().starts_with(fmt::format("switch {} ", identities_[host]->name()));
          });
          if (failed_host != hosts.end()) {
            hosts = {*failed_host};
          } else if (has_other_targets(view, avoided_hosts, target)) {
            hosts = {target[0]};
          } else if (retried_ids.insert(move.vswitch_id()).second) {
            hosts.clear();
          }
        }
        avoided_hosts.insert(avoided_hosts.end(), hosts.begin(), hosts.end());
        if (std::ranges::count(view.former_backups(), view.target()) != 0) {
          ++failed_promotion_counts[{move.vswitch_id(), find_index(hosts_, view.target())}];
        }
      }
    }
    // A single failure is attributed to the move's new members, not to the promoted backup.
    for (const auto& [promotion, count] : failed_promotion_counts) {
      if (count > 1) {
        std::fill_n(std::back_inserter(avoided[promotion.first]), count, promotion.second);
      }
    }
    for (size_t index = 0; index < vswitches_.size(); ++index) {
      if (auto* hosts = find_value(avoided, vswitches_[index]->placement().vswitch_id())) {
        fleet_.vswitches[index].avoided_switches = std::move(*hosts);
      }
    }
  }

  // Otherwise each further plan would return them and spread them again, as their load varies.
  void pin_spread_vswitches() {
    std::set<EndpointId> ids;
    for (const uint64_t id : state_.store.list_move_ids(operation_)) {
      const proto::MoveRecord& move = *state_.store.find_move(id);
      if (move.view().state() == proto::MoveView::STATE_COMMITTED &&
          move.view().reason().starts_with(kSpreadReasonPrefix)) {
        ids.insert(move.vswitch_id());
      }
    }
    for (size_t index = 0; index < vswitches_.size(); ++index) {
      fleet_.vswitches[index].is_pinned |=
          ids.contains(vswitches_[index]->placement().vswitch_id());
    }
  }

  std::string describe_utilization(const planner::Assignment& assignment,
                                   planner::Index host) const {
    constexpr std::array kNames{"flow capacity", "packet capacity", "memory", "CPU"};
    const auto get_share = [&](planner::Resource resource) {
      return assignment.get_usage(host)[resource] / fleet_.switches[host].capacity[resource];
    };
    const planner::Resource resource = std::ranges::max(planner::kResources, {}, get_share);
    return fmt::format("switch {} at {:.0f}% of its {}", identities_[host]->name(),
                       100 * get_share(resource), kNames.at(resource));
  }

  std::string describe_reason(const planner::Assignment& before, const planner::Move& move) const {
    if (std::ranges::binary_search(plan_.returned_vswitches, move.vswitch)) {
      return "returns displaced replicas";
    }
    if (std::ranges::binary_search(plan_.separated_vswitches, move.vswitch)) {
      return "separates replicas that share a rack";
    }
    const std::vector<planner::Index>& former = fleet_.vswitches[move.vswitch].replicas;
    const auto departed = std::ranges::find_if(
        former, [&](planner::Index host) { return std::ranges::count(move.replicas, host) == 0; });
    const planner::Index host = departed != former.end() ? *departed : former.front();
    if (request_.primaries_only()) {
      return "evens out the primaries, or joins its chain";
    }
    if (request_.has_rebalance()) {
      return "relieves " + describe_utilization(before, host);
    }
    if (request_.has_spread()) {
      return kSpreadReasonPrefix + describe_utilization(before, host);
    }
    if (request_.has_drain() &&
        std::ranges::find_first_of(former, vacated_hosts_) == former.end()) {
      return "frees capacity on switch " + identities_[host]->name();
    }
    return fmt::format("{} switch {}", request_.has_drain() ? "drains" : "consolidates from",
                       identities_[host]->name());
  }

  const ClusterState& state_;
  const double unix_time_s_;
  const proto::OperationRecord operation_;
  const proto::OperationRequest& request_;
  const proto::PlannerSettings settings_;
  const std::set<std::string> stalling_machines_ = state_.observations.list_stalling_machines();
  planner::Fleet fleet_;
  std::deque<proto::Hello> unregistered_identities_;
  std::vector<const proto::Hello*> identities_;
  std::vector<const proto::VSwitchRecord*> vswitches_;
  SliceSnapshot slices_{{state_, operation_, fleet_, identities_, vswitches_,
                         [this](const std::string& name) { return intern_host(name); }}};
  NameIndexes hosts_;
  NameIndexes machines_;
  NameIndexes racks_;
  NameIndexes sites_;
  std::vector<planner::Index> vacated_hosts_;
  std::vector<RecordPointer> retained_records_;
  planner::Plan plan_;
  // A drain has unplaced vswitches only because of the CPU limit.
  bool fits_with_overload_ = false;
};

// Identifies the inputs whose change invalidates a plan.
std::string make_plan_key(const StoreCache& store, const proto::OperationRecord& operation) {
  return fmt::format("{} {} {} {} {}", store.get_generation(), store.get_mod_revision(kFleetKey),
                     store.get_mod_revision(get_operation_key(operation)),
                     fmt::join(operation.vacated_switches(), ","),
                     operation.view().request().SerializeAsString());
}

}  // namespace

struct PlanJob {
  std::function<OperationPlan()> convert_plan;
  bool is_complete = false;
};

OperationPlan plan_operation(Step& step, const proto::OperationRecord& operation) {
  PlanQueue& queue = *step.plan_queue;
  const std::string key = make_plan_key(step.store, operation);
  std::shared_ptr<PlanJob>& job = (*step.plan_cache)[key];
  if (const auto* running = find_value(queue.running_jobs, key); running != nullptr && !job) {
    job = *running;
  }
  if (!job) {
    const auto snapshot = std::make_shared<FleetSnapshot>(step, operation);
    if (snapshot->get_size() <= queue.max_inline_size) {
      snapshot->compute_plan();
      return snapshot->convert_plan();
    }
    job = queue.running_jobs[key] =
        std::make_shared<PlanJob>(PlanJob{[snapshot] { return snapshot->convert_plan(); }});
    queue.output.push_back(
        {.run = [snapshot] { snapshot->compute_plan(); },
         .on_completion = [&queue,
                           key] { queue.running_jobs.extract(key).mapped()->is_complete = true; }});
  }
  if (job->is_complete) {
    return job->convert_plan();
  }
  step.awaits_plan = true;
  step.schedule_retry(kPlanPollInterval);
  return {};
}

OperationPlan plan_request(Step& step, const proto::OperationRequest& request) {
  proto::OperationRecord operation;
  *operation.mutable_view()->mutable_request() = request;
  return plan_operation(step, operation);
}

std::vector<std::string> list_sites_to_spread(const Step& step) {
  return FleetSnapshot(step, proto::OperationRecord::default_instance()).list_sites_to_spread();
}

bool is_in_cooldown(double rebalanced_at_s, double unix_time_s) {
  return rebalanced_at_s != 0 && unix_time_s < rebalanced_at_s + kRebalanceCooldownS;
}

bool has_hotspot(const ClusterState& state, double hot_utilization) {
  return std::ranges::any_of(state.observations.get_sessions(), [&](const auto& entry) {
    const Session& session = entry.second;
    Load usage = convert_usage(sum_usage(session));
    usage[planner::kCpu] = get_cpu_load(session, hot_utilization);
    return session.reachable &&
           planner::compute_utilization(usage, convert_capacity(get_capacity(session.identity))) >
               hot_utilization;
  });
}

}  // namespace zinnia::reconciler
