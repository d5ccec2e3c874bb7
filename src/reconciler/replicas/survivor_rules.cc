#include "reconciler/replicas/survivor_rules.h"

#include <algorithm>

#include "reconciler/fleet/copy_failures.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/endpoint_groups.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

using proto::Placement;
using proto::ReplicaStatus;
using Action = RecoveryDecision::Action;

// Whether a later commit than this log's last record needs a later view.
bool holds_whole_view(const ReplicaStatus& status) {
  return status.is_log_term_primary() || status.log_term() == 0;
}

View get_accepted_view(const proto::LinkStatus& link) {
  return {link.accepted_epoch(), link.accepted_term()};
}

// Two vswitches may share several links.
std::vector<const proto::LinkStatus*> list_links(const ReplicaStatus& status, EndpointId peer_id) {
  std::vector<const proto::LinkStatus*> links;
  for (const proto::LinkStatus& link : status.links()) {
    if (link.peer_id() == peer_id) {
      links.push_back(&link);
    }
  }
  return links;
}

// Whether a recovery of a neighbor has since discarded a view from which the log holds input.
bool holds_discarded_input(const StoreCache& store, const ReplicaStatus& status) {
  return std::ranges::any_of(status.links(), [&](const proto::LinkStatus& link) {
    const proto::VSwitchRecord* neighbor = store.find_vswitch(link.peer_id());
    return neighbor != nullptr && is_discarded(*neighbor, get_accepted_view(link));
  });
}

// A restore, unlike a rebuild, adds more than one to the store's generation and may forget
// versions.
bool is_latest_version(const StoreCache& store, uint64_t stored_version) {
  return (stored_version >> 32) + 1 >= store.get_generation();
}

std::vector<proto::Member> list_slice_gateways(const StoreCache& store,
                                               const proto::VSwitchRecord& vswitch) {
  std::vector<proto::Member> gateways;
  for (const EndpointId id : store.get_slice_of(vswitch).attachment_ids()) {
    if (const proto::AttachmentRecord* attachment = store.find_attachment(id)) {
      std::ranges::move(list_active_gateways(*attachment), std::back_inserter(gateways));
    }
  }
  return gateways;
}

// The complete replicas of one vswitch that have answered its fence.
class FencedReplicas {
 public:
  FencedReplicas(const ClusterState& state, const proto::VSwitchRecord& record, Evidence evidence)
      : state(state),
        record(record),
        placement(record.placement()),
        evidence(evidence),
        members_(list_named_members(placement)) {
    std::erase_if(members_, [&](const proto::Member* member) {
      return !has_answered(*member) || !state.has_complete_replica(placement, *member) ||
             is_remote_replica(placement, *member);
    });
  }

  // Ignores the replicas that are cut off from every sender, and returns whether there were any.
  // That equals a lost answer, so it is safe. A broken path between two replicas' own switches does
  // not show which is the isolated one, so without other senders the slice's gateways decide.
  // They stop probing a switch that their own neighbors have left, and those then decide.
  bool ignore_isolated_replicas() {
    const std::vector<proto::Member> senders =
        remove_inconclusive_peers(state.list_senders(record));
    if (!senders.empty()) {
      return ignore_replicas_cut_from(senders);
    }
    return ignore_replicas_cut_from(
               remove_inconclusive_peers(list_slice_gateways(state.store, record))) ||
           ignore_replicas_cut_from(list_working_neighbors());
  }

  // The same for a primary whose copies keep failing, unless the present one makes progress.
  bool ignore_failing_primary() {
    const bool has_progress =
        state.count_copied_entries(placement, true) != 0 ||
        std::ranges::any_of(placement.learners(), [&](const proto::Learner& learner) {
          return state.has_complete_replica(placement, learner.member());
        });
    return has_primary_failed_copies(record) && !has_progress &&
           std::erase(members_, &get_primary(placement.current())) != 0;
  }

  const ReplicaStatus& get_status(const proto::Member& member) const {
    return state.get_replica_status(placement, member);
  }

