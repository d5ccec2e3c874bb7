#include "gateway/protocol/neighbor_cache.h"

#include <algorithm>

#include "gateway/protocol/records.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

using SavedNeighbor = proto::SavedAttachment::Neighbor;

constexpr Duration kMaxBindingAge = 24h * 365;
constexpr size_t kMaxUncachedCount = 4096;

void set_address(const HostAddress& address, SavedNeighbor& neighbor) {
  neighbor.set_address_high(absl::Uint128High64(address.value));
  neighbor.set_address_low(absl::Uint128Low64(address.value));
  neighbor.set_is_ipv6(address.is_ipv6);
}

HostAddress get_address(const SavedNeighbor& neighbor) {
  return {absl::MakeUint128(neighbor.address_high(), neighbor.address_low()), neighbor.is_ipv6()};
}

std::optional<MacAddress> get_mac_address(const SavedNeighbor& neighbor) {
  return neighbor.mac_address().size() == sizeof(MacAddress)
             ? std::optional(load<MacAddress>(view_string(neighbor.mac_address()).data()))
             : std::nullopt;
}

// The result is on the clock of `now`, and late by the transit time of `saved`.
std::optional<Time> get_learn_time(const proto::SavedAttachment& saved,
                                   const SavedNeighbor& neighbor, Time now) {
  if (!neighbor.has_learn_time_ns()) {
    return std::nullopt;
  }
  const uint64_t age_ns =
      static_cast<uint64_t>(saved.has_saved_at_ns() ? saved.saved_at_ns() : now.count()) -
      static_cast<uint64_t>(neighbor.learn_time_ns());
  return now - Duration(std::min<uint64_t>(age_ns, kMaxBindingAge.count()));
}

}  // namespace

bool NeighborCache::resolve_frame(const HostAddress& neighbor, MutableBytes frame, Time now) {
  if (const auto found = index_.find(neighbor);
      found != index_.end() && found->second->is_resolved) {
    const auto entry = found->second;
    const bool is_request_due = now >= entry->next_request_time;
    if (!is_request_due || !check_expiry(*entry)) {
      if (is_request_due) {
        send_request(*entry, now);
      }
      resolved_.splice(resolved_.end(), resolved_, entry);
      store(frame.data(), entry->mac_address);
      return true;
    }
    erase_entry(entry);
  }
  if (!index_.contains(neighbor)) {
    if (unresolved_.size() == kMaxUnresolvedCount) {
      erase_entry(unresolved_.begin());
    }
    index_[neighbor] = unresolved_.insert(unresolved_.end(), Entry{neighbor});
    send_request(unresolved_.back(), now);
    has_new_request_ = true;
  }
  ByteVector& queue = index_.at(neighbor)->queue;
  const size_t size = kRecordHeaderSize + frame.size();
  if (queue.size() + size > kMaxQueuedBytesPerNeighbor ||
      queued_byte_count_ + size > kMaxQueuedBytes) {
    handlers_.count_drops(1);
  } else {
    append_record(queue, frame);
    queued_byte_count_ += size;
  }
  return false;
}

void NeighborCache::learn_address(const HostAddress& neighbor, const MacAddress& mac_address,
                                  bool may_create, Time now) {
  const auto found = index_.find(neighbor);
  Entries::iterator entry;
  if (found != index_.end()) {
    entry = found->second;
    resolved_.splice(resolved_.end(), entry->is_resolved ? resolved_ : unresolved_, entry);
  } else if (may_create && resolved_.size() < kMaxResolvedCount) {
    entry = resolved_.insert(resolved_.end(), Entry{neighbor});
    index_[neighbor] = entry;
  } else {
    record_uncached_binding({neighbor, mac_address, now});
    return;
  }
  ByteVector queue = std::move(entry->queue);
  *entry = {neighbor, mac_address, true, 0, now + kReachableTime, now};
  queued_byte_count_ -= queue.size();
  for (MutableBytes records = queue; !records.empty();) {
    store(take_record(records).data(), mac_address);
  }
  handlers_.send_records(queue);
  if (resolved_.size() > kMaxResolvedCount) {
    erase_entry(resolved_.begin());
  }
}

void NeighborCache::record_uncached_binding(const Binding& binding) {
  uncached_bindings_.push_back(binding);
  // Every lane verifies an older entry by itself.
  while (uncached_bindings_.size() > kMaxUncachedCount ||
         uncached_bindings_.front().learn_time + kReachableTime < binding.learn_time) {
    uncached_bindings_.pop_front();
  }
}

void NeighborCache::record_request_offset(uint64_t offset) {
  if (std::exchange(has_new_request_, false)) {
    for (Entry& entry : unresolved_) {
      entry.request_offset = entry.request_offset.value_or(offset);
    }
  }
}

bool NeighborCache::take_unread_requests(uint64_t read_offset) {
  size_t byte_count = 0;
  size_t neighbor_count = 0;
  for (Entry& entry : unresolved_) {
    if (entry.request_offset > read_offset) {
      byte_count += entry.queue.size();
      ++neighbor_count;
    } else {
      // `read_offset` is an estimate, which can decrease.
      entry.request_offset = 0;
    }
  }
  if (!exceeds_half_limit(byte_count, neighbor_count)) {
    return false;
  }
  for (Entry& entry : unresolved_) {
    entry.request_offset = 0;
  }
  return true;
}

