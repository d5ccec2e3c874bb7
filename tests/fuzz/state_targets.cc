// Log records with their change sets, and snapshots. A replica that accepted them is then promoted.
#include "fuzz/pipelines.h"
#include "link/byte_queue.h"
#include "replication/replica_state.h"

namespace zinnia::fuzz {
namespace {

struct LogReplica {
  HeapPageAllocator allocator;
  Scheduler scheduler;
  Outbox outbox{{}, allocator, [](Address, Bytes, size_t) {}};
  PeerMonitor monitor{scheduler, outbox, 1s};
  SwitchContext switch_context{{}, {}, 1s, allocator, scheduler, outbox, monitor, 1000};
  SliceContext slice{switch_context, 1};
  EndpointCounters counters;
  StateReclaimer reclaimer{scheduler};
  Task task{scheduler, Priority::kForeground, [](Time) { return kNever; }};
  VSwitchContext context{slice, 1, counters, reclaimer, task};
  ReplicaState state{context, 0s};
};

void promote_replica(Pipeline& pipeline, uint8_t selector, Time clock) {
  run_packets(pipeline, get_conversations()[selector % get_conversations().size()], clock);
  inspect_and_expire(pipeline, clock);
}

void run_log_input(Bytes input) {
  LogReplica follower;
  uint64_t position = 0;
  uint8_t selector = 0;
  for (const Step& step : parse_steps(input)) {
    position += step.bytes.size();
    selector = step.control;
    const uint64_t digest = follower.state.get_store().compute_digest();
    const uint64_t version = follower.state.get_config().version();
    if (!follower.state.apply_record(step.bytes, position, 0s)) {
      check_invariant(digest == follower.state.get_store().compute_digest() &&
                          version == follower.state.get_config().version(),
                      "a refused record changes no table");
    }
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
  ByteQueue log(primary.allocator, 0);
  ByteVector input;
  primary.state.set_config(get_config(selector)).IgnoreError();
  primary.state.set_replica_set(parse_text<proto::ReplicaSet>("epoch: 1 members {}"), 1);
  std::vector<ReplicaState::Link> links(primary.state.get_config().ports().size());
  primary.state.append_checkpoint(log, links, 0s);
  append_step(input, conversation_index, primary.switch_context.record);
  Time clock{};
  run_packets(primary.state.get_pipeline(), get_conversations()[conversation_index], clock);
  links[0].cursors.input = 100;
  ByteQueue output(primary.allocator, 0);
  output.append_record(ByteVector(kMinPacketSize));
  links[0].cursors.output = output.get_end();
  primary.state.append_batch(log, links, std::vector<const ByteQueue*>(links.size(), &output),
                             clock);
  append_step(input, conversation_index, primary.switch_context.record);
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
    const bool is_accepted = step.control % 2 == 1
                                 ? learner.store.apply_changes(step.bytes)
                                 : learner.store.apply_snapshot(step.bytes).has_value();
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
    ByteVector chunk;
    is_finished = primary.store.read_snapshot(cursor, 1000, chunk);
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
