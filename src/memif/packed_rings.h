#pragma once

#include "memif/ring_pair.h"

namespace zinnia::memif {

// The rings of Mode::kPacked, which are the same for the client and the server.
class PackedRings final : public RingPair {
 public:
  explicit PackedRings(RingLayout layout);

  size_t read_records(MutableBytes space) override;
  size_t write_records(Bytes records) override;
  bool has_input() const override { return load_input_end() != read_offset_; }
  size_t measure_backlog() const override;

 private:
  uint32_t load_input_end() const;
  uint32_t load_output_end() const override;

  uint32_t read_offset_;
  uint32_t write_offset_;
  // The last load_output_end(). Each load is a cache miss.
  uint32_t output_end_;
};

}  // namespace zinnia::memif
