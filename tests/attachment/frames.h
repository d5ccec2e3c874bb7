#pragma once

#include "gateway/protocol/records.h"
#include "packet/frame_builder.h"

namespace zinnia {

using Frames = std::vector<ByteVector>;

inline Frames split_records(Bytes records) {
  Frames frames;
  while (!records.empty()) {
    const Bytes frame = take_record(records);
    frames.emplace_back(frame.begin(), frame.end());
  }
  return frames;
}

inline ByteVector join_records(const Frames& frames) {
  ByteVector records;
  for (const ByteVector& frame : frames) {
    append_record(records, frame);
  }
  return records;
}

}  // namespace zinnia
