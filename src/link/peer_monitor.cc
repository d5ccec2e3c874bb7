#include "link/peer_monitor.h"

#include <algorithm>

namespace zinnia {
namespace {

// The failure timeout is divided into this many intervals, with a probe between each two.
constexpr uint32_t kIntervalCount = 6;
constexpr Duration kIdleProbeInterval = 2s;
constexpr Duration kSuspectProbeInterval = 50ms;
// The timeout for a peer whose other frames arrive. A burst delays replies by a queue's length.
constexpr Duration kCongestedPeerTimeout = 300ms;
// Probes keep their rate for this long, which covers the seal that follows a suspicion.
constexpr Duration kProbeBackoffDelay = 500ms;
// A stream is steady after this many batches of frames without a gap of one interval. Probing the
// gaps of a thinner one would be a large share of its cost.
constexpr uint32_t kSteadyBatchCount = 16;
// A peer that has never answered may be far away, or may not have the slice's key yet.
constexpr Duration kFirstContactTimeout = 1s;
// How many slices' keys one probe tries, in case the peer has dropped some of them.
constexpr size_t kMaxKeysPerProbe = 4;

}  // namespace

struct PeerMonitor::Peer {
  Peer(PeerMonitor& monitor, Address peer_address)
      : address(peer_address),
        task(monitor.scheduler_, Priority::kForeground,
             [this, &monitor](Time now) { return monitor.probe_peer(*this, now); }) {
    rtt_samples.fill(Duration::max());
  }

  // The minimum ignores samples that include a stall.
  Duration get_rtt() const { return has_rtt() ? std::ranges::min(rtt_samples) : Duration{}; }
  bool has_rtt() const { return sample_count > 0; }

  void set_unresponsive(bool value) {
    if (std::exchange(is_unresponsive, value) != value) {
      std::ranges::for_each(listeners, &Task::wake);
    }
  }

  void reset_probe_counts() {
    probe_count = silent_probe_count = 0;
    is_backed_off = false;
    set_unresponsive(false);
  }

