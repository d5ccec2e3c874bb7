#pragma once

#include <deque>

#include "gateway/port/attachment_port.h"

namespace zinnia {

// The receiving sockets of one VXLAN listen address. A filter gives each port a socket of its own,
// so that no tenant can fill another's buffer. All other datagrams go to the shared sockets.
class VxlanQueues {
 public:
  // The first sockets. A prime, so that regularly spaced remote addresses differ.
  static constexpr uint32_t kSharedQueueCount = 13;
  // The remote IP address and the VNI.
  using Key = std::pair<uint32_t, uint32_t>;

  struct Queue;
  // The end of the input that waited in some queues at one time.
  class Barrier {
   public:
    void add_queue(const Queue& queue);
    bool is_passed() const;

   private:
    struct Position {
      const Queue* queue = nullptr;
      uint64_t drain_count = 0;
      uint64_t read_position = 0;
    };
    std::vector<Position> positions_;
  };

  struct Queue {
    Queue(VxlanQueues& queues, TunnelSocket opened)
        : handler([this, &queues](uint32_t /*events*/) { queues.handle_input(*this); }),
          socket(std::move(opened)) {}

    Poller::Handler handler;
    TunnelSocket socket;
    std::optional<Key> owner;
    bool is_shared = false;
    // The older datagrams of this queue's ports, in other queues. Absent until it has input.
    std::optional<Barrier> older_input;
    // A socket that an earlier release has opened keeps GRO until it is first empty.
    bool has_gro = true;
    uint64_t overflow_count = 0;
    // Grows no faster than reads reduce TunnelSocket::read_receive_queue_size().
    uint64_t read_position = 0;
    // How often a read has left the socket empty.
    uint64_t drain_count = 0;
  };

  // `read_queue` must update the queue's `read_position` and `drain_count`.
  VxlanQueues(Poller& poller, std::function<void(Queue&)> read_queue)
      : poller_(poller), read_queue_(std::move(read_queue)) {}
  ~VxlanQueues();

  // In the order of their group.
  absl::Status add_socket(TunnelSocket socket);
  // See AttachmentPort.
  void set_socket_options();

  // Changes the filter. Fails if the kernel refuses a socket or a rule for any of `keys`.
  absl::Status assign_queues(std::span<const Key> keys);
  // For a port of the preceding process. Changes no socket.
  void restore_queue(Key key, const proto::SavedPort& saved);
  void release_queue(Key key);

  // Covers all queues.
  Barrier create_barrier() const;
  // Covers the queues that receive new datagrams of `key`.
  Barrier create_barrier(Key key) const;
  void save_sockets(Key key, proto::SavedPort& saved, DescriptorList& descriptors) const;

 private:
  std::optional<uint32_t> find_queue(Key key) const;
  absl::StatusOr<Queue*> allocate_queue();
  absl::Status update_filter();
  void handle_input(Queue& queue);

  Poller& poller_;
  std::function<void(Queue&)> read_queue_;
  // Closing a socket would renumber the group, so a released queue stays for the next port.
  std::deque<Queue> queues_;
  // An inherited filter may send a port's datagrams to a queue that has no owner.
  bool has_set_filter_ = false;
};

}  // namespace zinnia
