#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/address.h"
#include "base/time.h"

struct nl_sock;

namespace zinnia {

// Limits the kernel's memory for the VXLAN datagrams that wait at one interface, and divides that
// limit evenly among the senders that reach it. A sender with its share in the kernel waits until
// that has left. See journal/bugs/ISO-508-bulk-tenants-starve-egress.md.
class EgressWindow {
 public:
  // One attachment. Only the window changes its members.
  struct Sender {
    // Measures the kernel's memory for its datagrams.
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
    // Its sends since the last wait had the size limit of a sender with a share.
    bool has_small_sends = false;
    // Of its wait: the start, the first departure of its own and of any sender's datagrams, and the
    // departure of its last. kNever until they happen.
    Time wait_start = kNever;
    Time own_departure_time = kNever;
    Time first_departure_time = kNever;
    Time drain_time = kNever;
    // Of its last poll that found other senders of its round waiting.
    Time round_time = Time::min();
    size_t poll_count = 0;
  };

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
  static constexpr uint64_t kInitialSize = 64 * 1024;

  void set_queue_size(Sender& sender, uint64_t size);
  // Forgets the senders that have neither datagrams nor a share.
  void measure_senders(Time now);
  uint64_t compute_limit(const Sender& sender, Time now) const;
  // The senders whose datagrams were ahead of or among those of `sender` have not drained.
  bool is_round_running(const Sender& sender, Time now) const;
  void adapt_size(const Sender& sender, Time now);

  uint64_t size_ = kInitialSize;
  std::vector<Sender*> senders_;
  // The sum of their `queue_size`.
  uint64_t queue_size_ = 0;
  // Sent since measure_senders().
  uint64_t unmeasured_size_ = 0;
  // When the queue last exceeded kInitialSize or made a sender wait.
  Time use_time_{};
  Time adaptation_time_ = Time::min();
  // When a sender last continued without having waited for others.
  Time round_start_ = Time::min();
  // Of the last poll that found a datagram in the kernel.
  Time busy_time_{};
  Time progress_time_ = Time::min();
  // For how long no datagram left at the start of the previous round.
  Duration queue_delay_{};
};

// The windows of one gateway's interfaces.
class EgressWindows {
 public:
  EgressWindows();

  // That of the interface through which datagrams from `local_ip` reach `remote`.
  std::shared_ptr<EgressWindow> find_window(Address remote, uint32_t local_ip);

 private:
  std::shared_ptr<nl_sock> netlink_;
  // By interface index, which is zero without a route.
  std::map<int, std::shared_ptr<EgressWindow>> windows_;
};

}  // namespace zinnia
