// Replica: what the controller is told.
#include "failover/replica.h"
#include "replication/transfer_state.h"

namespace zinnia {
namespace {

constexpr size_t kMaxReportedTermCount = 32;

}  // namespace

bool Replica::lacks_majority() const {
  const Members& members = log_.get_state().get_replica_set().members();
  if (term_ != nullptr && term_->is_backup_stalled()) {
    return true;
  }
  return is_member() && members.size() > 1 &&
         std::ranges::all_of(members, [&](const proto::Member& member) {
           return member.replica_id() == id_ ||
                  get_path_state(context_.slice, member) == PathState::kUnreachable ||
                  (term_ != nullptr && std::ranges::count(term_->get_shipper().get_lagging_ids(),
                                                          member.replica_id()) > 0);
         });
}

void Replica::record_term_primary() {
  const View view = log_.get_view();
  std::erase_if(term_primaries_, [&](const auto& entry) {
    return view.epoch != followed_view_.epoch || entry.term() >= view.term;
  });
  if (term_primaries_.size() == kMaxReportedTermCount) {
    term_primaries_.erase(term_primaries_.begin());
  }
  if (view.term > 1) {
    proto::ReplicaStatus::TermPrimary& entry = term_primaries_.emplace_back();
    entry.set_term(view.term);
    entry.set_replica_id(log_.get_state().get_replica_set().members(0).replica_id());
  }
}

Duration Replica::get_copy_age() const {
  return is_remote() ? log_.get_state().get_record_age(context_.slice.local.outbox.get_time())
                     : Duration{};
}

proto::ReplicaStatus Replica::build_status() const {
  const ReplicaState::Metadata& committed = log_.get_committed_metadata();
  proto::ReplicaStatus status;
  status.set_log_position(log_.get_position());
  status.set_entries_copied(snapshots_.get_copied_entry_count());
  status.set_bytes_copied(snapshots_.get_copied_byte_count());
  status.set_replica_id(id_);
  status.set_role(role_);
  status.set_copy_age_ns(get_copy_age().count());
  status.set_log_epoch(log_.get_view().epoch);
  status.set_log_term(log_.get_view().term);
  status.set_is_log_term_primary(authored_view_ == log_.get_view() && authored_view_.epoch != 0);
  if (const proto::Handoff* handoff = log_.get_undecided_handoff()) {
    status.set_undecided_epoch(handoff->replica_set().epoch());
  }
  status.set_refused_epoch(committed.refused_epoch);
  status.set_fence_epoch(desired_.placement.fence_epoch());
  status.set_config_version(committed.config->spec.version());
  status.set_committed_config_version(committed.config->spec.version());
  if (const proto::EndpointGroup* shards = committed.find_shards()) {
    status.set_shard_map_version(shards->version());
  }
  if (committed.transfer.id() != 0) {
    *status.mutable_bucket_transfer() = build_transfer_status(committed.transfer);
  }
  status.set_lacks_majority(lacks_majority());
  if (term_ != nullptr) {
    term_->add_status(status);
    status.mutable_term_primaries()->Add(term_primaries_.begin(), term_primaries_.end());
  } else if (role_ == proto::ReplicaStatus::ROLE_FENCED) {
    for (ReplicaState::Link link : log_.get_state().get_links()) {
      // A deposed primary may have met a neighbor's new generation, which knows nothing of its
      // successor.
      for (const ReplicaState::Link& committed_link : committed.links) {
        if (committed_link.end.link_id == link.end.link_id) {
          link.end = committed_link.end;
        }
      }
      link.admission.follow_fence(context_.slice.forwarding, link.end.peer_id);
      *status.add_links() = build_link_status(context_.slice.forwarding, link.end, link.admission);
    }
  }
  // Only a recovery reads the versions of groups, and each change of the status causes a report.
  const bool may_recover = status.lacks_majority() || status.fence_epoch() != 0;
  for (proto::LinkStatus& link : *status.mutable_links()) {
    for (const ReplicaState::Link& committed_link : committed.links) {
      // The controllers take a lane without a session for evicted, which a successor could undo.
      if (committed_link.end.peer_id == link.peer_id() && link.peer_generation() == 0 &&
          committed_link.is_lane()) {
        link.set_peer_generation(committed_link.end.peer_generation);
      }
      if (committed_link.end.peer_id == link.peer_id() &&
          context_.slice.forwarding.is_movable_attachment(link.peer_id())) {
        link.set_committed_peer_version(committed_link.admission.fence.version);
      }
    }
    for (const auto& [peer_id, group] : committed.peer_groups) {
      if (may_recover && std::ranges::count(group.members(), link.peer_id(),
                                            &proto::EndpointGroup::Member::endpoint_id) != 0) {
        link.set_committed_peer_version(group.version());
      }
    }
  }
  return status;
}

}  // namespace zinnia
