#pragma once

#include <utility>
#include <vector>

#include "function/pipeline_fixture.h"

namespace zinnia {

// A frame that left a vswitch, and the index of its port.
using SentFrame = std::pair<uint32_t, ByteVector>;

inline std::vector<SentFrame> copy_outputs(std::span<const Pipeline::Output> outputs) {
  std::vector<SentFrame> frames;
  for (const Pipeline::Output& output : outputs) {
    frames.emplace_back(output.port, ByteVector(output.frame.begin(), output.frame.end()));
  }
  return frames;
}

inline std::vector<SentFrame> process_frame(TestVSwitch& vswitch, uint32_t port, ByteVector frame) {
  const MutableBytes view = frame;
  return copy_outputs(vswitch.pipeline.process_frames(port, {&view, 1}, vswitch.clock));
}

}  // namespace zinnia