  // A learner's answer limits what may have committed, but it may lack outputs that a survivor
  // needs.
  bool has_been_member(const proto::Member& member) const {
    const ReplicaId id = member.replica_id();
    return (has_replica(get_voting_set(record), id) && !lacks_handoff(get_status(member))) ||
           has_replica(record.previous_set(), id) ||
           (record.has_superseded_set() && id == get_primary(placement.current()).replica_id());
  }

  // Learners come last, and of equal logs the first in the placement wins. Positions are current
  // only after a fence, and a survivor's report may predate its epoch.
  const proto::Member* find_latest_log() const {
    const auto latest = std::ranges::max_element(members_, {}, [&](const proto::Member* member) {
      const ReplicaStatus& status = get_status(*member);
      return std::tuple(member->replica_id() == placement.survivor_id(), has_been_member(*member),
                        get_log_view(status),
                        evidence == Evidence::kFenced ? status.log_position() : 0,
                        status.is_log_term_primary());
    });
    return latest != members_.end() ? *latest : nullptr;
  }

  // A set is recorded as soon as one replica has the handoff, and that one may be lost.
  bool lacks_handoff(const ReplicaStatus& status) const {
    return placement.origin() == Placement::ORIGIN_HANDOFF &&
           status.log_epoch() < placement.current().epoch();
  }

  // Whether every commit, past or future, needs one of these replicas, of which `latest` has the
  // most recent log.
  bool intersects_all_commits(const proto::Member& latest) const {
    const Epoch epoch = get_status(latest).log_epoch();
    // A later epoch than the current set's is an earlier survivor's, or unknown after a restore.
    const bool covers_current = epoch > placement.current().epoch()
                                    ? record.has_superseded_set()
                                    : intersects_majorities(get_voting_set(record));
    const bool covers_previous =
        !lacks_handoff(get_status(latest)) ||
        (epoch >= record.previous_set().epoch() && intersects_majorities(record.previous_set()));
    return covers_previous && covers_current &&
           (!may_have_handed_off() || intersects_majorities(placement.pending()));
  }

  // The switches that may still answer with a replica that matters.
  std::set<std::string> list_awaited_switches() const {
    const proto::Member* latest = find_latest_log();
    const bool needs_former_member = latest != nullptr && lacks_handoff(get_status(*latest));
    const bool needs_pending = may_have_handed_off();
    std::set<std::string> names;
    for (const proto::Member* member : list_named_members(placement)) {
      const ReplicaId id = member->replica_id();
      if (!state.is_gone(*member) && !has_answered(*member) &&
          (state.is_reachable(*member) || needs_former_member ||
           (latest == nullptr && is_remote_replica(placement, *member)) ||
           has_replica(placement.current(), id) || has_replica(get_voting_set(record), id) ||
           (needs_pending && has_replica(placement.pending(), id)))) {
        names.insert(member->switch_name());
      }
    }
    return names;
  }

  const ClusterState& state;
  const proto::VSwitchRecord& record;
  const Placement& placement;
  const Evidence evidence;

 private:
  std::vector<proto::Member> remove_inconclusive_peers(std::vector<proto::Member> peers) const {
    std::erase_if(peers, [&](const proto::Member& peer) {
      const proto::Member* member = find_named_member(placement, peer.incarnation());
      return !state.is_responsive(peer) ||
             (member != nullptr && !is_remote_replica(placement, *member));
    });
    return peers;
  }

  std::vector<proto::Member> list_working_neighbors() const {
    std::vector<proto::Member> primaries;
    for (const EndpointId id : list_peer_ids(state.store, record)) {
      if (const proto::VSwitchRecord* neighbor = state.store.find_vswitch(id)) {
        const ReplicaStatus& status = state.get_primary_status(neighbor->placement());
        if (status.replica_id() != 0 && !status.lacks_majority()) {
          primaries.push_back(state.get_acting_primary(neighbor->placement()));
        }
      }
    }
    return primaries;
  }

