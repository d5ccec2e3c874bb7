#pragma once

#include <vector>

#include "function/packet_batch.h"
#include "function/pipeline.h"

namespace zinnia {

// The memory of one call of a FunctionChain. The chains of a switch share it, so it stays in the
// cache. A call leaves no packet for the next to process.
struct ChainScratch {
  // Packets that a function originated against the direction of its batch.
  struct ReversedBatch {
    std::vector<Packet> packets;
    Side side;
    size_t first_step;
    int reversal_count;
    // The function of `first_step` has reversed the packets, and not the one before it.
    bool repeats_function = false;
  };

  PacketBatch batch;
  std::vector<ReversedBatch> reversed_batches;
  std::vector<PipelineOutput> outputs;
};

}  // namespace zinnia
