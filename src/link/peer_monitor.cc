#include "link/peer_monitor.h"

#include <algorithm>

namespace zinnia {
namespace {

// The failure timeout is divided into this many intervals, with a probe between each two.
constexpr uint32_t kIntervalCount = 6;
constexpr Duration kIdleProbeInterval = 2s;
constexpr Duration kSuspectProbeInterval = 50ms;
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

  Address address;
  // One entry per watch.
  std::vector<const SliceCipher*> ciphers;
  size_t next_cipher = 0;
  std::array<Duration, 8> rtt_samples{};
  size_t sample_count = 0;
  bool is_waiting = false;
  uint32_t probe_count = 0;
  Time next_idle_probe{};
  Task task;
};

PeerMonitor::PeerMonitor(Scheduler& scheduler, Outbox& outbox, Duration failure_timeout)
    : scheduler_(scheduler), outbox_(outbox), failure_timeout_(failure_timeout) {}

PeerMonitor::~PeerMonitor() = default;

PeerMonitor::Watch PeerMonitor::watch_peer(Address address, const SliceCipher& cipher) {
  std::unique_ptr<Peer>& peer = peers_[address];
  if (peer == nullptr) {
    peer = std::make_unique<Peer>(*this, address);
    peer->task.wake();
  }
  peer->ciphers.push_back(&cipher);
  return {peer.get(), [this, &cipher](Peer* watched) {
            watched->ciphers.erase(std::ranges::find(watched->ciphers, &cipher));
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

void PeerMonitor::handle_reply(Address address) {
  const auto entry = peers_.find(address);
  if (entry == peers_.end() || !entry->second->is_waiting) {
    return;
  }
  Peer& peer = *entry->second;
  if (peer.probe_count >= kIntervalCount) {
    set_suspected(address, false);
    refuted_suspects_.push_back(address);
  }
  peer.is_waiting = false;
  peer.probe_count = 0;
  peer.task.set_deadline(peer.next_idle_probe);
}

void PeerMonitor::handle_pong(Address address, const PeerProbe& probe, Time now) {
  const auto entry = peers_.find(address);
  if (entry == peers_.end() || probe.sent_at_ns < 0 || Time(probe.sent_at_ns) > now) {
    return;
  }
  Peer& peer = *entry->second;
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
  if (++peer.probe_count == kIntervalCount) {
    set_suspected(peer.address, true);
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
  if (peer.probe_count >= kIntervalCount) {
    return kSuspectProbeInterval;
  }
  if (!peer.has_rtt()) {
    return std::max(failure_timeout_, kFirstContactTimeout) / (kIntervalCount - 1);
  }
  const bool is_last = peer.probe_count == kIntervalCount - 1;
  return failure_timeout_ / kIntervalCount + (is_last ? peer.get_rtt() : Duration{});
}

void PeerMonitor::set_suspected(Address address, bool is_suspected) {
  have_suspects_changed_ |=
      is_suspected ? suspects_.insert(address).second : suspects_.erase(address) > 0;
}

}  // namespace zinnia