  bool ignore_replicas_cut_from(const std::vector<proto::Member>& peers) {
    const auto is_isolated = [&](const proto::Member* member) {
      return std::ranges::all_of(
          peers, [&](const proto::Member& peer) { return state.is_path_broken(peer, *member); });
    };
    return !peers.empty() && std::erase_if(members_, is_isolated) != 0;
  }

  bool has_answered(const proto::Member& member) const {
    if (!state.is_reachable(member) || evidence == Evidence::kPredicted) {
      return state.is_responsive(member);
    }
    const ReplicaStatus& status = get_status(member);
    return status.replica_id() != 0
               ? status.fence_epoch() == placement.fence_epoch()
               : state.get_switch_status(placement, member).placement_version() >=
                     placement.version();
  }

  bool intersects_majorities(const proto::ReplicaSet& set) const {
    return intersects_every_majority(set, std::ranges::count_if(members_, [&](const auto* member) {
                                       return has_replica(set, member->replica_id());
                                     }));
  }

  bool may_have_handed_off() const {
    if (!is_handoff_possible(placement) || state.is_handoff_refused(placement)) {
      return false;
    }
    // A survivor decides its handoff alone.
    const bool is_source_fenced =
        record.has_superseded_set()
            ? std::ranges::count(members_, &get_primary(placement.current())) != 0
            : intersects_majorities(placement.current());
    return !is_source_fenced || std::ranges::any_of(members_, [&](const proto::Member* member) {
      const ReplicaStatus& status = get_status(*member);
      return std::max(status.log_epoch(), status.undecided_epoch()) >= placement.pending().epoch();
    });
  }

  MemberList members_;
};

// Proves that nothing which the unfenced members may have committed has had, or can have, an effect
// outside them: every neighbor enforces the fence and has accepted no view above the survivor's.
class NeighborProof {
 public:
  // In order of precedence.
  enum class Result { kProved, kIncomplete, kRefuted };

  explicit NeighborProof(RecoveryDecision& decision) : decision_(decision) {}

  // Adds the vswitch, and the neighbors on whose survivors it depends, to the decision's group.
  Result prove_survivor(const FencedReplicas& replicas) {
    const proto::Member* survivor = replicas.find_latest_log();
    if (survivor == nullptr || !replicas.has_been_member(*survivor)) {
      return Result::kRefuted;
    }
    decision_.group[replicas.placement.vswitch_id()] = survivor;
    const ReplicaStatus& status = replicas.get_status(*survivor);
    const StoreCache& store = replicas.state.store;
    const bool has_discarded_input =
        has_usable_links(replicas, status) && holds_discarded_input(store, status);
    if (replicas.intersects_all_commits(*survivor)) {
      // The recovery of a group discards views that have exchanged packets with each other.
      return has_discarded_input && is_discarded(replicas.record, get_log_view(status))
                 ? Result::kRefuted
                 : Result::kProved;
    }
    // An empty log does not say which generations of the neighbors its successors may have met.
    if (!holds_whole_view(status) || has_discarded_input ||
        (has_usable_links(replicas, status) && status.links().empty())) {
      return Result::kRefuted;
    }
    // The store has term 1 of a set before that term starts.
    const proto::ReplicaSet& current = replicas.placement.current();
    if (!knows_all_witnesses(replicas, status) ||
        (current.term() > 1 && View{current.epoch(), current.term()} > get_log_view(status))) {
      return Result::kRefuted;
    }
    Result result = Result::kProved;
    for (const EndpointId id : list_peer_ids(store, replicas.record)) {
      if (const proto::AttachmentRecord* attachment = store.find_attachment(id)) {
        result = std::max(result, attachment->update().has_lanes()
                                      ? check_lanes(replicas, status, *attachment)
                                      : check_gateway(replicas, status, *attachment));
      } else if (const proto::VSwitchRecord* neighbor = store.find_vswitch(id)) {
        result = std::max(result, check_vswitch(replicas, status, *neighbor));
      } else {
        return Result::kRefuted;
      }
    }
    return result;
  }

 private:
  // Only a primary reports links before a fence, and a prediction must not fail because of the
  // fence.
  static bool has_usable_links(const FencedReplicas& replicas, const ReplicaStatus& survivor) {
    return replicas.evidence == Evidence::kFenced || survivor.role() == ReplicaStatus::ROLE_PRIMARY;
  }

