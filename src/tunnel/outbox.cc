#include "tunnel/outbox.h"

#include <algorithm>

#include "base/check.h"
#include "base/udp_segmentation.h"

namespace zinnia {
namespace {

constexpr size_t kSessionFrameOverhead = offsetof(FrameHeader, key_id) + kTagSize;
constexpr size_t kSliceFrameOverhead = sizeof(FrameHeader) + sizeof(SessionOffer) + kTagSize;
constexpr size_t kMinProbeSize =
    sizeof(DatagramHeader) + kSessionFrameOverhead + sizeof(SliceSectionHeader) + sizeof(PeerProbe);

// The worst case is a slice frame after an empty session frame, on a detour.
static_assert(sizeof(RelayHeader) + sizeof(DatagramHeader) + kSessionFrameOverhead +
                  kSliceFrameOverhead + kMessageOverhead + kMaxUnsplitMessageSize <=
              kMinDatagramSize);

size_t get_route_overhead(const Tunnel& tunnel) {
  return tunnel.detour.has_value() ? sizeof(RelayHeader) : 0;
}

uint64_t get_key_prefix(const PublicKey& key) { return load<uint64_t>(key.data()); }

}  // namespace

Outbox::Outbox(const Options& options, PageAllocator& allocator, Sink sink,
               DeferringSink deferring_sink)
    : address_(options.address),
      incarnation_(options.incarnation),
      header_{.version = kTunnelVersion, .port = address_.get_port(), .ip = address_.get_ip()},
      feature_level_(options.feature_level),
      max_datagram_size_(options.max_datagram_size),
      allocator_(allocator),
      sink_(std::move(sink)),
      deferring_sink_(std::move(deferring_sink)),
      key_exchange_(derive_secret(options.session_secret, options.incarnation)),
      // A switch keeps this prefix across restarts, and so its relay tickets stay valid.
      relay_secret_(read_relay_key(derive_secret(
          Bytes(options.session_secret).first(sizeof(RelayKey)), view_object(address_.value)))) {}

Outbox::~Outbox() {
  for (Tunnel* tunnel : active_tunnels_) {
    if (tunnel->batch.is_started()) {
      allocator_.free_page(tunnel->batch.finish_batch(tunnel->address).bytes.data());
    }
  }
  deliver_local_sections([](Bytes /*sections*/) {});
}

Tunnel& Outbox::get_tunnel(Address address) {
  std::unique_ptr<Tunnel>& tunnel = tunnels_[address];
  if (tunnel == nullptr) {
    tunnel = std::make_unique<Tunnel>(address, incarnation_, max_datagram_size_);
    if (tunnel_listener_ && address != address_) {
      tunnel_listener_(*tunnel);
    }
  }
  return *tunnel;
}

void Outbox::reserve_frame(const SliceBinding& binding, const SliceCipher& cipher, size_t size) {
  const DatagramBatch& batch = binding.tunnel->batch;
  if (can_use_session(binding)) {
    reserve_session_frame(*binding.tunnel, size);
  } else if (batch.get_frame_slice_id() != cipher.get_slice_id() || batch.get_room() < size) {
    start_slice_frame(binding, cipher, size, true);
  }
  // The caller would write past the datagram, into another slice's bytes.
  ZINNIA_CHECK(batch.get_room() >= size);
}

void Outbox::append_offer(Address destination, const SliceCipher& cipher) {
  start_slice_frame(get_binding(destination, cipher), cipher, 0, true);
}

bool Outbox::handle_offer(Address sender, const SliceCipher& cipher, const SessionOffer& offer,
                          const FrameHeader& frame, const PathAck& ack) {
  SliceBinding& binding = get_binding(sender, cipher);
  Tunnel& tunnel = *binding.tunnel;
  if (tunnel.session != nullptr &&
      tunnel.path.get_incarnation() == tunnel.session->peer_incarnation &&
      frame.incarnation != tunnel.session->peer_incarnation && !tunnel.path.is_new_ack(ack)) {
    // Both processes can read slice frames, and the one that runs answers this offer.
    tunnel.session->is_confirmed = false;
    if (tunnel.batch.get_frame_slice_id() != cipher.get_slice_id()) {
      start_slice_frame(binding, cipher, 0, true);
    }
    return true;
  }
  if (tunnel.session == nullptr || tunnel.session->peer_key != offer.public_key) {
    std::unique_ptr<Session> session = key_exchange_.create_session(offer.public_key, frame.nonce);
    if (session == nullptr) {
      return false;
    }
    // No further message may join an open frame of the former session.
    send_batch(tunnel);
    session->peer_incarnation = frame.incarnation;
    tunnel.session = std::move(session);
  }
  const bool is_new_proof =
      std::exchange(binding.session_id, tunnel.session->id) != tunnel.session->id;
  binding.key_id = frame.key_id;
  binding.is_confirmed =
      offer.proved_key_prefix == get_key_prefix(key_exchange_.get_public_key()) &&
      offer.proved_key_id == cipher.get_send_key_id();
  tunnel.session->is_confirmed |= binding.is_confirmed;
  const bool has_replied =
      !is_new_proof && tunnel.batch.get_frame_slice_id() == cipher.get_slice_id();
  if (offer.needs_reply != 0 && !has_replied) {
    start_slice_frame(binding, cipher, 0, !binding.is_confirmed);
  }
  return true;
}

bool Outbox::ensure_datagram(Tunnel& tunnel) {
  if (!tunnel.batch.is_started() && tunnel.has_confirmed_session()) {
    start_datagram(tunnel);
  }
  return tunnel.batch.is_started();
}

void Outbox::send_probe(Tunnel& tunnel, const PeerProbe& probe, size_t datagram_size, size_t count,
                        Bytes payload) {
  const size_t overhead = get_route_overhead(tunnel);
  for (size_t index = 0; index < count; ++index) {
    if (index == 0 || tunnel.batch.is_full()) {
      send_batch(tunnel);
      start_batch(tunnel,
                  std::max(datagram_size, overhead + kMinProbeSize + payload.size()) - overhead);
    }
    tunnel.batch.start_datagram();
    start_session_frame(tunnel);
    // The loss of an MTU probe says nothing about the path's quality, so it takes no number.
    if (probe.type != PeerProbe::Type::kMtuRequest) {
      tunnel.path.add_datagram(now_);
    }
    const MutableBytes body = tunnel.batch.append_to_section(
        SliceSectionHeader::kProbe, tunnel.batch.get_room() - sizeof(SliceSectionHeader));
    std::ranges::fill(body, 0);
    store(body.data(), probe);
    std::ranges::copy(payload, body.begin() + sizeof(probe));
  }
  if (probe.type == PeerProbe::Type::kProofRequest) {
    tunnel.path.request_ack(AckRequest::kImmediate, now_);
  }
  send_batch(tunnel);
}

void Outbox::flush() {
  for (Tunnel* tunnel : active_tunnels_) {
    send_batch(*tunnel);
  }
  active_tunnels_.clear();
  relay_writer_.flush_datagrams();
}

void Outbox::set_detour(Tunnel& tunnel, const std::optional<RelayTicket>& detour) {
  send_batch(tunnel);
  tunnel.detour = detour;
}

void Outbox::deliver_local_sections(absl::FunctionRef<void(Bytes sections)> handler) {
  for (size_t count = local_batches_.size(); count > 0; --count) {
    const MutableBytes datagram = local_batches_.front();
    local_batches_.pop_front();
    handler(datagram.first(datagram.size() - kTagSize)
                .subspan(sizeof(DatagramHeader) + kSessionFrameOverhead - kTagSize));
    allocator_.free_page(datagram.data());
  }
}

void Outbox::start_batch(Tunnel& tunnel, size_t datagram_size) {
  tunnel.batch.start_batch(allocator_.allocate_page(), datagram_size);
  tunnel.first_number = tunnel.path.get_sent_number() + 1;
  active_tunnels_.push_back(&tunnel);
}

void Outbox::start_datagram(Tunnel& tunnel) {
  const bool is_local = tunnel.address == address_;
  tunnel.has_filled_datagram |= tunnel.batch.is_started();
  if (tunnel.batch.is_full()) {
    send_batch(tunnel);
  }
  if (!tunnel.batch.is_started()) {
    start_batch(tunnel, is_local ? kMaxBytesPerSend
                                 : tunnel.path.get_mtu_search().get_datagram_size() -
                                       get_route_overhead(tunnel));
  }
  tunnel.batch.start_datagram();
  if (!is_local) {
    tunnel.path.add_datagram(now_);
  }
  // Even an empty frame lets a peer that lacks a slice's key acknowledge the datagram.
  if (is_local || tunnel.has_confirmed_session()) {
    start_session_frame(tunnel);
  }
}

void Outbox::start_session_frame(Tunnel& tunnel) {
  const uint64_t nonce = next_nonce_++;
  tunnel.batch.start_frame(
      {nonce, FrameHeader::Type::kSession},
      tunnel.address == address_ ? nullptr : &tunnel.session->send_keys.select_key(nonce));
}

void Outbox::reserve_session_frame(Tunnel& tunnel, size_t size) {
  const bool is_open = tunnel.batch.get_frame_slice_id() == kAnySlice;
  if (tunnel.batch.get_room() < size + (is_open ? 0 : kSessionFrameOverhead)) {
    start_datagram(tunnel);
  } else if (!is_open) {
    start_session_frame(tunnel);
  }
}

void Outbox::start_slice_frame(const SliceBinding& binding, const SliceCipher& cipher, size_t size,
                               bool needs_reply) {
  Tunnel& tunnel = *binding.tunnel;
  if (tunnel.batch.get_room() < kSliceFrameOverhead + size) {
    start_datagram(tunnel);
  }
  const uint64_t nonce = next_nonce_++;
  tunnel.batch.start_frame({nonce, FrameHeader::Type::kSlice, 0, cipher.get_send_key_id(),
                            cipher.get_slice_id(), incarnation_},
                           &cipher.get_send_keys().select_key(nonce));
  const bool has_proof = tunnel.session != nullptr && binding.session_id == tunnel.session->id;
  store(tunnel.batch.append_to_frame(sizeof(SessionOffer)).data(),
        SessionOffer{key_exchange_.get_public_key(),
                     has_proof ? get_key_prefix(tunnel.session->peer_key) : 0, binding.key_id,
                     needs_reply ? 1U : 0U});
}

void Outbox::send_batch(Tunnel& tunnel) {
  if (!tunnel.batch.is_started()) {
    return;
  }
  const PlaintextDatagrams datagrams = tunnel.batch.finish_batch(tunnel.address);
  if (tunnel.address == address_) {
    local_batches_.push_back(datagrams.bytes);
    return;
  }
  // An MTU probe has no number.
  if (datagrams.bytes.size() > kMinDatagramSize &&
      tunnel.first_number <= tunnel.path.get_sent_number()) {
    tunnel.path.mark_large_datagrams();
  }
  tunnel.path.complete_header(header_, now_);
  header_.number = static_cast<uint32_t>(tunnel.first_number);
  for (size_t offset = 0; offset < datagrams.bytes.size(); offset += datagrams.datagram_size) {
    store(&datagrams.bytes[offset], header_);
    ++header_.number;
  }
  if (tunnel.detour.has_value()) [[unlikely]] {
    relay_writer_.send_datagrams(*tunnel.detour, tunnel.address, datagrams.encrypt_frames(),
                                 datagrams.datagram_size);
  } else if (!deferring_sink_ || !deferring_sink_(datagrams)) {
    sink_(tunnel.address, datagrams.encrypt_frames(), datagrams.datagram_size);
  }
  tunnel.batch.release_keys();
  allocator_.free_page(datagrams.bytes.data());
}

}  // namespace zinnia