void NeighborCache::repeat_requests() const {
  std::ranges::for_each(unresolved_, handlers_.send_request, &Entry::address);
}

void NeighborCache::drop_waiting_frames() {
  while (!unresolved_.empty()) {
    erase_entry(unresolved_.begin());
  }
}

ByteVector NeighborCache::take_waiting_frames(const std::function<bool(Bytes frame)>& predicate) {
  ByteVector taken_records;
  for (Entry& entry : unresolved_) {
    const ByteVector queue = std::exchange(entry.queue, {});
    for (Bytes records = queue; !records.empty();) {
      const Bytes frame = take_record(records);
      append_record(predicate(frame) ? taken_records : entry.queue, frame);
    }
  }
  queued_byte_count_ -= taken_records.size();
  return taken_records;
}

void NeighborCache::save_state(proto::SavedAttachment& saved, bool is_lane) const {
  for (const Entries* entries : {&resolved_, &unresolved_}) {
    for (const Entry& entry : *entries) {
      proto::SavedAttachment::Neighbor& neighbor = *saved.add_neighbors();
      set_address(entry.address, neighbor);
      neighbor.set_mac_address(entry.mac_address.data(),
                               entry.is_resolved ? sizeof(MacAddress) : 0);
      neighbor.mutable_waiting_records()->assign(entry.queue.begin(), entry.queue.end());
      if (is_lane && entry.learn_time.has_value()) {
        neighbor.set_learn_time_ns(entry.learn_time->count());
      }
    }
  }
  if (!is_lane) {
    return;
  }
  for (const Binding& binding : uncached_bindings_) {
    SavedNeighbor& neighbor = *saved.add_uncached_bindings();
    set_address(binding.address, neighbor);
    neighbor.set_mac_address(binding.mac_address.data(), sizeof(MacAddress));
    neighbor.set_learn_time_ns(binding.learn_time.count());
  }
}

void NeighborCache::restore_state(const proto::SavedAttachment& saved, Time now) {
  for (const SavedNeighbor& neighbor : saved.uncached_bindings()) {
    if (const std::optional<MacAddress> mac_address = get_mac_address(neighbor)) {
      record_uncached_binding({get_address(neighbor), *mac_address,
                               get_learn_time(saved, neighbor, now).value_or(now)});
    }
  }
  for (const proto::SavedAttachment::Neighbor& neighbor : saved.neighbors()) {
    const HostAddress address = get_address(neighbor);
    if (const std::optional<MacAddress> mac_address = get_mac_address(neighbor)) {
      learn_address(address, *mac_address, true, now);
      if (const auto found = index_.find(address); found != index_.end()) {
        found->second->learn_time = get_learn_time(saved, neighbor, now);
      }
    }
    ByteVector queue;
    append_bytes(queue, get_whole_frames(view_string(neighbor.waiting_records())));
    for (MutableBytes records = queue; !records.empty();) {
      resolve_frame(address, take_record(records), now);
    }
  }
}

void NeighborCache::correct_bindings(const proto::SavedAttachment& saved, Time now) {
  const auto correct_binding = [&](const SavedNeighbor& neighbor) {
    const auto found = index_.find(get_address(neighbor));
    const std::optional<MacAddress> mac_address = get_mac_address(neighbor);
    if (found == index_.end() || !found->second->is_resolved || !mac_address.has_value() ||
        found->second->mac_address == *mac_address) {
      return;
    }
    Entry& entry = *found->second;
    const std::optional<Time> learn_time = get_learn_time(saved, neighbor, now);
    entry.request_count = 0;
    // The times are inexact, so the entry's next use verifies it.
    entry.next_request_time = now;
    if (!learn_time.has_value()) {
      send_request(entry, now);
    } else if (learn_time > entry.learn_time) {
      entry.mac_address = *mac_address;
      entry.learn_time = learn_time;
    }
  };
  std::ranges::for_each(saved.neighbors(), correct_binding);
  std::ranges::for_each(saved.uncached_bindings(), correct_binding);
}

void NeighborCache::run_timers(Time now) {
  while (get_deadline() <= now) {
    if (check_expiry(unresolved_.front())) {
      erase_entry(unresolved_.begin());
    } else {
      send_request(unresolved_.front(), now);
      unresolved_.splice(unresolved_.end(), unresolved_, unresolved_.begin());
    }
  }
}

bool NeighborCache::check_expiry(Entry& entry) const {
  if (entry.next_request_time - kRequestInterval >= delivery_time_) {
    entry.request_count = 0;
  }
  return entry.request_count == kMaxRequestCount;
}

void NeighborCache::send_request(Entry& entry, Time now) {
  ++entry.request_count;
  entry.next_request_time = now + kRequestInterval;
  handlers_.send_request(entry.address);
}

void NeighborCache::erase_entry(Entries::iterator entry) {
  size_t frame_count = 0;
  for (Bytes records = entry->queue; !records.empty(); take_record(records)) {
    ++frame_count;
  }
  handlers_.count_drops(frame_count);
  queued_byte_count_ -= entry->queue.size();
  index_.erase(entry->address);
  (entry->is_resolved ? resolved_ : unresolved_).erase(entry);
}

}  // namespace zinnia
