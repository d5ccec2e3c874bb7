// The records of a bucket transfer, at a target that then serves packets with them.
#include "function/sharding/steering_derivation.h"
#include "fuzz/pipelines.h"

namespace zinnia::fuzz {
namespace {

struct TransferEnd : Replica {
  // Shard 0 owns every bucket.
  TransferEnd(uint8_t selector, uint32_t shard_index) : Replica(selector) {
    proto::VSwitchConfig config = get_config(selector);
    config.mutable_shard()->set_index(shard_index);
    for (proto::FunctionSpec& function : *config.mutable_functions()) {
      if (function.has_policer()) {
        function.mutable_policer()->set_approximate(true);
      }
    }
    while (derive_steering(config.functions(), 1, *config.mutable_shard()->mutable_steering())) {
      config.mutable_functions()->DeleteSubrange(0, 1);
    }
    check_invariant(pipeline.apply_config(config).ok(), "the shard is valid");
    set_owner(0);
    pipeline.get_copier().set_transferring(true);
  }

  void set_owner(char shard_index) {
    pipeline.set_bucket_owners(std::string(kMaxBucketCount, shard_index));
  }
};

// After the selectors of the configuration and the conversation, each step is one message. Its
// control byte is the offset of the clocks in seconds.
void run_input(Bytes input) {
  ByteReader reader(input);
  TransferEnd target(reader.read_object<uint8_t>() % kConfigCount, 1);
  const auto conversation_selector = reader.read_object<uint8_t>();
  EntryCopier& copier = target.pipeline.get_copier();
  Time clock = 1s;
  for (const Step& step : parse_steps(reader.get_remaining())) {
    copier.apply_entries(step.bytes, {clock, static_cast<int8_t>(step.control) * 1s});
    target.pipeline.run_timers(clock += 1ms);
  }
  if (conversation_selector < 128) {
    target.set_owner(1);
    target.pipeline.share_values(clock, true);
    run_packets(target.pipeline,
                get_conversations()[conversation_selector % get_conversations().size()], clock);
  } else {
    for (EntryCopier::Cursor cursor; !copier.erase_entries(~BucketSet(), cursor, 16);) {
    }
    ByteVector records;
    EntryCopier::Cursor cursor;
    while (!copier.copy_entries(~BucketSet(), cursor, 16, records)) {
    }
    check_invariant(cursor.selected_count == 0, "an abort leaves no entry of the buckets");
  }
  copier.set_transferring(false);
  inspect_and_expire(target.pipeline, clock);
}

std::vector<ByteVector> make_seeds() {
  std::vector<ByteVector> seeds;
  for (uint8_t selector = 0; selector < kConfigCount; ++selector) {
    for (size_t index = 0; index < get_conversations().size(); ++index) {
      TransferEnd source(selector, 0);
      EntryCopier& copier = source.pipeline.get_copier();
      const Bytes conversation = get_conversations()[index];
      Time clock{};
      run_packets(source.pipeline, conversation.first(conversation.size() / 2), clock);
      std::array<ByteVector, 3> messages;
      for (EntryCopier::Cursor cursor;
           !copier.copy_entries(~BucketSet(), cursor, 16, messages[0]);) {
      }
      source.store.set_undo_recording(true);
      run_packets(source.pipeline, conversation, clock);
      source.pipeline.run_timers(clock + 200s);
      copier.copy_changes(~BucketSet(), 0, messages[1]);
      while (!copier.take_unsharded_state(messages[2])) {
      }
      ByteVector& seed = seeds.emplace_back(ByteVector{selector, static_cast<uint8_t>(index)});
      for (const ByteVector& message : messages) {
        append_step(seed, 1, message);
      }
    }
  }
  return seeds;
}

}  // namespace

const FuzzTarget kEntriesTarget = {"entries", run_input, make_seeds, 1000};

}  // namespace zinnia::fuzz
