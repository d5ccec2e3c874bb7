#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "transport/event_loop.h"

struct nl_sock;

namespace zinnia {

// Limits the bytes on the wire of the VXLAN datagrams that wait at one interface, and divides that
// limit evenly among the senders that reach it. A sender with its share in the kernel waits until
// that has left. A sender that later datagrams overtake is in a slower class of the qdisc, so it
// neither occupies nor shrinks the window. See ISO-508, ISO-723 and GW-533 in journal/bugs.
class EgressWindow {
 public:
  // One attachment. Only the window changes its members.
  struct Sender {
    bool is_in_slower_class() const { return is_overtaken || was_overtaken; }

    // Measures its datagrams in the kernel.
    std::function<uint64_t()> read_queue_size;
    // The last measurement, plus an estimate for later sends.
    uint64_t queue_size = 0;
    // Of its first send since `queue_size` was zero.
    Time busy_start = kNever;
    bool is_listed = false;
    // Until then it has a share, because it has had to wait.
    Time contention_end = Time::min();
    // Its share has prevented its last send.
    bool is_limited = false;
    // By how much it has then exceeded that share. Its next one is that much smaller.
    uint64_t excess_size = 0;
    // Its sends since the last wait had the size limit of a sender with a share.
    bool has_small_sends = false;
    // Of its wait: the start, and the first departure of its own and of any sender's datagrams.
    // kNever until they happen.
    Time wait_start = kNever;
    Time own_departure_time = kNever;
    Time first_departure_time = kNever;
    // Of its last poll that found a datagram in the kernel.
    Time busy_time{};
    size_t poll_count = 0;
    // Of all senders, at the start of the wait.
    uint64_t total_queue_size = 0;
    // No datagram of its own has left sooner after that start.
    Duration min_departure_delay{};
    // Of its last finished wait for datagrams of its own.
    Time previous_wait_start = Time::min();
    // When a poll last found that a datagram of its own had left.
    Time departure_time = Time::min();
    // Another sender has waited and drained twice while no datagram of this one left, during its
    // present and during its previous wait.
    bool is_overtaken = false;
    bool was_overtaken = false;
    // Caps its share. Zero until its first send.
    uint64_t max_share = 0;
    // Since when it has had no datagram in the kernel, and no room for one.
    Time blocked_time = kNever;
  };

  // Whether a qdisc on the way drops datagrams by their delay.
  void set_codel(bool has_codel);

  // Returns how many of `size` bytes the sender may pass to the kernel in one send. Unless that is
  // zero, it may always send one datagram.
  uint64_t get_allowance(Sender& sender, uint64_t size, Time now);
  void record_send(Sender& sender, uint64_t size, Time now);
  // Its datagrams no longer count, until its next send.
  void remove_sender(Sender& sender);

  void start_wait(Sender& sender, uint64_t queue_size, Time now);
  // Follows each get_poll_interval() of a wait. Returns whether that has ended.
  bool poll_wait(Sender& sender, uint64_t queue_size, Time now);
  Duration get_poll_interval() const;
  // When a datagram of a waiting sender last left.
  Time get_progress_time() const { return progress_time_; }

 private:
  static constexpr uint64_t kInitialSize = 48 * 1024;
  static constexpr uint64_t kDatagramSize = 1500;
  // CoDel drops nothing that has at most one full-sized datagram behind it. It is also the initial
  // size, because senders of single datagrams never wait, and so would not shrink the window.
  static constexpr uint64_t kMinCodelSize = 2 * kDatagramSize;

  uint64_t get_initial_share() const;
  void set_queue_size(Sender& sender, uint64_t size);
  void measure_sender(Sender& sender, Time now);
  // Forgets the senders that have neither datagrams nor a share.
  void measure_senders(Time now);
  uint64_t compute_share(const Sender& sender, Time now) const;
  // The part of the window that the other senders' datagrams leave.
  uint64_t compute_unused_size(const Sender& sender, Time now) const;
  uint64_t compute_limit(const Sender& sender, Time now) const;
  // For a sender without datagrams in the kernel. Those that were blocked earlier go first.
  bool has_turn(const Sender& sender, Time now) const;
  void mark_overtaken_senders(const Sender& drained);
  // Whether the window may grow, although the first poll of a wait has found it drained.
  bool is_wait_short(const Sender& sender, Time now) const;
  // Returns the factor for the window or the share, after the wait of `sender`.
  double compute_growth(const Sender& sender, Time now);
  void adapt_size(Sender& sender, Time now);

  // True until the qdiscs are known.
  bool has_codel_ = true;
  uint64_t size_ = kMinCodelSize;
  std::vector<Sender*> senders_;
  // The sum of their `queue_size`.
  uint64_t queue_size_ = 0;
  // The least recent `min_departure_delay`, and its time. CoDel does not see a device's own queue.
  Duration device_delay_{};
  Time device_delay_time_ = Time::min();
  // Sent since measure_senders().
  uint64_t unmeasured_size_ = 0;
  // When the queue last exceeded kInitialSize or made a sender wait.
  Time use_time_ = Time::min();
  Time adaptation_time_ = Time::min();
  Time shrink_time_ = Time::min();
  Time progress_time_ = Time::min();
  // For how long no datagram left at the start of the previous long wait.
  Duration queue_delay_{};
};

// The windows of one gateway's interfaces.
class EgressWindows {
 public:
  EgressWindows();

  struct Result {
    std::shared_ptr<EgressWindow> window;
    // The lookup must be repeated then.
    Time expiry;
    // The route has no gateway.
    bool is_on_link = false;
  };

  // Returns the window of the interface whose queue the datagrams from `local_ip` to `remote`
  // enter. `worker` reads the interfaces and their qdiscs, because that can block.
  Result find_window(Address remote, uint32_t local_ip, EventLoop& worker);

 private:
  // The first with a qdisc among an interface and those below it, or else the lowest.
  struct alignas(uint64_t) Queue {
    int interface_index = 0;
    bool has_codel = true;
  };
  struct Interface {
    // Its index is zero until the worker's first result.
    std::atomic<Queue> queue{Queue()};
    Time next_check_time = Time::min();
  };

  static Queue find_queue(int interface_index);

  std::shared_ptr<nl_sock> netlink_;
  // Both by interface index, which is zero without a route.
  std::map<int, std::shared_ptr<Interface>> interfaces_;
  std::map<int, std::shared_ptr<EgressWindow>> windows_;
};

}  // namespace zinnia
