#include "gateway/port/vxlan/vxlan_queues.h"

#include <absl/container/flat_hash_set.h>
#include <absl/random/random.h>

namespace zinnia {
namespace {

void set_queue_options(VxlanQueues::Queue& queue) {
  set_socket_option(queue.socket.get_descriptor(), IPPROTO_IP, IP_PKTINFO, 1);
  set_socket_option(queue.socket.get_descriptor(), IPPROTO_IP, IP_RECVTOS, 1);
  queue.has_gro = !queue.socket.disable_gro();
}

bool has_input(const VxlanQueues::Queue& queue) {
  return wait_until_readable(queue.socket.get_descriptor(), {});
}

// A port's datagrams change only to a queue with a higher value.
int get_read_order(const VxlanQueues::Queue& queue) {
  return queue.owner.has_value() ? 2 : static_cast<int>(queue.is_shared);
}

}  // namespace

void VxlanQueues::Barrier::add_queue(const Queue& queue) {
  if (has_input(queue)) {
    positions_.push_back(
        {&queue, queue.drain_count, queue.read_position + queue.socket.read_receive_queue_size()});
  }
}

bool VxlanQueues::Barrier::is_passed() const {
  return std::ranges::all_of(positions_, [](const Position& end) {
    return end.queue->drain_count > end.drain_count ||
           end.queue->read_position >= end.read_position;
  });
}

VxlanQueues::~VxlanQueues() {
  for (const Queue& queue : queues_) {
    poller_.unwatch_descriptor(queue.socket.get_descriptor());
  }
}

absl::Status VxlanQueues::add_socket(TunnelSocket socket) {
  Queue& queue = queues_.emplace_back(*this, std::move(socket));
  queue.is_shared = queues_.size() <= kSharedQueueCount;
  absl::Status status =
      poller_.watch_descriptor(queue.socket.get_descriptor(), EPOLLIN, queue.handler);
  if (!status.ok()) {
    queues_.pop_back();
  }
  return status;
}

void VxlanQueues::set_socket_options() {
  for (Queue& queue : queues_) {
    set_queue_options(queue);
  }
}

std::optional<uint32_t> VxlanQueues::find_queue(Key key) const {
  const auto queue = std::ranges::find(queues_, std::optional(key), &Queue::owner);
  return queue != queues_.end() ? std::optional<uint32_t>(queue - queues_.begin()) : std::nullopt;
}

absl::StatusOr<VxlanQueues::Queue*> VxlanQueues::allocate_queue() {
  if (!has_set_filter_) {
    // The ports of an inherited filter change to the shared queues, which frees theirs.
    has_set_filter_ = update_filter().ok();
    for (Queue& queue : queues_) {
      queue.older_input.reset();
    }
  }
  for (size_t index = kSharedQueueCount; has_set_filter_ && index < queues_.size(); ++index) {
    if (Queue& queue = queues_[index]; !queue.owner.has_value() && !has_input(queue)) {
      return &queue;
    }
  }
  absl::StatusOr<TunnelSocket> socket = queues_.front().socket.open_group_member();
  if (absl::Status status = socket.ok() ? add_socket(*std::move(socket)) : socket.status();
      !status.ok()) {
    return status;
  }
  set_queue_options(queues_.back());
  return &queues_.back();
}

absl::Status VxlanQueues::assign_queues(std::span<const Key> keys) {
  absl::Status status;
  std::vector<Queue*> assigned;
  for (const Key& key : keys) {
    if (!status.ok() || find_queue(key).has_value()) {
      continue;
    }
    const absl::StatusOr<Queue*> queue = allocate_queue();
    status = queue.status();
    if (queue.ok()) {
      assigned.push_back(*queue);
      (*queue)->owner = key;
      (*queue)->older_input.reset();
    }
  }
  for (; !assigned.empty(); assigned.pop_back()) {
    const absl::Status filter_status = update_filter();
    if (filter_status.ok()) {
      break;
    }
    status = filter_status;
    assigned.back()->owner.reset();
  }
  return status;
}

void VxlanQueues::restore_queue(Key key, const proto::SavedPort& saved) {
  if (saved.has_receive_queue_index()) {
    queues_.at(saved.receive_queue_index()).owner = key;
  }
}

// The filter keeps the rule until the next assignment.
void VxlanQueues::release_queue(Key key) {
  if (const std::optional<uint32_t> index = find_queue(key)) {
    queues_[*index].owner.reset();
  }
}

// Classic BPF allows 4,096 instructions, so a rule compares one hash of both parts of its key. The
// multiplier is secret, so that no tenant can choose a VNI with the hash of another's port.
absl::Status VxlanQueues::update_filter() {
  const uint32_t multiplier = absl::Uniform<uint32_t>(absl::BitGen()) | 1;
  std::vector<sock_filter> instructions{
      {.code = BPF_LD | BPF_W | BPF_ABS, .k = TunnelSocket::kSourceAddressOffset},
      {.code = BPF_MISC | BPF_TAX},
      {.code = BPF_LD | BPF_W | BPF_ABS, .k = kVxlanHeaderSize - sizeof(uint32_t)},
      {.code = BPF_ALU | BPF_RSH | BPF_K, .k = 8},
      {.code = BPF_ALU | BPF_MUL | BPF_K, .k = multiplier},
      {.code = BPF_ALU | BPF_ADD | BPF_X},
  };
  absl::flat_hash_set<uint32_t> hashes;
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    if (const std::optional<Key>& key = queues_[index].owner) {
      const uint32_t hash = key->first + key->second * multiplier;
      if (!hashes.insert(hash).second) {
        return update_filter();
      }
      instructions.push_back({.code = BPF_JMP | BPF_JEQ | BPF_K, .jf = 1, .k = hash});
      instructions.push_back({.code = BPF_RET | BPF_K, .k = index});
    }
  }
  return queues_.front().socket.set_group_filter(std::move(instructions), kSharedQueueCount);
}

VxlanQueues::Barrier VxlanQueues::create_barrier() const {
  Barrier barrier;
  for (const Queue& queue : queues_) {
    barrier.add_queue(queue);
  }
  return barrier;
}

VxlanQueues::Barrier VxlanQueues::create_barrier(Key key) const {
  const std::optional<uint32_t> index = find_queue(key);
  if (!index.has_value()) {
    return create_barrier();
  }
  Barrier barrier;
  barrier.add_queue(queues_[*index]);
  return barrier;
}

void VxlanQueues::handle_input(Queue& queue) {
  if (!queue.older_input.has_value()) {
    queue.older_input.emplace();
    for (const Queue& other : queues_) {
      if (get_read_order(other) < get_read_order(queue)) {
        queue.older_input->add_queue(other);
      }
    }
  }
  if (queue.older_input->is_passed()) {
    read_queue_(queue);
  } else {
    poller_.retain_event(false);
  }
}

void VxlanQueues::save_sockets(Key key, proto::SavedPort& saved,
                               DescriptorList& descriptors) const {
  if (const std::optional<uint32_t> index = find_queue(key)) {
    saved.set_receive_queue_index(*index);
  }
  if (!descriptors.has_descriptor(queues_.front().socket.get_descriptor())) {
    for (const Queue& queue : queues_) {
      saved.add_descriptors(descriptors.add_descriptor(queue.socket.get_descriptor()));
    }
  }
}

}  // namespace zinnia