  // Whether the neighbor has lost its memory of the link since the survivor last used it.
  static bool has_link_restarted(const FencedReplicas& replicas, const ReplicaStatus& survivor,
                                 EndpointId neighbor_id, uint32_t generation) {
    return has_usable_links(replicas, survivor) &&
           std::ranges::any_of(list_links(survivor, neighbor_id), [&](const auto* link) {
             return link->peer_generation() != generation;
           });
  }

  static bool has_committed_version(const FencedReplicas& replicas, const ReplicaStatus& survivor,
                                    EndpointId peer_id, uint64_t version) {
    return is_latest_version(replicas.state.store, version) &&
           ((!has_usable_links(replicas, survivor) && survivor.links().empty()) ||
            std::ranges::any_of(list_links(survivor, peer_id), [&](const auto* link) {
              return link->committed_peer_version() == version;
            }));
  }

  // Whether the steps of a shard map after `committed_version` can hide no view above that of
  // `survivor`. Each rests on reports of recorded views, and a merge removes its source only when
  // the views that the source has accepted are recorded. See transfer_reports.h.
  static bool are_later_steps_recorded(const FencedReplicas& replicas,
                                       const ReplicaStatus& survivor, uint64_t committed_version) {
    const ClusterState& state = replicas.state;
    return survivor.is_log_term_primary() &&
           get_log_view(survivor) >= get_recorded_view(replicas.placement) &&
           state.store.is_lossless_since(committed_version);
  }

  // Whether the store still lists every lane that has existed since the last commit of `survivor`.
  static bool has_kept_all_lanes(const FencedReplicas& replicas, const ReplicaStatus& survivor,
                                 const proto::AttachmentRecord& attachment) {
    const auto follows_last_removal = [&](const proto::LinkStatus* link) {
      const uint64_t version = link->committed_peer_version();
      return version != 0 && version >= attachment.lane_removal_version() &&
             replicas.state.store.is_lossless_since(version);
    };
    return std::ranges::any_of(attachment.update().lanes().members(), [&](const auto& lane) {
      return std::ranges::any_of(list_links(survivor, lane.endpoint_id()), follows_last_removal);
    });
  }

  // Whether the store's neighbors, siblings and lanes are all that a view above that of `survivor`
  // can have served. Such a view starts from the survivor's committed configuration and groups.
  static bool knows_all_witnesses(const FencedReplicas& replicas, const ReplicaStatus& survivor) {
    const StoreCache& store = replicas.state.store;
    const proto::SliceRecord& slice = store.get_slice_of(replicas.record);
    const proto::VSwitchConfig& config = store.get_config(replicas.record);
    const auto follows_recorded_steps = [&](const proto::LinkStatus* link) {
      return are_later_steps_recorded(replicas, survivor, link->committed_peer_version());
    };
    const auto knows_group = [&](const proto::Port& port) {
      const proto::AttachmentRecord* attachment = store.find_attachment(port.peer_id());
      const proto::EndpointGroup& group =
          attachment != nullptr ? attachment->update().lanes() : get_group(slice, port.peer_id());
      if (group.members().empty()) {
        return !group.is_lane_group();
      }
      const EndpointId first_id = group.members(0).endpoint_id();
      return has_committed_version(replicas, survivor, first_id, group.version()) ||
             (attachment != nullptr
                  ? has_kept_all_lanes(replicas, survivor, *attachment)
                  : std::ranges::any_of(list_links(survivor, first_id), follows_recorded_steps));
    };
    const uint64_t map_version = get_group(slice, replicas.placement.vswitch_id()).version();
    const bool knows_siblings =
        survivor.shard_map_version() == map_version
            ? map_version == 0 || is_latest_version(store, map_version)
            : are_later_steps_recorded(replicas, survivor, survivor.shard_map_version());
    return survivor.committed_config_version() == config.version() &&
           is_latest_version(store, config.version()) && knows_siblings &&
           std::ranges::all_of(config.ports(), knows_group);
  }

