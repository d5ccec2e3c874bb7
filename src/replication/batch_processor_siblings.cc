// The part of BatchProcessor that reads and writes the links between the shards of one vswitch.
#include "function/sharding/shard.h"
#include "replication/batch_processor.h"
#include "replication/transfer_agent.h"
#include "shard/sibling_record.h"

namespace zinnia {
namespace {

bool is_transfer_record(Bytes record) {
  return is_sibling_record<SiblingStageRecord>(record) ||
         is_sibling_record<SiblingEntriesHeader>(record);
}

std::optional<LinkId> find_forwarded_link_id(Bytes record) {
  return is_sibling_record<SiblingFrameHeader>(record)
             ? std::optional(LinkId{load<SiblingFrameHeader>(record.data()).link_id})
             : std::nullopt;
}

// Keeps one record of a transfer, the frames of one port, or records for the pipeline.
void keep_first_kind(RecordBatch& batch) {
  const Bytes first = batch.bodies[0];
  batch.bodies.erase(
      std::find_if(batch.bodies.begin() + 1, batch.bodies.end(),
                   [&](Bytes record) {
                     return is_transfer_record(first) || is_transfer_record(record) ||
                            find_forwarded_link_id(record) != find_forwarded_link_id(first);
                   }),
      batch.bodies.end());
  batch.bytes = {batch.bytes.data(), std::to_address(batch.bodies.back().end())};
}

}  // namespace

void BatchProcessor::exchange_shared_values(Time now) {
  if (log_.get_state().get_pipeline().get_shard() == nullptr) {
    reporter_.reset();
    return;
  }
  if (reporter_ == nullptr) {
    reporter_ = std::make_unique<SiblingReporter>(log_.get_state(), links_, context_.link_closures);
  }
  const auto queue_report = [&](uint32_t link_index, Bytes report) {
    queue_link_literal(link_index, report, {.arrival = {now, now}});
  };
  reporter_->start_turn(pipeline_, queue_report, now);
}

bool BatchProcessor::process_sibling_batch(uint32_t link_index, RecordBatch& batch, Time now) {
  keep_first_kind(batch);
  const Bytes first = batch.bodies[0];
  if (const std::optional<LinkId> link_id = find_forwarded_link_id(first)) {
    return process_forwarded_frames(link_index, *link_id, batch, now);
  }
  if (!is_transfer_record(first)) {
    return process_batch(link_index, links_.get_port(link_index), batch, now);
  }
  if (transfer_ == nullptr || transfer_->get_link_index() != link_index) {
    return true;
  }
  return is_sibling_record<SiblingStageRecord>(first)
             ? transfer_->accept_stage_record(first)
             : transfer_->accept_entries(
                   first, arrivals_.compute_batch_time(link_index, now).arrival.latest, now);
}

bool BatchProcessor::process_forwarded_frames(uint32_t link_index, LinkId port_link_id,
                                              RecordBatch& batch, Time now) {
  const auto& ports = log_.get_state().get_config().ports();
  const uint32_t port =
      std::ranges::find(ports, port_link_id,
                        [](const auto& other) { return get_logical_link_id(other.link_id()); }) -
      ports.begin();
  if (port == links_.get_port_count()) {
    log_.get_state().get_unlogged_drops().count_drop(proto::DROP_REASON_LINK_RESET,
                                                     batch.bodies.size());
    return true;
  }
  if (port < 2 && is_blocked_[port]) {
    return false;
  }
  for (MutableBytes& body : batch.bodies) {
    body = body.subspan(sizeof(SiblingFrameHeader));
  }
  return process_batch(link_index, port, batch, now);
}

void BatchProcessor::queue_sibling_packet(Bytes record, const Input& input) {
  const ReplicaState& state = log_.get_state();
  const uint32_t owner =
      state.get_pipeline().get_shard()->get_owner(load<SiblingPacketHeader>(record.data()).bucket);
  const uint32_t link_index = links_.find_index(
      get_sibling_link_id(state.get_config().shard(), *state.get_metadata().find_shards(), owner));
  if (transfer_ != nullptr && transfer_->get_link_index() == link_index &&
      transfer_->bounds_queue()) {
    queue_transfer_record(record, input.arrival);
  } else {
    queue_link_literal(link_index, record, input);
  }
}

void BatchProcessor::queue_transfer_record(Bytes record, const TimeInterval& arrival) {
  const uint32_t link_index = transfer_->get_link_index();
  LinkSender& sender = select_sender(link_index);
  queue_time_record(link_index, arrival, nullptr);
  const uint64_t begin = sender.get_cursor();
  sender.queue_packet(record);
  add_literal(link_index, begin);
}

void BatchProcessor::forward_packets(uint32_t port, const TimeInterval& arrival) {
  ByteVector record;
  if (port < links_.get_port_count()) {
    const LinkId link_id = log_.get_state().get_config().ports(static_cast<int>(port)).link_id();
    append_object(record, SiblingFrameHeader{.link_id = get_logical_link_id(link_id)});
  }
  const size_t header_size = record.size();
  for (const Bytes body : forwarded_) {
    record.resize(header_size);
    append_bytes(record, body);
    queue_transfer_record(record, arrival);
  }
  transfer_->record_forwarding();
}

}  // namespace zinnia
