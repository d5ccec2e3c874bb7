// The part of Primary that takes part in a bucket transfer: as its source, its target or a sender.
#include <algorithm>

#include "replication/primary.h"
#include "replication/transfer_agent.h"
#include "shard/sibling_record.h"

namespace zinnia {
namespace {

void append_markers(proto::Checkpoint::Link& link, Bytes records) {
  link.mutable_markers()->append(records.begin(), records.end());
  link.set_output_cursor(link.output_cursor() + records.size());
}

}  // namespace

void Primary::write_transfer(const proto::VSwitchConfig& config, const PeerGroups& groups,
                             proto::Checkpoint& checkpoint) const {
  const proto::TransferState& logged = log_.get_state().get_metadata().transfer;
  const bool has_new_stage = checkpoint.has_transfer();
  const uint64_t id = has_new_stage ? checkpoint.transfer().id() : logged.id();
  const auto shards = groups.find(config.shard().vswitch_id());
  if (id == 0 || shards == groups.end() || shards->second.transfer().id() != id) {
    checkpoint.clear_transfer();
  } else if (!has_new_stage) {
    *checkpoint.mutable_transfer() = logged;
  }
  const std::vector<LinkIdentity> identities = list_links(config, groups);
  for (int index = 0; index < checkpoint.links_size(); ++index) {
    proto::Checkpoint::Link& link = *checkpoint.mutable_links(index);
    const EndpointId peer_id = identities[index].peer_id;
    if (std::ranges::any_of(groups, [&](const auto& entry) {
          return get_redirected_shard_id(entry.second) == peer_id;
        })) {
      append_markers(link, kRouteMarker);
    }
    if (has_new_stage && checkpoint.has_transfer() && peer_id == transfer_->get_peer_id()) {
      std::array<uint8_t, kRecordHeaderSize + sizeof(SiblingStageRecord)> record;
      store_be32(record.data(), sizeof(SiblingStageRecord));
      store(&record[kRecordHeaderSize],
            SiblingStageRecord{.stage = static_cast<uint8_t>(checkpoint.transfer().stage()),
                               .transfer_id = id});
      append_markers(link, record);
      checkpoint.mutable_transfer()->set_record_end(link.output_cursor());
    }
  }
}

void Primary::follow_transfers() {
  const ReplicaState::Metadata& metadata = log_.get_state().get_metadata();
  const proto::VSwitchConfig& config = metadata.config->spec;
  const proto::EndpointGroup* shards = metadata.find_shards();
  const std::optional<TransferRole> role =
      shards != nullptr ? find_transfer_role(*shards, config.shard().index()) : std::nullopt;
  if (!role.has_value()) {
    transfer_.reset();
  } else {
    if (transfer_ == nullptr || transfer_->get_id() != shards->transfer().id()) {
      transfer_ = std::make_unique<TransferAgent>(context_, log_, links_, *role);
    }
    transfer_->follow_checkpoint(find_link_index(transfer_->get_peer_id()));
  }
  processor_.set_transfer(transfer_.get());

  std::map<LinkId, RouteBarrier> former_barriers = std::exchange(barriers_, {});
  has_barriers_ = false;
  if (metadata.peer_groups.empty()) {
    return;
  }
  for (const LinkIdentity& port : list_ports(config)) {
    const auto entry = metadata.peer_groups.find(port.peer_id);
    if (entry == metadata.peer_groups.end()) {
      continue;
    }
    const LinkGroup group =
        port.port < links_.get_port_count() ? links_.get_group(port.port) : links_.get_siblings();
    RouteBarrier& barrier = former_barriers[port.link_id];
    // write_transfer() has put the marker into the checkpoint.
    barrier.follow_links(entry->second,
                         std::span(links_.get_links()).subspan(group.begin, group.get_size()),
                         [&](LinkSender&) { context_.slice.moves.report_move(); });
    if (entry->second.has_transfer()) {
      barriers_.emplace(port.link_id, barrier);
      has_barriers_ = true;
    }
  }
}

Time Primary::advance_transfer(bool are_lanes_confirmed, Time now) {
  const TransferAgent::OutputState outputs{log_.get_state().get_replica_set().members_size() > 1,
                                           are_lanes_confirmed};
  // A timeout may resume the input.
  turn_deadline_ = std::min(turn_deadline_, transfer_->get_step_deadline());
  transfer_->update_confirmed_position();
  std::optional<TransferAgent::Step> step = transfer_->take_step(outputs, now);
  if (!step.has_value()) {
    return transfer_->get_step_deadline();
  }
  proto::Checkpoint checkpoint = build_checkpoint();
  LaneDecisions decisions;
  if (step->state.has_value()) {
    *checkpoint.mutable_transfer() = *std::move(step->state);
  }
  for (const ReplicaState::Link& link : log_.get_state().get_links()) {
    if (step->marks_lanes && link.is_lane()) {
      decisions[link.end.peer_id].needs_marker = true;
    }
  }
  if (checkpoint.has_transfer() || !decisions.empty()) {
    append_checkpoint(std::move(checkpoint), now, nullptr, {}, decisions);
  }
  return now;
}

void Primary::release_barriers() {
  for (auto& [link_id, barrier] : barriers_) {
    if (barrier.release_target()) {
      context_.control_task.wake();
    }
  }
}

void Primary::handle_transfer_ack() {
  release_barriers();
  if (transfer_ != nullptr) {
    request_turn();
    commit_deferred_inputs();
  }
}

// See RouteBarrier.
void Primary::commit_deferred_inputs() {
  input_position_ = std::min(
      commit_position_, transfer_ != nullptr ? transfer_->update_confirmed_position() : UINT64_MAX);
  for (; !deferred_inputs_.empty() && deferred_inputs_.front().log_position <= input_position_;
       deferred_inputs_.pop_front()) {
    const DeferredInput& input = deferred_inputs_.front();
    if (const uint32_t index = links_.find_serial(input.link_serial); index < links_.size()) {
      links_[index]->get_receiver().commit_input(input.offset);
    }
  }
}

void Primary::add_transfer_status(proto::ReplicaStatus& status) const {
  const ReplicaState::Metadata& committed = log_.get_committed_metadata();
  if (committed.peer_groups.empty() || !status.committed()) {
    return;
  }
  if (transfer_ != nullptr && committed.transfer.id() == transfer_->get_id()) {
    transfer_->add_progress(*status.mutable_bucket_transfer());
  }
  const std::vector<LinkIdentity> ports = list_ports(log_.get_state().get_config());
  for (int index = 0; index < status.links_size(); ++index) {
    const LinkIdentity& port = ports[links_.get_port(index)];
    const auto group = committed.peer_groups.find(port.peer_id);
    const auto barrier = barriers_.find(port.link_id);
    if (group != committed.peer_groups.end() && group->second.has_steering() &&
        (barrier == barriers_.end() || !barrier->second.is_waiting())) {
      status.mutable_links(index)->set_shard_map_version(group->second.version());
    }
  }
}

}  // namespace zinnia