  // Whether the members of a movable attachment are all the gateways that a later view can have
  // used. That view's log has every version of the attachment that the survivor has committed.
  static bool knows_all_gateways(const FencedReplicas& replicas, const ReplicaStatus& survivor,
                                 const proto::AttachmentRecord& attachment) {
    const proto::AttachmentUpdate& update = attachment.update();
    return std::ranges::all_of(list_named_members(replicas.placement),
                               &proto::Member::checks_logged_gateways) &&
           has_committed_version(replicas, survivor, update.attachment_id(), update.version());
  }

  Result await_switch(const std::string& switch_name) {
    decision_.awaited_switches.insert(switch_name);
    return Result::kIncomplete;
  }

  // `links` are the neighbor's ends, as `reporter` reports them.
  Result check_links(const FencedReplicas& replicas, const ReplicaStatus& survivor,
                     const proto::Member& reporter,
                     const std::vector<const proto::LinkStatus*>& links) {
    bool is_enforced = !links.empty();
    for (const proto::LinkStatus* link : links) {
      if (get_accepted_view(*link) > get_log_view(survivor)) {
        return Result::kRefuted;
      }
      is_enforced &= link->fence_epoch() == replicas.placement.fence_epoch();
    }
    const bool has_answered = replicas.evidence == Evidence::kFenced
                                  ? is_enforced
                                  : replicas.state.is_responsive(reporter);
    return has_answered ? Result::kProved : await_switch(reporter.switch_name());
  }

  Result check_gateway(const FencedReplicas& replicas, const ReplicaStatus& survivor,
                       const proto::AttachmentRecord& attachment) {
    const proto::AttachmentUpdate& update = attachment.update();
    if (has_link_restarted(replicas, survivor, update.attachment_id(), update.generation()) ||
        (is_movable(update.spec()) && !knows_all_gateways(replicas, survivor, attachment))) {
      return Result::kRefuted;
    }
    const ClusterState& state = replicas.state;
    Result result = check_links(replicas, survivor, make_gateway_member(attachment),
                                {&get_link_status(state.get_attachment_status(attachment),
                                                  replicas.placement.vswitch_id())});
    // Another primary may have let any standby take over.
    for (const proto::Member& gateway : update.members()) {
      const proto::AttachmentStatus& status = state.get_attachment_status(attachment, gateway);
      const bool is_active = gateway.incarnation() == update.incarnation();
      const View expected_view = is_active ? View{update.epoch(), update.term()} : View{};
      if (state.is_gone(gateway) ||
          (status.version() != 0 && View{status.epoch(), status.term()} != expected_view)) {
        return Result::kRefuted;
      }
      result = std::max(result, check_links(replicas, survivor, gateway, {&status.link()}));
    }
    return result;
  }

  Result check_lanes(const FencedReplicas& replicas, const ReplicaStatus& survivor,
                     const proto::AttachmentRecord& attachment) {
    const ClusterState& state = replicas.state;
    Result result = Result::kProved;
    for (const proto::Member& gateway : list_active_gateways(attachment)) {
      const proto::LinkStatus& link = get_link_status(
          state.get_attachment_status(attachment, gateway), replicas.placement.vswitch_id());
      // A gateway whose lane is evicted may stay down for days, and must not block the recovery.
      const bool is_lost =
          !state.is_responsive(gateway) &&
          std::ranges::all_of(
              list_links(survivor, get_lane(attachment.update(), gateway).endpoint_id()),
              [](const proto::LinkStatus* lane) { return lane->peer_generation() == 0; });
      result = std::max(result, is_lost || state.is_gone(gateway)
                                    ? Result::kRefuted
                                    : check_links(replicas, survivor, gateway, {&link}));
    }
    return result;
  }

