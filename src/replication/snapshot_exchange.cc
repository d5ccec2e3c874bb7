#include "replication/snapshot_exchange.h"

namespace zinnia {

SnapshotExchange::SnapshotExchange(const VSwitchContext& context, ReplicaId replica_id,
                                   const ReplicaLog& log, const proto::Placement& placement,
                                   bool is_learner)
    : context_(context),
      replica_id_(replica_id),
      log_(log),
      placement_(placement),
      is_complete_(!is_learner) {
  if (is_learner) {
    log.get_state().get_store().begin_learning();
    builder_ = std::make_unique<TableBuilder>(context, log.get_state().get_store(), placement);
  }
}

const proto::Learner* SnapshotExchange::find_learner(ReplicaId replica_id) const {
  for (const auto* learners : {&placement_.learners(), &placement_.remote_replicas()}) {
    for (const proto::Learner& learner : *learners) {
      if (learner.member().replica_id() == replica_id) {
        return &learner;
      }
    }
  }
  return nullptr;
}

void SnapshotExchange::update_learning() {
  // The first record creates the tables that the chunks go into.
  if (is_complete_ || log_.get_view().epoch == 0) {
    return;
  }
  if (const std::optional<uint64_t> end_position = builder_->get_end_position()) {
    if (log_.get_commit_position() >= *end_position) {
      log_.get_state().get_store().finish_learning();
      is_complete_ = true;
      context_.control_task.wake();
    }
    return;
  }
  const proto::Learner* learner = find_learner(replica_id_);
  if (learner != nullptr &&
      (client_ == nullptr || client_->get_source_id() != learner->snapshot_source().replica_id())) {
    client_ = std::make_unique<SnapshotClient>(
        context_, *builder_, SnapshotHeader{context_.id, replica_id_, ++attempt_},
        SnapshotRequest{log_.get_view().epoch, log_.get_position()}, learner->snapshot_source());
  }
}

void SnapshotExchange::set_primary_term(Term term) {
  primary_term_ = term;
  std::erase_if(servers_, [](const auto& entry) { return entry.second->is_tentative(); });
}

void SnapshotExchange::drop_former_learners() {
  std::erase_if(servers_, [&](const auto& entry) { return find_learner(entry.first) == nullptr; });
}

bool SnapshotExchange::handle_message(MessageType type, Bytes body, Time now) {
  ByteReader reader(body);
  const auto header = reader.read_object<SnapshotHeader>();
  if (type == MessageType::kSnapshotRequest) {
    const auto request = reader.read_object<SnapshotRequest>();
    if (!reader.has_failed()) {
      handle_request(header, request);
    }
    return !reader.has_failed();
  }
  if (type == MessageType::kSnapshotData) {
    const std::optional<Segment> segment = parse_segment(reader);
    if (segment.has_value() && client_ != nullptr && header.learner_id == replica_id_) {
      client_->handle_segment(header, *segment, now);
    }
    return segment.has_value();
  }
  const std::optional<Ack> ack = parse_ack(reader);
  const auto server = servers_.find(header.learner_id);
  if (ack.has_value() && server != servers_.end() &&
      server->second->get_attempt() == header.attempt) {
    server->second->handle_ack(*ack, now);
  }
  return ack.has_value();
}

void SnapshotExchange::handle_request(const SnapshotHeader& header,
                                      const SnapshotRequest& request) {
  const proto::Learner* learner = find_learner(header.learner_id);
  const bool has_requested_log = placement_.tentative_term() != 0
                                     ? placement_.tentative_term() == primary_term_
                                     : log_.get_commit_position() >= request.min_position;
  if (learner == nullptr || learner->snapshot_source().replica_id() != replica_id_ ||
      !is_complete_ || log_.get_view().epoch != request.epoch || !has_requested_log) {
    return;
  }
  std::unique_ptr<SnapshotServer>& server = servers_[header.learner_id];
  if (server == nullptr || server->get_attempt() < header.attempt) {
    server = std::make_unique<SnapshotServer>(context_, log_, header,
                                              Address{learner->member().address()}, placement_);
  }
}

}  // namespace zinnia
