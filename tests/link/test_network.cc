#include "link/test_network.h"

namespace zinnia {

proto::SliceKeys create_slice_keys(SliceId slice_id, uint64_t version,
                                   const std::vector<uint32_t>& key_ids) {
  proto::SliceKeys keys;
  keys.set_version(version);
  keys.set_send_key_id(key_ids.front());
  for (const uint32_t id : key_ids) {
    proto::SliceKeys::Key& key = *keys.add_keys();
    key.set_id(id);
    key.set_secret(std::to_string(slice_id) + "/" + std::to_string(id));
  }
  return keys;
}

TestSwitch::TestSwitch(TestNetwork& network, size_t index, uint8_t start_count)
    : incarnation{static_cast<uint8_t>(index), start_count},
      outbox({TestNetwork::get_address(index), incarnation, {}, TestNetwork::kMaxDatagramSize},
             allocator, [&network, index](Address destination, Bytes datagrams, size_t size) {
               for (ByteReader reader(datagrams); !reader.is_empty();) {
                 network.send_datagram(
                     index, destination.get_port(),
                     reader.read_bytes(std::min(size, reader.get_remaining().size())));
               }
             }) {
  outbox.set_time(network.now);
  add_slice(1);
}

SliceCipher& TestSwitch::add_slice(SliceId slice_id) {
  SliceCipher& cipher = ciphers.try_emplace(slice_id, slice_id, incarnation).first->second;
  cipher.update_keys(create_slice_keys(slice_id, 1, {1}));
  return cipher;
}

MessageWriter TestSwitch::get_writer(size_t peer, SliceId slice_id) {
  return {outbox, ciphers.at(slice_id), TestNetwork::get_address(peer)};
}

void TestSwitch::send_message(size_t peer, SliceId slice_id, size_t size) {
  get_writer(peer, slice_id).send_message(MessageType::kLinkData, ByteVector(size));
}

PeerMonitor::Watch TestSwitch::watch_peer(size_t peer, SliceId slice_id, Task* listener) {
  return monitor.watch_peer(TestNetwork::get_address(peer), ciphers.at(slice_id), listener);
}

PathState TestSwitch::get_state(size_t peer) const {
  return monitor.get_state(TestNetwork::get_address(peer));
}

Path& TestSwitch::get_path(size_t peer) {
  return outbox.get_tunnel(TestNetwork::get_address(peer)).path;
}

std::map<std::string, uint64_t> TestSwitch::list_drops() const {
  proto::LoadReport report;
  drops.add_to(*report.mutable_drops());
  return {report.drops().begin(), report.drops().end()};
}

Time TestSwitch::poll(Time now) {
  outbox.set_time(now);
  inbox.handle_local_sections(now);
  for (const Priority priority : kPriorities) {
    scheduler.run_tasks(priority, now);
    outbox.flush();
  }
  return outbox.has_local_sections() ? now : scheduler.get_next_deadline(now);
}

SliceCipher* TestSwitch::find_cipher(SliceId slice_id) {
  return ciphers.contains(slice_id) ? &ciphers.at(slice_id) : nullptr;
}

void TestSwitch::handle_section(SliceId slice_id, const SectionOrigin& origin, Bytes messages,
                                Time now) {
  const SliceCipher* cipher = find_cipher(slice_id);
  if (cipher == nullptr || !inbox.authorize_section(*cipher, origin)) {
    return;
  }
  for (ByteReader reader(messages); !reader.is_empty(); ++message_counts[slice_id]) {
    const auto header = reader.read_object<MessageHeader>();
    const Bytes body = reader.read_bytes(header.size);
    if (handlers.contains(slice_id)) {
      handlers[slice_id](header.type, body, now);
    }
  }
}

TestNetwork::TestNetwork(size_t switch_count) : machines_(switch_count) {
  for (size_t index = 0; index < switch_count; ++index) {
    restart_switch(index);
  }
}

void TestNetwork::restart_switch(size_t index) {
  Machine& machine = machines_[index];
  machine.process = std::make_unique<TestSwitch>(*this, index, ++machine.start_count);
}

void TestNetwork::send_datagram(size_t from, size_t to, Bytes datagram) {
  Direction& direction = directions[from % 2];
  ++direction.datagram_count;
  direction.last_datagram = ByteVector(datagram.begin(), datagram.end());
  if ((filter && !filter(from, to, datagram)) || datagram.size() > direction.max_datagram_size ||
      std::bernoulli_distribution(direction.loss_probability)(random)) {
    return;
  }
  if (direction.idle_time - now > direction.queue_limit) {
    ++direction.overflow_count;
    return;
  }
  direction.idle_time = std::max(direction.idle_time, now);
  if (direction.bytes_per_s > 0) {
    direction.idle_time +=
        std::chrono::duration_cast<Duration>(datagram.size() * 1.0s / direction.bytes_per_s);
  }
  const Duration jitter(random() % (direction.jitter.count() + 1));
  const Time departure_time =
      direction.is_policer ? now : std::max(now, direction.idle_time - direction.bucket_depth);
  direction.last_arrival_time = std::max(departure_time + direction.latency + jitter,
                                         direction.is_ordered ? direction.last_arrival_time : now);
  machines_[to].arrivals.emplace(direction.last_arrival_time, direction.last_datagram);
}

void TestNetwork::run_for(Duration duration) {
  constexpr Duration kMinPollInterval = 10us;
  for (const Time end = now + duration; now < end;) {
    Time next_time = end;
    for (Machine& machine : machines_) {
      if (now < machine.pause_end) {
        next_time = std::min(next_time, machine.pause_end);
        continue;
      }
      while (!machine.arrivals.empty() && machine.arrivals.begin()->first <= now) {
        const auto arrival = machine.arrivals.extract(machine.arrivals.begin());
        machine.process->inbox.handle_datagram(arrival.mapped(), now,
                                               are_arrivals_stalled ? now : arrival.key());
      }
      next_time = std::min(next_time, machine.process->poll(now));
    }
    for (const Machine& machine : machines_) {
      if (!machine.arrivals.empty() && now >= machine.pause_end) {
        next_time = std::min(next_time, machine.arrivals.begin()->first);
      }
    }
    now = std::max(next_time, now + kMinPollInterval);
  }
}

Duration TestNetwork::run_until(const std::function<bool()>& condition, Duration timeout) {
  const Time start = now;
  while (now - start < timeout && !condition()) {
    run_for(100us);
  }
  return now - start;
}

}  // namespace zinnia
