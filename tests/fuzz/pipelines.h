#pragma once

#include "function/pipeline.h"
#include "fuzz/fuzz_target.h"

namespace zinnia::fuzz {

inline constexpr uint8_t kConfigCount = 5;

// Returns one of kConfigCount configurations, which together contain every function. Port 0 is the
// inside and port 1 the outside.
const proto::VSwitchConfig& get_config(uint8_t selector);

// Packet sequences that reach the states of all functions, as steps for run_packets().
const std::vector<ByteVector>& get_conversations();

// Lets a mutated frame pass the checksum tests.
void repair_checksums(ByteVector& frame);

// Passes the steps of `input` through `pipeline` as frames, and checks what leaves it. In a control
// byte, bit 0 is the port, bit 1 keeps the checksums as they are, bit 2 ends the batch, and the
// bits from 4 on advance `clock`.
void run_packets(Pipeline& pipeline, Bytes input, Time& clock);

// Lists the flows and statistics of `pipeline` and expires its entries.
void inspect_and_expire(Pipeline& pipeline, Time clock);

struct Replica {
  explicit Replica(uint8_t selector) {
    const absl::Status status = pipeline.apply_config(get_config(selector));
    check_invariant(status.ok(), status.ToString());
  }

  HeapPageAllocator allocator;
  StateStore store{allocator};
  DropCounters drops;
  Pipeline pipeline{store, drops};
};

}  // namespace zinnia::fuzz