  Result check_vswitch(const FencedReplicas& replicas, const ReplicaStatus& survivor,
                       const proto::VSwitchRecord& neighbor) {
    const ClusterState& state = replicas.state;
    const Placement& placement = neighbor.placement();
    const EndpointId id = placement.vswitch_id();
    if (has_link_restarted(replicas, survivor, id, placement.generation())) {
      return Result::kRefuted;
    }
    const FencedReplicas neighbor_replicas(state, neighbor, replicas.evidence);
    const proto::Member& primary = state.get_acting_primary(placement);
    const proto::Member* reporter = nullptr;
    if (state.get_primary_status(placement).replica_id() != 0) {
      reporter = &primary;
    } else if (replicas.evidence == Evidence::kPredicted) {
      reporter = neighbor_replicas.find_latest_log();
    } else if (decision_.group.contains(id) ||
               (is_fenced(placement) && is_confirmed(state.store, placement) &&
                !state.is_handoff_observed(placement) &&
                prove_survivor(neighbor_replicas) == Result::kProved)) {
      reporter = decision_.group.at(id);
    }
    if (reporter == nullptr) {
      return await_switch(primary.switch_name());
    }
    return check_links(
        replicas, survivor, *reporter,
        list_links(neighbor_replicas.get_status(*reporter), replicas.placement.vswitch_id()));
  }

  RecoveryDecision& decision_;
};

RecoveryDecision decide_from_replicas(const FencedReplicas& replicas) {
  RecoveryDecision decision{.survivor = replicas.find_latest_log()};
  const NeighborProof::Result result = NeighborProof(decision).prove_survivor(replicas);
  if (result == NeighborProof::Result::kProved) {
    decision.action = Action::kContinue;
    return decision;
  }
  if (result == NeighborProof::Result::kRefuted) {
    decision.awaited_switches.clear();
  }
  decision.awaited_switches.merge(replicas.list_awaited_switches());
  decision.action = decision.awaited_switches.empty() ? Action::kLoseState : Action::kWait;
  return decision;
}

// The latest view of the vswitch that any neighbor reports having accepted.
View find_accepted_view(const ClusterState& state, const proto::VSwitchRecord& vswitch) {
  View view;
  for (const EndpointId id : list_peer_ids(state.store, vswitch)) {
    if (const proto::AttachmentRecord* attachment = state.store.find_attachment(id)) {
      for (const proto::Member& gateway : list_active_gateways(*attachment)) {
        const proto::AttachmentStatus& status = state.get_attachment_status(*attachment, gateway);
        view = std::max(
            view, get_accepted_view(get_link_status(status, vswitch.placement().vswitch_id())));
      }
    } else if (const proto::VSwitchRecord* neighbor = state.store.find_vswitch(id)) {
      for (const proto::LinkStatus* link : list_links(
               state.get_primary_status(neighbor->placement()), vswitch.placement().vswitch_id())) {
        view = std::max(view, get_accepted_view(*link));
      }
    }
  }
  return view;
}

}  // namespace

RecoveryDecision decide_recovery(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                                 Evidence evidence) {
  const FencedReplicas replicas(state, vswitch, evidence);
  std::optional<RecoveryDecision> forced_decision;
  // Failed copies come first: a member that only reaches a spare can transfer its role to that.
  for (const auto ignore_replicas :
       {&FencedReplicas::ignore_failing_primary, &FencedReplicas::ignore_isolated_replicas}) {
    if (FencedReplicas usable = replicas; (usable.*ignore_replicas)()) {
      RecoveryDecision decision = decide_from_replicas(usable);
      if (decision.action == Action::kContinue) {
        return decision;
      }
      // An operator has given up on the other replicas, and this one can make copies.
      if (vswitch.state_loss_accepted() && decision.survivor != nullptr) {
        decision.action = Action::kWait;
        forced_decision = std::move(decision);
      }
    }
  }
  return forced_decision.has_value() ? *forced_decision : decide_from_replicas(replicas);
}

View get_recorded_view(const Placement& placement) {
  return placement.survivor_id() != 0
             ? View{placement.fence_epoch(), 1}
             : View{placement.current().epoch(), placement.current().term()};
}

