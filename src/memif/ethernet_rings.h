#pragma once

#include "memif/ring_pair.h"

namespace zinnia::memif {

// The rings of Mode::kEthernet, in which a chain of descriptors names the buffers of each frame.
class EthernetRings final : public RingPair {
 public:
  EthernetRings(RingLayout layout, uint32_t buffer_count);

  size_t read_records(MutableBytes space) override;
  size_t write_records(Bytes records) override;
  bool has_input() const override { return load_input_end() != read_index_; }
  size_t measure_backlog() const override;
  uint32_t get_buffer_count() const override { return buffer_count_; }

 private:
  bool is_client() const { return layout_.client_buffer_size != 0; }
  uint16_t load_input_end() const;
  uint32_t load_output_end() const override;
  // Null after an error.
  uint8_t* find_buffer(const Descriptor& descriptor);
  // Returns the input buffers from `begin` to `read_index_` to the peer.
  void release_input(uint16_t begin);
  // Copies the start of `bytes` to the output buffer at `index`, and returns the remainder.
  Bytes fill_buffer(uint16_t index, Bytes bytes);

  uint16_t read_index_;
  uint16_t write_index_;
  uint32_t buffer_count_;
};

}  // namespace zinnia::memif
