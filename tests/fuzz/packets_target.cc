// Tenant frames through the functions. The first byte selects the configuration.
#include "fuzz/pipelines.h"

namespace zinnia::fuzz {
namespace {

void run_input(Bytes input) {
  ByteReader reader(input);
  const auto selector = reader.read_object<uint8_t>();
  Replica primary(selector);
  Replica follower(selector);
  const auto replicate_changes = [&] {
    ByteVector changes;
    primary.store.write_changes(changes);
    check_invariant(follower.store.apply_changes(changes) &&
                        follower.store.compute_digest() == primary.store.compute_digest(),
                    "a follower equals its primary");
  };
  Time clock{};
  run_packets(primary.pipeline, reader.get_remaining(), clock);
  replicate_changes();
  inspect_and_expire(primary.pipeline, clock);
  replicate_changes();
}

std::vector<ByteVector> make_seeds() {
  std::vector<ByteVector> seeds;
  for (uint8_t selector = 0; selector < kConfigCount; ++selector) {
    for (const ByteVector& conversation : get_conversations()) {
      append_bytes(seeds.emplace_back(1, selector), conversation);
    }
  }
  return seeds;
}

}  // namespace

const FuzzTarget kPacketsTarget = {"packets", run_input, make_seeds, 3000};

}  // namespace zinnia::fuzz
