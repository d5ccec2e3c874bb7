#include "reconciler/state/cluster_state.h"

#include <algorithm>

namespace zinnia::reconciler {
namespace {

const EndpointLoad& get_load(const Observations& observations, const proto::Placement& placement,
                             const proto::Member& member) {
  static const EndpointLoad empty;
  const Session* session = observations.find_session(member.incarnation());
  const EndpointLoad* load =
      session != nullptr ? find_value(session->loads, placement.vswitch_id()) : nullptr;
  return load != nullptr ? *load : empty;
}

}  // namespace

proto::Member make_gateway_member(const proto::AttachmentRecord& attachment) {
  proto::Member member;
  member.set_switch_name(attachment.update().spec().gateway());
  member.set_incarnation(attachment.update().incarnation());
  member.set_address(attachment.address());
  return member;
}

const proto::Hello& ClusterState::get_identity(const std::string& switch_name) const {
  const proto::SwitchRecord* record = store.find_switch(switch_name);
  return record != nullptr ? record->identity() : proto::Hello::default_instance();
}

proto::Member ClusterState::make_member(const std::string& switch_name) const {
  const proto::Hello& identity = get_identity(switch_name);
  proto::Member member;
  member.set_switch_name(switch_name);
  member.set_incarnation(identity.incarnation());
  member.set_address(identity.address());
  return member;
}

std::string ClusterState::describe_switch(const std::string& switch_name) const {
  return switch_name + " on machine " + get_identity(switch_name).machine();
}

bool ClusterState::is_gone(const proto::Member& member) const {
  return get_identity(member.switch_name()).incarnation() != member.incarnation();
}

bool ClusterState::is_reachable(const proto::Member& member) const {
  return get_unreachable_since(member) == kNever;
}

Time ClusterState::get_unreachable_since(const proto::Member& member) const {
  const Session* session = observations.find_session(member.incarnation());
  if (session == nullptr) {
    return Time::min();
  }
  return session->reachable ? kNever : session->last_heard;
}

Time ClusterState::get_unanswered_since(const proto::Member& member) const {
  return is_reachable(member) ? observations.find_session(member.incarnation())
                                    ->unanswered_probe_time.value_or(kNever)
                              : get_unreachable_since(member);
}

Time ClusterState::get_suspected_since(const proto::Member& reporter,
                                       const proto::Member& suspect) const {
  const Session* session = observations.find_session(reporter.incarnation());
  const Time* since =
      session != nullptr ? find_value(session->suspicions, suspect.address()) : nullptr;
  return since != nullptr ? *since : kNever;
}

bool ClusterState::is_path_broken(const proto::Member& first, const proto::Member& second) const {
  return get_suspected_since(first, second) != kNever ||
         get_suspected_since(second, first) != kNever;
}

bool ClusterState::is_suspected_dead(const proto::Member& member) const {
  const Session* session = observations.find_session(member.incarnation());
  return std::ranges::any_of(
      observations.get_suspecting_switches(member.address()), [&](const IncarnationId& reporter) {
        return session == nullptr || !session->suspicions.contains(
                                         observations.find_session(reporter)->identity.address());
      });
}

const proto::VSwitchStatus& ClusterState::get_switch_status(const proto::Placement& placement,
                                                            const proto::Member& member) const {
  const Session* session = observations.find_session(member.incarnation());
  const proto::VSwitchStatus* status =
      session != nullptr ? find_value(session->vswitches, placement.vswitch_id()) : nullptr;
  return status != nullptr ? *status : proto::VSwitchStatus::default_instance();
}

const proto::VSwitchStatus& ClusterState::get_replica_status(const proto::Placement& placement,
                                                             const proto::Member& member) const {
  const proto::VSwitchStatus& status = get_switch_status(placement, member);
  return status.replica_id() == member.replica_id() ? status
                                                    : proto::VSwitchStatus::default_instance();
}

const proto::AttachmentStatus& ClusterState::get_attachment_status(
    const proto::AttachmentRecord& attachment) const {
  const Session* session = observations.find_session(attachment.update().incarnation());
  const proto::AttachmentStatus* status =
      session != nullptr ? find_value(session->attachments, attachment.update().attachment_id())
                         : nullptr;
  return status != nullptr ? *status : proto::AttachmentStatus::default_instance();
}

bool ClusterState::has_complete_replica(const proto::Placement& placement,
                                        const proto::Member& member) const {
  const auto role = get_replica_status(placement, member).role();
  return role == proto::VSwitchStatus::ROLE_FOLLOWER || role == proto::VSwitchStatus::ROLE_PRIMARY;
}

bool ClusterState::is_lagging(const proto::Placement& placement,
                              const proto::Member& member) const {
  const proto::Member& primary = get_primary(get_serving_set(placement));
  return std::ranges::count(get_replica_status(placement, primary).lagging_replica_ids(),
                            member.replica_id()) != 0;
}

bool ClusterState::is_handoff_observed(const proto::Placement& placement) const {
  return is_handoff_possible(placement) &&
         (placement.proposal().follows_handoff() ||
          std::ranges::any_of(list_replicas(placement), [&](const proto::Member* member) {
            const Epoch epoch = get_replica_status(placement, *member).log_epoch();
            return epoch == placement.pending().epoch() ||
                   (placement.fallback_epoch() != 0 &&
                    epoch == get_pending_fallback_epoch(placement.fallback_epoch()));
          }));
}

const proto::ReplicaSet& ClusterState::get_serving_set(const proto::Placement& placement) const {
  return is_handoff_observed(placement) ? placement.pending() : placement.current();
}

bool ClusterState::is_backup_healthy(const proto::Placement& placement,
                                     const proto::Member& backup) const {
  return is_reachable(backup) && has_complete_replica(placement, backup) &&
         !is_lagging(placement, backup) &&
         get_suspected_since(get_primary(get_serving_set(placement)), backup) == kNever;
}

Resources ClusterState::get_demand(const proto::Placement& placement) const {
  Resources demand;
  for (const proto::Member* member : list_named_members(placement)) {
    if (is_reachable(*member)) {
      demand.raise_to(get_load(observations, placement, *member).resources);
    }
  }
  return demand;
}

uint64_t ClusterState::count_copied_entries(const proto::Placement& placement, bool total) const {
  uint64_t entry_count = 0;
  for (const proto::Learner& learner : placement.learners()) {
    const proto::Member& member = learner.member();
    uint64_t copied = get_replica_status(placement, member).entries_copied();
    if (!has_complete_replica(placement, member)) {
      copied = std::max(copied, get_load(observations, placement, member).entries_copied);
    }
    entry_count = total ? entry_count + copied : std::max(entry_count, copied);
  }
  return entry_count;
}

std::vector<proto::Member> ClusterState::list_senders(const proto::VSwitchRecord& vswitch) const {
  std::vector<proto::Member> senders;
  for (const proto::Port& port : store.get_config(vswitch).ports()) {
    if (const proto::VSwitchRecord* neighbor = store.find_vswitch(port.peer_id())) {
      senders.push_back(get_primary(get_serving_set(neighbor->placement())));
    } else if (const proto::AttachmentRecord* attachment = store.find_attachment(port.peer_id())) {
      senders.push_back(make_gateway_member(*attachment));
    }
  }
  return senders;
}

}  // namespace zinnia::reconciler
