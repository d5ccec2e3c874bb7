#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/time.h"
#include "io/poller.h"
#include "memif/protocol.h"

namespace zinnia::memif {

// The limit of a frame in the Ethernet mode.
inline constexpr size_t kMaxChainSize = 65536 + 4096;

// A ring whose get_ring_byte_count() bytes lie within a region.
struct Ring {
  // In slots, or in the packed mode in bytes.
  uint32_t get_size() const { return 1U << log2_size; }
  // For the Ethernet mode.
  Descriptor& get_descriptor(uint16_t index) const {
    return reinterpret_cast<Descriptor*>(header + 1)[index & (get_size() - 1)];
  }
  // For the packed mode.
  PackedOffsets& get_offsets() const { return *reinterpret_cast<PackedOffsets*>(header + 1); }
  MutableBytes get_bytes() const {
    return {reinterpret_cast<uint8_t*>(&get_offsets() + 1), get_size()};
  }

  RingHeader* header = nullptr;
  uint8_t log2_size = 0;
};

struct RingLayout {
  Mode mode = Mode::kEthernet;
  std::vector<MutableBytes> regions;
  Ring input;
  Ring output;
  // In the Ethernet mode, each buffer's capacity for the client, which owns them. Zero for the
  // server.
  uint32_t client_buffer_size = 0;
};

// Copies the records of a stream attachment to and from one ring in each direction, for the client
// or the server. It makes no system call.
//
// The peer may change any byte of the regions at any time. Each field is therefore loaded once,
// into a copy that is checked and then used, and the own indexes are never loaded again.
class RingPair {
 public:
  virtual ~RingPair() = default;

  // These two return the number of copied bytes, which in the Ethernet mode are whole records.
  // `space` must exceed kMaxChainSize by a record header.
  virtual size_t read_records(MutableBytes space) = 0;
  virtual size_t write_records(Bytes records) = 0;
  // How the peer has violated the protocol, or empty. Nothing is copied afterwards.
  const std::string& get_error() const { return error_; }

  virtual bool has_input() const = 0;
  // Whether the peer needs an interrupt for the preceding write_records().
  bool needs_interrupt() const;
  // Returns whether they were enabled.
  bool mask_interrupts();
  // See Poller::MemoryCheck. It reports those of EPOLLIN and EPOLLOUT that `events` has.
  Poller::MemoryState check_events(uint32_t events, bool should_notify);

  // The written bytes that the peer has not read.
  virtual size_t measure_backlog() const = 0;
  // In the Ethernet mode, the most empty output buffers that the peer has offered at once.
  virtual uint32_t get_buffer_count() const { return 0; }

 protected:
  explicit RingPair(RingLayout layout) : layout_(std::move(layout)) {}

  // The index up to which the peer allows writing.
  virtual uint32_t load_output_end() const = 0;
  // Returns whether there is no error, and sets one if the peer's index exceeds the own by more
  // than the ring's size.
  bool check_distance(uint32_t distance, const Ring& ring);
  // Follows each write, for which load_output_end() was `end`.
  void record_write(bool is_complete, uint32_t end);

  RingLayout layout_;
  std::string error_;

 private:
  // The output end that was insufficient for the last write, and since when.
  std::optional<uint32_t> full_end_;
  Time full_time_{};
  Time unmask_time_{};
};

// It continues at the indexes in the rings, and writes nothing to them yet. `buffer_count` is
// get_buffer_count() of a preceding process.
std::unique_ptr<RingPair> create_ring_pair(RingLayout layout, uint32_t buffer_count = 0);

}  // namespace zinnia::memif
