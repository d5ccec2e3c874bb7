#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/protocol.h"
#include "bpf/sandbox.h"
#include "function/common/flow_limiter.h"
#include "function/program/program_clock.h"
#include "function/program/transaction.h"

namespace zinnia {

// What the helpers use of a program's function.
struct ProgramEnvironment {
  const LoadedProgram* program = nullptr;
  // In the order of LoadedProgram::tables.
  std::vector<ProgramTable> tables;
  FlowLimiter limiter;
  ProgramClock clock;
  // SliceLimits.flows
  uint64_t max_flow_count = 0;
  std::array<uint64_t, 2> secret{};
  uint64_t random_number_count = 0;
  // Set if the program has a `shard_key`.
  std::optional<Steering> steering;
  // See Function::record_notes().
  std::vector<std::string>* notes = nullptr;

  size_t count_flows() const;
};

// The values of `enum xdp_action`.
enum class XdpAction : uint32_t { kAborted, kDrop, kPass, kTransmit, kRedirect };

// Runs a program on one packet at a time. All programs of a thread share one, so each run replaces
// or zeroes everything that the program can read.
class Invocation {
 public:
  struct SentFrame {
    ByteVector bytes;
    // The side on which it leaves.
    Side output_side;
  };
  // Of a trap after the program has returned.
  static constexpr uint32_t kCommitIndex = UINT32_MAX;

  static Invocation& get_thread_instance();

  void begin_batch(ProgramEnvironment& environment, const PacketBatch& batch);
  // Runs each packet up to its first lookup in a large hash map, and changes nothing. The cache
  // misses of those lookups then overlap.
  void prefetch_entries(std::span<const Packet> packets, uint32_t budget);
  // The result is meaningful only without a trap. It may be none of the enumerators.
  XdpAction run_program(const PacketView& view, uint32_t budget);
  // Follows a run. Returns kForward if it has written the packet's entries, and otherwise why it
  // has written none.
  proto::DropReason commit_entries();

  // The results of the latest run.
  const bpf::Sandbox& get_sandbox() const { return sandbox_; }
  // If is_resized(), the frame is valid only until the next run.
  MutableBytes get_frame() const { return frame_; }
  bool is_resized() const { return is_resized_; }
  // The side of the last bpf_redirect(), if that was valid.
  std::optional<Side> get_redirect_side() const { return redirect_side_; }
  std::span<SentFrame> get_sent_frames() { return sent_frames_; }

  // True while add_note() has an effect.
  bool records_notes() const {
    return environment_->notes != nullptr && note_bytes_ < kMaxNoteBytes;
  }
  void add_note(std::string note);

  // A hash map with fewer entries is probably in the cache.
  static constexpr size_t kMinPrefetchedEntryCount = 16384;

 private:
  // The layout of `struct xdp_md`.
  struct Context {
    uint32_t data;
    uint32_t data_end;
    uint32_t data_meta;
    uint32_t ingress_ifindex;
    uint32_t rx_queue_index;
    uint32_t egress_ifindex;
  };
  static constexpr size_t kHeadroom = 256;
  // A reassembled datagram, with its Ethernet and IPv6 headers.
  static constexpr size_t kMaxInputSize = 65536 + 128;
  // For each batch, because a trace runs on the packet thread.
  static constexpr size_t kMaxNoteBytes = 8192;
  static constexpr size_t kMaxProbeCount = RawTable::kMaxPrefetchCount;

  Invocation();

  // Makes `kMethod` a helper that first charges `kCost`.
  template <auto kMethod, uint32_t kCost>
  static uint64_t call_helper(uint64_t first, uint64_t second, uint64_t third, uint64_t fourth,
                              uint64_t fifth, bpf::Sandbox* sandbox);
  static bpf::HelperFunction get_helper(bpf::HelperId id);

  void map_frame(MutableBytes frame);

  // In invocation_maps.cc. Each helper has the arguments of its Linux function.
  int64_t look_up_entry(uint64_t handle, uint64_t key_address);
  int64_t update_entry(uint64_t handle, uint64_t key_address, uint64_t value_address,
                       uint64_t flags);
  int64_t delete_entry(uint64_t handle, uint64_t key_address);
  // Returns a null key after a trap.
  std::pair<ProgramTable*, const uint8_t*> read_map_arguments(uint64_t handle,
                                                              uint32_t key_address);
  uint32_t look_up_constant(const ProgramTable& table, const uint8_t* key);
  // Returns null for an index beyond an array, and after a trap.
  Transaction::Entry* open_entry(ProgramTable& table, const uint8_t* key);
  // Returns kForward, or the limit that refuses another entry in `table`.
  proto::DropReason admit_entry(ProgramTable& table);
  // `value` is null for an absent entry.
  void add_entry_note(std::string_view action, const ProgramTable& table, const uint8_t* key,
                      const uint8_t* value);

  // In invocation.cc.
  int64_t read_time();
  int64_t print_text(uint64_t format_address, uint64_t format_size, uint64_t first, uint64_t second,
                     uint64_t third);
  int64_t generate_random_number();
  int64_t return_zero();
  int64_t redirect_packet(uint64_t port, uint64_t flags);
  int64_t compute_checksum_difference(uint64_t removed_address, uint64_t removed_size,
                                      uint64_t added_address, uint64_t added_size, uint64_t seed);
  int64_t adjust_head(uint64_t context, uint64_t delta);
  int64_t adjust_tail(uint64_t context, uint64_t delta);
  int64_t get_frame_size();
  template <bool kIsStore>
  int64_t copy_frame_bytes(uint64_t context, uint64_t offset, uint64_t address, uint64_t size);
  int64_t send_packet(uint64_t port, uint64_t address, uint64_t size);
  int64_t compute_mac(uint64_t address, uint64_t size);
  int64_t resize_frame(int64_t head_delta, int64_t tail_delta);
  // Charges for reading `size` bytes. Returns no bytes after a trap.
  Bytes read_buffer(uint32_t address, uint32_t size);

  bpf::Sandbox sandbox_;
  ProgramEnvironment* environment_ = nullptr;
  const PacketBatch* batch_ = nullptr;
  Tick expiry_tick_ = 0;
  Context context_{};
  MutableBytes frame_;
  size_t max_frame_size_ = 0;
  Bucket bucket_ = 0;
  bool is_resized_ = false;
  bool is_probing_ = false;
  std::optional<Side> redirect_side_;
  // Of the batch, if the program has no buckets.
  std::optional<Time> time_;
  size_t note_bytes_ = 0;
  std::vector<SentFrame> sent_frames_;
  Transaction transaction_;
  const ProgramTable* probed_table_ = nullptr;
  size_t probe_count_ = 0;
  std::array<std::array<uint8_t, ProgramTable::kMaxStoredKeySize>, kMaxProbeCount> probe_keys_;
  std::array<uint8_t, kHeadroom + kMaxInputSize + kHeadroom> resize_buffer_;
};

}  // namespace zinnia
