#pragma once

#include <array>
#include <map>
#include <optional>

#include "base/drop_counters.h"
#include "function/batch_time.h"
#include "function/datagram_distances.h"
#include "function/sharding/table_owner.h"
#include "packet/fragment.h"
#include "state/table.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

// Collects IP fragments in replicated tables until their datagram is complete. Each fragment ends
// either in a datagram or under a drop counter.
class Reassembler final : public TableOwner {
 public:
  // No function has this ID.
  static constexpr uint64_t kTableOwnerId = ~uint64_t{0};
  // This many fragments may arrive in any order. Each further one must adjoin an earlier one.
  static constexpr size_t kMaxExtentCount = 128;
  // What a router's port with the smallest MTU makes of the largest datagram.
  static constexpr size_t kMaxFragmentCount = 1365;
  static constexpr Duration kTimeout = 15s;
  // A datagram is stale at this distance, far below the 4,096 after which a sharded NAT repeats an
  // identification. If it has its first fragment, the next datagram's first one reveals a
  // repetition.
  static constexpr uint32_t kStaleDistance = 1024;
  // If it has not, only this protects it from a sender with random identifications.
  static constexpr uint32_t kStaleDistanceWithoutFirstFragment = 64;
  static constexpr uint64_t kDefaultMaxBytes = 4 << 20;

  struct Datagram {
    ByteVector frame;
    uint32_t identification;
    // The IP size of the largest fragment.
    uint16_t max_fragment_size;
    // See split_datagram().
    bool repeats_options;
  };

  Reassembler(StateStore& store, DropCounters& drops);

  void configure(const proto::VSwitchConfig& config);

  // Takes a fragment that arrived on `port`. Returns the datagram if the fragment completes it.
  std::optional<Datagram> add_fragment(const PacketView& fragment, uint32_t port,
                                       const BatchTime& time);

  // Discards a bounded number of datagrams that are older than kTimeout.
  void expire_datagrams(Time clock, Time watermark);
  Time get_next_expiry() const { return datagrams_.get_entry_count() == 0 ? kNever : next_scan_; }

  // No datagram of `port` from before `clock` may complete. Each is dropped with its next fragment,
  // or at its timeout.
  void abandon_datagrams(uint32_t port, Time clock) {
    min_expiries_[get_port_id(port)] = get_tick(clock + kTimeout) + 1;
  }

  // Removes and returns the fragments from `port` of a bounded number of datagrams. Advances
  // `cursor`, which is 0 at first and kNoSlot at the end.
  std::vector<ByteVector> take_fragments(uint32_t port, Slot& cursor);

  EntryScope get_entry_scope(uint8_t table_index, const uint8_t* entry,
                             const EntrySteering& steering) const override;
  bool import_entry(uint8_t table_index, uint8_t* entry, Bytes context,
                    const ImportTime& time) override;

  size_t count_datagrams() const { return datagrams_.get_entry_count(); }
  // At least the size of the waiting fragments.
  size_t count_chunk_bytes() const { return chunks_.get_entry_count() * kChunkSize; }

  void list_hot_memory(WorkingSet& set) const {
    set.add_members(datagrams_, chunks_);
    datagrams_.list_count_memory(set);
    chunks_.list_count_memory(set);
  }

 private:
  static constexpr size_t kChunkSize = 520;

  using Key = DatagramKey;

  // The data of one fragment within its datagram, or of consecutive ones beyond kMaxExtentCount.
  struct Extent {
    uint16_t offset;
    uint16_t size;
  };

  struct PartialDatagram {
    // The table's own expiry would not count the fragments that it deletes.
    Tick expiry;
    // Orders the datagrams that one primary created with the same expiry.
    uint32_t serial_number;
    uint32_t chunk_count;
    // The payload size, or zero until the last fragment arrives.
    uint16_t total_size;
    uint16_t received_size;
    uint16_t fragment_count;
    uint16_t max_fragment_size;
    // In order of arrival.
    std::array<Extent, kMaxExtentCount> extents;

    std::span<const Extent> get_extents() const {
      return std::span(extents).first(std::min<size_t>(fragment_count, kMaxExtentCount));
    }
  };

  // The frames of a datagram's fragments, in order of arrival, each in one or more chunks.
  struct Chunk {
    uint16_t size;
    uint16_t is_frame_end;
    std::array<uint8_t, kChunkSize> bytes;
  };

  enum class Fit : uint8_t { kFits, kDuplicate, kConflict };

  uint32_t get_port_id(uint32_t port) const {
    return port < port_ids_.size() ? port_ids_[port] : port;
  }
  // The ID that `port` had before an update that added or removed the router. It is the present
  // one for a port that only a router has.
  uint32_t get_former_port_id(uint32_t port) const {
    return port < former_port_ids_.size() ? former_port_ids_[port] : port;
  }
  bool is_id_of_port(uint32_t id, uint32_t port) const {
    return id == get_port_id(port) || id == get_former_port_id(port);
  }
  static Key make_key(const PacketView& fragment, const FragmentHeader& header, uint32_t port);
  bool is_stale(const Key& key, const PartialDatagram& datagram) const;
  // True if `datagram` has a fragment with the extent of `fragment`, but with other data.
  bool has_other_data(Key key, const PartialDatagram& datagram, const PacketView& fragment) const;
  static Fit add_extent(PartialDatagram& datagram, const FragmentHeader& header, size_t size);
  // Evicts other datagrams than that of `key` until a frame of
  // `frame_size` bytes fits the limit. Returns false if a bounded number of evictions is too few.
  bool reserve_memory(const Key& key, size_t frame_size, bool is_new);
  // Evicts the oldest of a sample of datagrams.
  void evict_datagram(const Key& protected_key);
  void store_frame(Key key, PartialDatagram& datagram, Bytes frame);
  // Returns the frame whose first chunk has `key`, and advances `key` to the next frame. The result
  // is empty after the last frame.
  ByteVector read_frame(Key& key) const;
  // Erases the datagram's entries and returns the frames that they held.
  std::vector<ByteVector> take_frames(Key key);
  static std::optional<Datagram> join_frames(std::vector<ByteVector> frames,
                                             const PartialDatagram& datagram);

  DropCounters& drops_;
  Table<Key, PartialDatagram> datagrams_;
  Table<Key, Chunk> chunks_;
  DatagramDistances distances_;
  uint64_t max_bytes_ = kDefaultMaxBytes;
  // For each port, a number that an update of other ports does not change.
  std::vector<uint32_t> port_ids_;
  std::vector<uint32_t> former_port_ids_;
  // By port ID: the earliest expiry of a datagram that is not abandoned.
  std::map<uint32_t, Tick> min_expiries_;
  std::optional<uint32_t> inside_port_;
  uint32_t datagram_count_ = 0;
  Slot eviction_cursor_ = 0;
  Slot scan_cursor_ = 0;
  Time next_scan_{};
};

}  // namespace zinnia
