#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <list>
#include <optional>

#include "base/saved_state.h"
#include "base/time.h"
#include "gateway/protocol/neighbor_message.h"

namespace zinnia {

// The MAC addresses of a routed attachment's neighbors, and the frames that wait for one.
//
// A known address stays in use while it is verified again, so only first contact delays a frame.
// Unresolved entries have a limit of their own, so a scan of a subnet evicts no live neighbor.
class NeighborCache {
 public:
  static constexpr size_t kMaxResolvedCount = 8192;
  static constexpr size_t kMaxUnresolvedCount = 512;
  static constexpr size_t kMaxQueuedBytesPerNeighbor = 1 << 20;
  static constexpr size_t kMaxQueuedBytes = 4 << 20;
  static constexpr Duration kReachableTime = 30s;
  static constexpr Duration kRequestInterval = 1s;
  static constexpr int kMaxRequestCount = 3;

  struct Handlers {
    std::function<void(const HostAddress&)> send_request;
    // Receives the records that waited, in order, with their destination address set.
    std::function<void(Bytes records)> send_records;
    std::function<void(size_t frame_count)> count_drops;
  };

  explicit NeighborCache(Handlers handlers) : handlers_(std::move(handlers)) {}

  // Sets the destination address of `frame` and returns true, or else queues or drops the frame.
  bool resolve_frame(const HostAddress& neighbor, MutableBytes frame, Time now);

  // Records a binding. Without `may_create`, only for a neighbor that has an entry.
  void learn_address(const HostAddress& neighbor, const MacAddress& mac_address, bool may_create,
                     Time now);

  // Sends a further request for each unresolved neighbor, which does not count as an attempt.
  void repeat_requests() const;
  void drop_waiting_frames();
  // Removes the records of the waiting frames that `predicate` selects.
  ByteVector take_waiting_frames(const std::function<bool(Bytes frame)>& predicate);
  // False guarantees room for half of each limit on waiting frames.
  bool is_half_full() const { return exceeds_half_limit(queued_byte_count_, unresolved_.size()); }

  // The first requests of the new neighbors end before `offset` of the port's output.
  void record_request_offset(uint64_t offset);
  // Returns whether is_half_full() holds for only those neighbors whose first request ends after
  // `read_offset`. Each neighbor contributes to one such result at most.
  bool take_unread_requests(uint64_t read_offset);

  // The requests before `time` have left the gateway. A later one cannot count as unanswered.
  void set_delivery_time(Time time) { delivery_time_ = time; }

  // Repeats requests and ends resolutions that have failed.
  void run_timers(Time now);
  Time get_deadline() const {
    return unresolved_.empty() ? kNever : unresolved_.front().next_request_time;
  }

  // For a restart in place or a move, and for another lane.
  void save_state(proto::SavedAttachment& saved, bool is_lane = false) const;
  void restore_state(const proto::SavedAttachment& saved, Time now);
  // Where another lane has a different MAC address, takes the newer one, and verifies the result.
  void correct_bindings(const proto::SavedAttachment& saved, Time now);

 private:
  struct Entry {
    HostAddress address;
    MacAddress mac_address{};
    bool is_resolved = false;
    // Requests since the last answer.
    int request_count = 0;
    Time next_request_time{};
    // When any lane last received the binding, if that is known.
    std::optional<Time> learn_time;
    ByteVector queue;
    // See record_request_offset(). Zero once take_unread_requests() no longer counts the entry.
    std::optional<uint64_t> request_offset;
  };
  using Entries = std::list<Entry>;

  struct Binding {
    HostAddress address;
    MacAddress mac_address{};
    Time learn_time;
  };

  static bool exceeds_half_limit(size_t byte_count, size_t neighbor_count) {
    return byte_count > kMaxQueuedBytesPerNeighbor / 2 || neighbor_count > kMaxUnresolvedCount / 2;
  }
  void record_uncached_binding(const Binding& binding);
  // For an entry whose next request is due. Restarts its count if the last one is undelivered.
  bool check_expiry(Entry& entry) const;
  void send_request(Entry& entry, Time now);
  void erase_entry(Entries::iterator entry);

  Handlers handlers_;
  // Least recently used first.
  Entries resolved_;
  // Earliest `next_request_time` first.
  Entries unresolved_;
  absl::flat_hash_map<HostAddress, Entries::iterator> index_;
  // Another lane may have an entry for them, and miss their message. Oldest first.
  std::deque<Binding> uncached_bindings_;
  size_t queued_byte_count_ = 0;
  // An unresolved entry may lack its `request_offset`.
  bool has_new_request_ = false;
  Time delivery_time_ = kNever;
};

}  // namespace zinnia
