// Log records with their change sets, and snapshots. A replica that accepted them is then promoted.
#include "fuzz/pipelines.h"
#include "replication/output_edit.h"
#include "replication/replica_log.h"
#include "state/snapshot_chunk.h"

namespace zinnia::fuzz {
namespace {

struct LogReplica {
  HeapPageAllocator allocator;
  Scheduler scheduler;
  Outbox outbox{{}, allocator, [](Address, Bytes, size_t) {}};
  PeerMonitor monitor{scheduler, outbox, 1s};
  SwitchContext switch_context{{}, {}, 1s, allocator, scheduler, outbox, monitor};
  SliceContext slice{switch_context, 1};
  EndpointCounters counters;
  StateReclaimer reclaimer{scheduler};
  Task task{scheduler, Priority::kForeground, [](Time) { return kNever; }};
  RangeFetches transfers{slice};
  VSwitchContext context{slice, transfers, 1, counters, reclaimer, task, task};
  ReplicaLog log{context, 0s};
  ReplicaState& state = log.get_state();
};

void promote_replica(Pipeline& pipeline, uint8_t selector, Time clock) {
  run_packets(pipeline, get_conversations()[selector % get_conversations().size()], clock);
  inspect_and_expire(pipeline, clock);
}

bool apply_record(ReplicaLog& log, ByteVector record) {
  return log.apply_records(std::array{MutableBytes(record)}, 0s);
}

void apply_edits(Bytes record) {
  ByteReader reader(record);
  reader.read_object<RecordHeader>();
  ByteReader edits(parse_batch(reader).value_or(BatchRecord{}).edits);
  while (const std::optional<OutputEdit> edit = read_edit(edits)) {
    ByteVector input(std::min<size_t>(edit->header.input_size, kPageSize));
    apply_edit(*edit, input);
    for (const EditRun& run : list_consecutive_runs(*edit, input)) {
      check_invariant(uint64_t{run.input_index} + run.size <=
                          edit->header.input_size + edit->control_records.size(),
                      "a run lies within the input or the control records");
    }
  }
}

void run_log_input(Bytes input) {
  LogReplica follower;
  uint8_t selector = 0;
  for (const Step& step : parse_steps(input)) {
    selector = step.control;
    const uint64_t digest = follower.state.get_store().compute_digest();
    const uint64_t version = follower.state.get_config().version();
    if (!apply_record(follower.log, step.bytes)) {
      check_invariant(digest == follower.state.get_store().compute_digest() &&
                          version == follower.state.get_config().version(),
                      "a refused record changes no table");
    }
    apply_edits(step.bytes);
  }
  if (follower.state.get_config().ports_size() >= 2) {
    promote_replica(follower.state.get_pipeline(), selector, follower.state.get_clock(0s));
  }
}

// Calls `make_seed(selector, conversation_index)` for each pair.
template <typename Factory>
std::vector<ByteVector> make_all_seeds(Factory make_seed) {
  std::vector<ByteVector> seeds;
  for (uint8_t selector = 0; selector < kConfigCount; ++selector) {
    for (size_t index = 0; index < get_conversations().size(); ++index) {
      seeds.push_back(make_seed(selector, index));
    }
  }
  return seeds;
}

ByteVector make_log_seed(uint8_t selector, uint8_t conversation_index) {
  LogReplica primary;
  auto checkpoint = parse_text<proto::Checkpoint>("replica_set { epoch: 1 term: 1 members {} }");
  checkpoint.set_config(get_config(selector).SerializeAsString());
  checkpoint.add_links()->set_serial(1);
  checkpoint.add_links()->set_serial(2);
  check_invariant(primary.log.append_checkpoint(checkpoint, 0s), "the checkpoint is valid");
  Time clock{};
  run_packets(primary.state.get_pipeline(), get_conversations()[conversation_index], clock);
  constexpr uint32_t kSize = kRecordHeaderSize + kMinPacketSize;
  primary.state.get_links()[0].outputs->append_record(ByteVector(kMinPacketSize));
  ByteVector edits;
  EditWriter edit(edits, 1, 0, ByteVector(kSize, 1), ByteVector(kSize));
  edit.add_run({0, 2, 0, kSize});
  edit.finish_edit();
  // Empty records that alternate between two links.
  const ByteVector records(8 * kRecordHeaderSize);
  EditWriter indexed_edit(edits, 1, kSize, records, {});
  for (uint32_t index = 0; index < 8; ++index) {
    indexed_edit.add_run({index / 2 * kRecordHeaderSize, 2 + index % 2,
                          index * uint32_t{kRecordHeaderSize}, kRecordHeaderSize});
  }
  indexed_edit.index_runs(records);
  indexed_edit.finish_edit();
  primary.log.append_batch(std::array{LinkUpdate{0, 100, kSize, 0}, LinkUpdate{1, 0, kSize, 0}},
                           std::array{LiteralHeader{0, kSize, 0}}, edits, 0, clock);
  checkpoint.clear_config();
  *checkpoint.add_peer_groups() = parse_text<proto::Checkpoint::PeerGroup>(
      "group { is_lane_group: true members { endpoint_id: 9 address: 1 } } "
      "lane_map { version: 1 lanes { lane_id: 9 session: 1 state: STATE_ACTIVE } }");
  checkpoint.mutable_peer_groups(0)->set_peer_id(primary.state.get_config().ports(0).peer_id());
  *checkpoint.mutable_links(0) = parse_text<proto::Checkpoint::Link>(
      R"(serial: 3 peer_generation: 1 output_cursor: 13 markers: "\0\0\0\t123456789")");
  check_invariant(primary.log.append_checkpoint(checkpoint, clock), "the lane map is valid");
  primary.log.append_handoff(parse_text<proto::Handoff>("replica_set { epoch: 2 members {} }"),
                             clock);

  LogReplica follower;
  ByteVector input;
  while (follower.log.get_position() < primary.log.get_position()) {
    const uint64_t position = follower.log.get_position();
    ByteVector record(primary.log.get_bytes().read_record_size(position) - kRecordHeaderSize);
    primary.log.get_bytes().read(position + kRecordHeaderSize, record);
    check_invariant(apply_record(follower.log, record), "a follower accepts a primary's record");
    append_step(input, conversation_index, record);
  }
  return input;
}

// The first two bytes select the configuration and the conversation. A step with an odd control
// byte is a change set from the log, and any other is a chunk of the snapshot.
void run_snapshot_input(Bytes input) {
  ByteReader reader(input);
  Replica learner(reader.read_object<uint8_t>());
  const auto selector = reader.read_object<uint8_t>();
  learner.store.begin_learning();
  for (const Step& step : parse_steps(reader.get_remaining())) {
    const uint64_t digest = learner.store.compute_digest();
    ByteVector buffer;
    const std::optional<SnapshotChunk> chunk = parse_chunk(step.bytes, buffer);
    const bool is_accepted = step.control % 2 == 1
                                 ? learner.store.apply_changes(step.bytes)
                                 : chunk && learner.store.apply_snapshot(chunk->sections);
    check_invariant(is_accepted || digest == learner.store.compute_digest(),
                    "a refused chunk changes no table");
  }
  learner.store.finish_learning();
  promote_replica(learner.pipeline, selector, 0s);
}

ByteVector make_snapshot_seed(uint8_t selector, uint8_t conversation_index) {
  Replica primary(selector);
  Time clock{};
  run_packets(primary.pipeline, get_conversations()[conversation_index], clock);
  ByteVector input = {selector, conversation_index};
  SnapshotCursor cursor;
  for (bool is_finished = false; !is_finished;) {
    ByteVector section;
    ByteVector chunk;
    is_finished = primary.store.read_snapshot(cursor, 1000, section);
    append_chunk(primary.store, section, selector % 2 == 0 ? kMinFeatureLevel : kMaxFeatureLevel,
                 chunk);
    append_step(input, 0, chunk);
  }
  if (conversation_index % 2 == 1) {
    ByteVector changes;
    primary.store.write_changes(changes);
    append_step(input, 1, changes);
  }
  return input;
}

}  // namespace

const FuzzTarget kLogTarget = {"log", run_log_input, [] { return make_all_seeds(make_log_seed); },
                               2000};
const FuzzTarget kSnapshotsTarget = {"snapshots", run_snapshot_input,
                                     [] { return make_all_seeds(make_snapshot_seed); }, 2000};

}  // namespace zinnia::fuzz