Majority assess_majority(const ClusterState& state, const proto::VSwitchRecord& vswitch) {
  const Placement& placement = vswitch.placement();
  const proto::ReplicaSet& current = placement.current();
  const FencedReplicas replicas(state, vswitch, Evidence::kPredicted);
  const proto::Member* latest_member = replicas.find_latest_log();
  const ReplicaStatus& latest = latest_member != nullptr ? replicas.get_status(*latest_member)
                                                         : ReplicaStatus::default_instance();
  const ReplicaStatus& primary = state.get_primary_status(placement);
  // Both ends report a broken path, so the member's report is outdated or the primary's will
  // follow.
  const auto is_reached_by_primary = [&](const proto::Member& member) {
    return primary.committed() && !primary.lacks_majority() &&
           state.is_responsive(state.get_acting_primary(placement)) &&
           std::ranges::count(primary.unreachable_replica_ids(), member.replica_id()) == 0;
  };
  const auto is_isolated = [&](const proto::Member& member) {
    return state.is_reachable(member) && replicas.get_status(member).lacks_majority() &&
           !is_reached_by_primary(member);
  };
  // Its switch may lack the placement, which no state of a path shows.
  const auto may_lack_replica = [&](const proto::Member& member) {
    return placement.origin() == Placement::ORIGIN_CREATION && latest_member != nullptr &&
           latest.committed_config_version() == 0 && !state.is_reachable(member) &&
           !state.is_reachable_only_elsewhere({&member});
  };
  const auto cannot_commit = [&](const proto::Member& member) {
    const ReplicaStatus& status = replicas.get_status(member);
    // An earlier report may predate the member's copy or its handoff.
    const bool has_reported =
        state.get_switch_status(placement, member).placement_version() >= placement.version();
    return state.is_gone(member) || is_isolated(member) || may_lack_replica(member) ||
           state.is_lagging(placement, member) ||
           (state.is_reachable(member) && has_reported &&
            ((replicas.lacks_handoff(status) && replicas.lacks_handoff(latest)) ||
             status.role() == ReplicaStatus::ROLE_LEARNER ||
             status.role() == ReplicaStatus::ROLE_RETIRED));
  };
  if (intersects_every_majority(current, std::ranges::count_if(current.members(), cannot_commit))) {
    return Majority::kLost;
  }
  if ((primary.replica_id() != 0 && !primary.lacks_majority()) ||
      (latest_member != nullptr && find_accepted_view(state, vswitch) > get_log_view(latest))) {
    return Majority::kPresent;
  }
  return holds_whole_view(latest) &&
                 (latest.lacks_majority() || std::ranges::any_of(current.members(), is_isolated))
             ? Majority::kUnconfirmed
             : Majority::kUnknown;
}

bool reaches_any_gateway(const ClusterState& state, const proto::VSwitchRecord& vswitch) {
  const auto is_responsive = std::bind_front(&ClusterState::is_responsive, &state);
  return std::ranges::any_of(
      state.store.get_slice_of(vswitch).attachment_ids(), [&](EndpointId id) {
        const proto::AttachmentRecord* attachment = state.store.find_attachment(id);
        return attachment != nullptr &&
               (is_responsive(make_gateway_member(*attachment)) ||
                std::ranges::any_of(attachment->update().members(), is_responsive));
      });
}

bool can_depose_primary(const ClusterState& state, const proto::VSwitchRecord& vswitch) {
  if (state.has_partial_view || !is_confirmed(state.store, vswitch.placement()) ||
      state.is_reachable_only_elsewhere({&state.get_acting_primary(vswitch.placement())})) {
    return false;
  }
  const RecoveryDecision prediction = decide_recovery(state, vswitch, Evidence::kPredicted);
  std::vector<proto::Member> peers = state.list_senders(vswitch);
  std::ranges::copy_if(vswitch.placement().current().members(), std::back_inserter(peers),
                       std::bind_front(&ClusterState::is_responsive, &state));
  return prediction.action == Action::kContinue && reaches_any_gateway(state, vswitch) &&
         std::ranges::none_of(peers, [&](const proto::Member& peer) {
           return state.is_path_broken(peer, *prediction.survivor);
         });
}

}  // namespace zinnia::reconciler
