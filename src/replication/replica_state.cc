#include "replication/replica_state.h"

namespace zinnia {
namespace {

enum class RecordType : uint32_t {
  // RecordHeader, `link_count` times LinkUpdate and what OutputCopies encodes, then the changed
  // table entries.
  kBatch = 1,
  // RecordHeader, then a proto::Checkpoint.
  kCheckpoint = 2,
};

struct RecordHeader {
  RecordType type;
  uint32_t link_count;
  int64_t clock_ns;
};

struct LinkUpdate {
  uint64_t port;
  LinkCursors cursors;
};

constexpr int64_t kMaxClockNs = int64_t{1} << 61;

}  // namespace

ReplicaState::ReplicaState(const VSwitchContext& context, Time now)
    : context_(context),
      store_(std::make_shared<StateStore>(context.slice.local.allocator,
                                          load<uint64_t>(context.slice.local.incarnation.data()))),
      pipeline_(*store_, context.counters.drops),
      output_copies_(context.slice.local.max_copied_bytes_per_s),
      clock_offset_(-now) {}

ReplicaState::~ReplicaState() {
  store_->drop_all_tables();
  context_.reclaimer.add_store(store_);
}

bool ReplicaState::has_epoch(Epoch epoch) const {
  return std::ranges::count(history_, epoch, &proto::Checkpoint::EpochStart::epoch) != 0;
}

uint64_t ReplicaState::find_epoch_end(Epoch epoch) const {
  const auto next =
      std::ranges::find_if(history_, [&](const auto& start) { return start.epoch() > epoch; });
  return next == history_.begin() || next == history_.end() ? 0 : next->position();
}

absl::Status ReplicaState::set_config(const proto::VSwitchConfig& config) {
  absl::Status status = pipeline_.apply_config(config);
  if (status.ok()) {
    config_ = config;
    is_config_logged_ = false;
    context_.reclaimer.add_store(store_);
  }
  return status;
}

void ReplicaState::set_replica_set(const proto::ReplicaSet& replica_set, uint32_t generation) {
  replica_set_ = replica_set;
  generation_ = generation;
  if (history_.size() == kEpochHistorySize) {
    history_.erase(history_.begin());
  }
  proto::Checkpoint::EpochStart& start = *history_.Add();
  start.set_epoch(replica_set.epoch());
  start.set_position(position_);
}

void ReplicaState::append_checkpoint(ByteQueue& log, const std::vector<Link>& links, Time now) {
  proto::Checkpoint checkpoint;
  *checkpoint.mutable_replica_set() = replica_set_;
  checkpoint.set_generation(generation_);
  if (!std::exchange(is_config_logged_, true)) {
    *checkpoint.mutable_config() = config_;
  }
  links_ = links;
  prune_output_copies();
  for (const Link& link : links) {
    proto::Checkpoint::Link& entry = *checkpoint.add_links();
    entry.set_peer_generation(link.peer_generation);
    entry.set_input_cursor(link.cursors.input);
    entry.set_output_cursor(link.cursors.output);
  }
  *checkpoint.mutable_history() = history_;

  ByteVector& record = context_.slice.local.record;
  record.clear();
  append_object(record, RecordHeader{RecordType::kCheckpoint, 0, get_clock(now).count()});
  append_bytes(record, view_string(checkpoint.SerializeAsString()));
  log.append_record(record);
  if (history_.rbegin()->position() == position_) {
    epoch_position_ = log.get_end();
  }
  position_ = log.get_end();
}

void ReplicaState::append_batch(ByteQueue& log, const std::vector<Link>& links,
                                std::span<const ByteQueue* const> outputs, Time now) {
  RecordHeader header{RecordType::kBatch, 0, get_clock(now).count()};
  ByteVector& record = context_.slice.local.record;
  record.resize(sizeof(header));
  for (size_t port = 0; port < links.size(); ++port) {
    if (links[port].cursors != links_[port].cursors) {
      append_object(record, LinkUpdate{port, links[port].cursors});
      output_copies_.write_outputs(get_link_id(port), *outputs[port], links_[port].cursors.output,
                                   now, record);
      links_[port].cursors = links[port].cursors;
      ++header.link_count;
    }
  }
  store(record.data(), header);
  if (store_->has_changes()) {
    store_->write_changes(record);
  }
  log.append_record(record);
  position_ = log.get_end();
}

bool ReplicaState::apply_record(Bytes record, uint64_t end, Time now) {
  ByteReader reader(record);
  const auto header = reader.read_object<RecordHeader>();
  if (header.clock_ns < 0 || header.clock_ns > kMaxClockNs) {
    return false;
  }
  const bool is_valid =
      header.type == RecordType::kBatch
          ? apply_batch(reader, header.link_count)
          : header.type == RecordType::kCheckpoint && apply_checkpoint(reader.get_remaining(), end);
  if (is_valid) {
    clock_offset_ = Time(header.clock_ns) - now;
    position_ = end;
    pipeline_.prepare_functions(Time(header.clock_ns));
  }
  return is_valid;
}

bool ReplicaState::apply_checkpoint(Bytes body, uint64_t end) {
  proto::Checkpoint checkpoint;
  if (!checkpoint.ParseFromArray(body.data(), static_cast<int>(body.size())) ||
      checkpoint.replica_set().members().empty() || checkpoint.history().empty() ||
      checkpoint.history().size() > kEpochHistorySize) {
    return false;
  }
  const bool has_new_config =
      checkpoint.has_config() && checkpoint.config().version() != config_.version();
  if (checkpoint.links().size() !=
          (has_new_config ? checkpoint.config() : config_).ports().size() ||
      (has_new_config && !set_config(checkpoint.config()).ok())) {
    return false;
  }
  is_config_logged_ = true;
  if (checkpoint.replica_set().epoch() != get_epoch()) {
    epoch_position_ = end;
  }
  replica_set_ = std::move(*checkpoint.mutable_replica_set());
  generation_ = checkpoint.generation();
  history_ = std::move(*checkpoint.mutable_history());
  links_.clear();
  for (const proto::Checkpoint::Link& link : checkpoint.links()) {
    links_.push_back({link.peer_generation(), {link.input_cursor(), link.output_cursor()}});
  }
  prune_output_copies();
  return true;
}

void ReplicaState::prune_output_copies() {
  std::map<LinkId, uint64_t> output_cursors;
  for (size_t port = 0; port < links_.size(); ++port) {
    output_cursors[get_link_id(port)] = links_[port].cursors.output;
  }
  output_copies_.retain_links(output_cursors);
}

bool ReplicaState::apply_batch(ByteReader reader, uint32_t link_count) {
  for (uint32_t index = 0; index < link_count; ++index) {
    const auto update = reader.read_object<LinkUpdate>();
    if (reader.has_failed() || update.port >= links_.size() ||
        !output_copies_.apply_outputs(get_link_id(update.port), links_[update.port].cursors.output,
                                      update.cursors.output, reader)) {
      return false;
    }
    links_[update.port].cursors = update.cursors;
  }
  return reader.is_empty() || store_->apply_changes(reader.get_remaining());
}

void ReplicaState::list_hot_memory(WorkingSet& set) const {
  set.add_owned(store_);
  set.add_storage(links_);
  output_copies_.list_hot_memory(set);
  set.add_range(static_cast<const void*>(config_.ports().data()),
                config_.ports().size() * sizeof(proto::Port*));
  for (const proto::Port& port : config_.ports()) {
    set.add_range(&port, sizeof(port));
  }
}

}  // namespace zinnia
