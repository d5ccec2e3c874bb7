#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "io/poller.h"
#include "memif/protocol.h"

namespace zinnia::memif {

// The limit of a frame, and in the packed mode of one buffer's content.
inline constexpr size_t kMaxChainSize = 65536 + 4096;

// A ring whose header and descriptors lie within a region.
struct Ring {
  uint16_t get_size() const { return 1U << log2_size; }
  Descriptor& get_descriptor(uint16_t index) const {
    return reinterpret_cast<Descriptor*>(header + 1)[index & (get_size() - 1)];
  }

  RingHeader* header = nullptr;
  uint8_t log2_size = 0;
};

struct RingLayout {
  Mode mode = Mode::kEthernet;
  std::vector<MutableBytes> regions;
  Ring input;
  Ring output;
  // The capacity of each buffer for the client, which owns them. Zero for the server.
  uint32_t client_buffer_size = 0;
};

// Copies the records of a stream attachment to and from one ring in each direction, for the client
// or the server. It makes no system call.
//
// The peer may change any byte of the regions at any time. Each field is therefore loaded once,
// into a copy that is checked and then used, and the own indexes are never loaded again.
class RingPair {
 public:
  // It continues at the indexes in the rings, and writes nothing to them. `buffer_count` is
  // get_buffer_count() of a preceding process.
  explicit RingPair(RingLayout layout, uint32_t buffer_count = 0);

  // These two return the number of copied bytes, which in the Ethernet mode are whole records.
  // `space` must exceed kMaxChainSize by a record header.
  size_t read_records(MutableBytes space);
  size_t write_records(Bytes records);
  // How the peer has violated the protocol, or empty. Nothing is copied afterwards.
  const std::string& get_error() const { return error_; }

  bool has_input() const { return load_input_end() != read_index_; }
  // Whether the peer needs an interrupt for the preceding write_records().
  bool needs_interrupt() const;
  // Returns whether they were enabled.
  bool mask_interrupts();
  // See Poller::MemoryCheck. EPOLLOUT is reported only with `awaits_space`.
  Poller::MemoryState check_events(bool should_notify, bool awaits_space);

  // The written bytes that the peer has not read.
  size_t measure_backlog() const;
  // The most empty output buffers that the peer has offered at once.
  uint32_t get_buffer_count() const { return buffer_count_; }

 private:
  bool is_client() const { return layout_.client_buffer_size != 0; }
  // The indexes up to which the peer has published full and empty buffers.
  uint16_t load_input_end() const;
  uint16_t load_output_end() const;
  // These two set `error_` if they return false or null.
  bool check_range(uint16_t begin, uint16_t end, const Ring& ring);
  uint8_t* find_buffer(const Descriptor& descriptor);
  // Returns the input buffers from `begin` to `read_index_` to the peer.
  void release_input(uint16_t begin);
  // Copies the start of `bytes` to the output buffer at `index`, and returns the remainder.
  Bytes fill_buffer(uint16_t index, Bytes bytes);

  RingLayout layout_;
  uint16_t read_index_;
  uint16_t write_index_;
  uint32_t buffer_count_;
  // The output end that was insufficient for the last write, and since when.
  std::optional<uint16_t> full_end_;
  Time full_time_{};
  Time unmask_time_{};
  std::string error_;
};

}  // namespace zinnia::memif
