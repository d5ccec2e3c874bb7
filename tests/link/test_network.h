#pragma once

#include <deque>
#include <map>
#include <random>

#include "tunnel/inbox.h"

namespace zinnia {

class TestNetwork;

// The keys `key_ids` of a slice. The first is the send key.
proto::SliceKeys create_slice_keys(SliceId slice_id, uint64_t version,
                                   const std::vector<uint32_t>& key_ids);

// The tunnel layer of one switch.
class TestSwitch final : private Inbox::Receiver {
 public:
  using Handler = std::function<void(MessageType type, Bytes body, Time now)>;

  TestSwitch(TestNetwork& network, size_t index, uint8_t start_count);

  SliceCipher& add_slice(SliceId slice_id);
  MessageWriter get_writer(size_t peer, SliceId slice_id);
  void send_message(size_t peer, SliceId slice_id, size_t size = 100);
  PeerMonitor::Watch watch_peer(size_t peer, SliceId slice_id, Task* listener = nullptr);
  PathState get_state(size_t peer) const;
  Path& get_path(size_t peer);
  std::map<std::string, uint64_t> list_drops() const;

  // Returns the next deadline.
  Time poll(Time now);

  Incarnation incarnation;
  HeapPageAllocator allocator;
  Scheduler scheduler;
  Outbox outbox;
  PeerMonitor monitor{scheduler, outbox, kDefaultFailureTimeout};
  DropCounters drops;
  Inbox inbox{outbox, monitor, *this, drops};
  std::map<SliceId, SliceCipher> ciphers;
  std::map<SliceId, Handler> handlers;
  std::map<SliceId, size_t> message_counts;

 private:
  SliceCipher* find_cipher(SliceId slice_id) override;
  void handle_section(SliceId slice_id, const SectionOrigin& origin, Bytes messages,
                      Time now) override;
};

// Switches in virtual time. Those with even and odd indexes are in two sites, with one link
// between.
class TestNetwork {
 public:
  // One direction of the link.
  struct Direction {
    Duration latency = 50us;
    // A random delay of up to this much for each datagram, which reorders them.
    Duration jitter{};
    // A datagram waits for the previous one, whatever `jitter` and changes of `latency` do.
    bool is_ordered = false;
    Time last_arrival_time{};
    double loss_probability = 0;
    size_t max_datagram_size = SIZE_MAX;
    // Zero for no limit. Datagrams that would wait longer than `queue_limit` are dropped.
    double bytes_per_s = 0;
    Duration queue_limit = 1s;
    // No datagram waits, so that `queue_limit` is the depth of a token bucket.
    bool is_policer = false;
    // A shaper's token bucket, which shortens each wait by up to this much.
    Duration bucket_depth{};
    Time idle_time{};
    size_t overflow_count = 0;
    size_t datagram_count = 0;
    ByteVector last_datagram;
  };

  static constexpr size_t kMaxDatagramSize = 1472;

  // Every switch serves slice 1.
  explicit TestNetwork(size_t switch_count = 2);

  static Address get_address(size_t index) { return Address::from_parts(1, index); }
  TestSwitch& operator[](size_t index) { return *machines_[index].process; }

  void restart_switch(size_t index);
  void pause_switch(size_t index, Duration duration) {
    machines_[index].pause_end = now + duration;
  }
  void set_rtt(Duration rtt) { directions[0].latency = directions[1].latency = rtt / 2; }
  void set_loss(double probability) {
    directions[0].loss_probability = directions[1].loss_probability = probability;
  }

  void send_datagram(size_t from, size_t to, Bytes datagram);
  void run_for(Duration duration);
  // Returns the elapsed time, which is at least `timeout` if `condition` stayed false.
  Duration run_until(const std::function<bool()>& condition, Duration timeout);

  Time now = 1s;
  // Indexed by the sender's site.
  std::array<Direction, 2> directions;
  std::mt19937_64 random{1};
  // A pause also delays the kernel's timestamps, as that of a virtual machine or a proxy does.
  bool are_arrivals_stalled = false;
  // If it is set and returns false, the datagram is lost.
  std::function<bool(size_t from, size_t to, Bytes datagram)> filter;

 private:
  struct Machine {
    std::unique_ptr<TestSwitch> process;
    std::multimap<Time, ByteVector> arrivals;
    Time pause_end{};
    uint8_t start_count = 0;
  };

  std::deque<Machine> machines_;
};

}  // namespace zinnia