  Address address;
  // One entry per watch.
  std::vector<const SliceCipher*> ciphers;
  std::vector<Task*> listeners;
  size_t next_cipher = 0;
  std::array<Duration, 8> rtt_samples{};
  size_t sample_count = 0;
  bool is_waiting = false;
  bool is_unresponsive = false;
  bool is_backed_off = false;
  // The probes since the last reply, and since the last frame of any kind.
  uint32_t probe_count = 0;
  uint32_t silent_probe_count = 0;
  Time first_probe_time{};
  Time last_frame_time{};
  Time last_pong_time = Time::min();
  uint32_t steady_batch_count = 0;
  Time next_idle_probe{};
  Task task;
};

PeerMonitor::PeerMonitor(Scheduler& scheduler, Outbox& outbox, Duration failure_timeout)
    : scheduler_(scheduler), outbox_(outbox), failure_timeout_(failure_timeout) {}

PeerMonitor::~PeerMonitor() = default;

PeerMonitor::Watch PeerMonitor::watch_peer(Address address, const SliceCipher& cipher,
                                           Task* listener) {
  std::unique_ptr<Peer>& peer = peers_[address];
  if (peer == nullptr) {
    peer = std::make_unique<Peer>(*this, address);
    peer->task.wake();
  }
  peer->ciphers.push_back(&cipher);
  if (listener != nullptr) {
    if (peer->is_backed_off || (peer->listeners.empty() && !peer->is_waiting)) {
      peer->reset_probe_counts();
      peer->task.wake();
    }
    peer->listeners.push_back(listener);
  }
  return {peer.get(), [this, &cipher, listener](Peer* watched) {
            watched->ciphers.erase(std::ranges::find(watched->ciphers, &cipher));
            if (listener != nullptr) {
              watched->listeners.erase(std::ranges::find(watched->listeners, listener));
            }
            if (watched->ciphers.empty()) {
              set_suspected(watched->address, false);
              peers_.erase(Address{watched->address});
            }
          }};
}

void PeerMonitor::expect_reply(Address address, Time now) {
  const auto entry = peers_.find(address);
  if (entry != peers_.end() && !entry->second->is_waiting) {
    Peer& peer = *entry->second;
    peer.is_waiting = true;
    peer.task.set_deadline(now + peer.get_rtt() + failure_timeout_ / kIntervalCount);
  }
}

void PeerMonitor::handle_frame(Address address, Time now) {
  const auto entry = peers_.find(address);
  if (entry == peers_.end() || entry->second->last_frame_time == now) {
    return;
  }
  Peer& peer = *entry->second;
  const Duration gap = now - std::exchange(peer.last_frame_time, now);
  peer.steady_batch_count = gap < failure_timeout_ / kIntervalCount
                                ? std::min(peer.steady_batch_count + 1, kSteadyBatchCount)
                                : 0;
  peer.silent_probe_count = 0;
  if (gap >= kCongestedPeerTimeout) {
    // The peer has returned or restarted, and the probes of its absence are no evidence against it.
    peer.first_probe_time = now;
  }
  if (!peer.is_waiting) {
    schedule_first_probe(peer);
  } else if (now < peer.first_probe_time + kCongestedPeerTimeout) {
    peer.set_unresponsive(false);
  }
}

void PeerMonitor::handle_reply(Address address) {
  const auto entry = peers_.find(address);
  if (entry == peers_.end() || !entry->second->is_waiting) {
    return;
  }
  Peer& peer = *entry->second;
  if (suspects_.contains(address)) {
    set_suspected(address, false);
    refuted_suspects_.push_back(address);
  }
  peer.is_waiting = false;
  peer.reset_probe_counts();
  schedule_first_probe(peer);
}

void PeerMonitor::schedule_first_probe(Peer& peer) const {
  const bool expects_frames =
      peer.steady_batch_count == kSteadyBatchCount || !peer.listeners.empty();
  peer.task.set_deadline(
      std::min(peer.next_idle_probe,
               expects_frames ? peer.last_frame_time + failure_timeout_ / kIntervalCount : kNever));
}

void PeerMonitor::handle_pong(Address address, const PeerProbe& probe, Time now) {
  const auto entry = peers_.find(address);
  if (entry == peers_.end() || probe.sent_at_ns < 0 || Time(probe.sent_at_ns) > now) {
    return;
  }
  Peer& peer = *entry->second;
  peer.last_pong_time = now;
  const Duration rtt = now - Time(probe.sent_at_ns);
  // The replies to probes that queued during a stall arrive together; only the last has a true RTT.
  if (peer.is_waiting) {
    ++peer.sample_count;
    peer.rtt_samples[peer.sample_count % peer.rtt_samples.size()] = Duration::max();
  }
  Duration& sample = peer.rtt_samples[peer.sample_count % peer.rtt_samples.size()];
  sample = std::min(sample, rtt);
  peer.sample_count = std::max<size_t>(peer.sample_count, 1);
  // The first samples come quickly, because one may include the peer's start-up.
  peer.next_idle_probe = now + (peer.sample_count < 3 ? kSuspectProbeInterval : kIdleProbeInterval);
  handle_reply(address);
}

bool PeerMonitor::is_unresponsive(Address address) const {
  const auto entry = peers_.find(address);
  return entry != peers_.end() && entry->second->is_unresponsive;
}

bool PeerMonitor::is_answering_probes(Address address, Time now) const {
  const auto entry = peers_.find(address);
  return entry != peers_.end() && entry->second->last_pong_time > now - failure_timeout_ / 2;
}

std::optional<Duration> PeerMonitor::get_rtt(Address address) const {
  const auto entry = peers_.find(address);
  if (entry == peers_.end() || !entry->second->has_rtt()) {
    return std::nullopt;
  }
  return entry->second->get_rtt();
}

std::vector<std::pair<Address, Duration>> PeerMonitor::list_rtts() const {
  std::vector<std::pair<Address, Duration>> rtts;
  for (const auto& [address, peer] : peers_) {
    if (peer->has_rtt()) {
      rtts.emplace_back(address, peer->get_rtt());
    }
  }
  return rtts;
}

Time PeerMonitor::probe_peer(Peer& peer, Time now) {
  peer.is_waiting = true;
  if (peer.probe_count++ == 0) {
    peer.first_probe_time = now;
  }
  const Duration waiting_time = now - peer.first_probe_time;
  if (++peer.silent_probe_count >= kIntervalCount ||
      (peer.probe_count >= kIntervalCount && waiting_time >= kCongestedPeerTimeout)) {
    set_suspected(peer.address, true);
    peer.is_backed_off = waiting_time >= kProbeBackoffDelay && peer.listeners.empty();
    peer.set_unresponsive(!peer.is_backed_off);
  }
  const PeerProbe probe{now.count()};
  std::vector<const SliceCipher*> used_ciphers;
  const size_t key_count = peer.probe_count == 1 ? 1 : kMaxKeysPerProbe;
  for (size_t index = 0; index < peer.ciphers.size() && used_ciphers.size() < key_count; ++index) {
    const SliceCipher* cipher = peer.ciphers[peer.next_cipher++ % peer.ciphers.size()];
    if (std::ranges::find(used_ciphers, cipher) == used_ciphers.end()) {
      used_ciphers.push_back(cipher);
      MessageWriter(outbox_, *cipher, peer.address)
          .send_message(MessageType::kPing, view_object(probe));
    }
  }
  // Otherwise every reply before the pong would schedule another probe, at a time in the past.
  peer.next_idle_probe = std::max(peer.next_idle_probe, now + kSuspectProbeInterval);
  return now + get_probe_interval(peer);
}

Duration PeerMonitor::get_probe_interval(const Peer& peer) const {
  const Duration interval = failure_timeout_ / kIntervalCount;
  if (peer.is_backed_off) {
    return kSuspectProbeInterval;
  }
  if (peer.is_unresponsive) {
    return std::min(interval, kSuspectProbeInterval);
  }
  if (!peer.has_rtt()) {
    return std::max(failure_timeout_, kFirstContactTimeout) / (kIntervalCount - 1);
  }
  const bool is_last = peer.silent_probe_count == kIntervalCount - 1;
  return interval + (is_last ? peer.get_rtt() : Duration{});
}

void PeerMonitor::set_suspected(Address address, bool is_suspected) {
  have_suspects_changed_ |=
      is_suspected ? suspects_.insert(address).second : suspects_.erase(address) > 0;
}

}  // namespace zinnia
