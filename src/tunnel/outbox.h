#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>

#include "base/feature_level.h"
#include "base/page_allocator.h"
#include "tunnel/cipher/session.h"
#include "tunnel/cipher/slice_cipher.h"
#include "tunnel/datagram_batch.h"
#include "tunnel/path/path.h"
#include "tunnel/path/relay_writer.h"

namespace zinnia {

inline constexpr size_t kMessageOverhead = sizeof(SliceSectionHeader) + sizeof(MessageHeader);

// What all slices share for one peer address. It lasts as long as the Outbox.
struct Tunnel {
  Tunnel(Address address, const Incarnation& local_incarnation, size_t max_datagram_size)
      : address(address), path(local_incarnation, max_datagram_size) {}

  bool has_confirmed_session() const { return session != nullptr && session->is_confirmed; }

  Address address;
  DatagramBatch batch;
  // The number of the batch's first datagram.
  uint64_t first_number = 0;
  // Until then, a larger datagram size would gain nothing and is not searched for.
  bool has_filled_datagram = false;
  std::unique_ptr<Session> session;
  // Empty on the direct route. See RouteSelector.
  std::optional<RelayTicket> detour;
  Path path;
};

// Packs the messages of all slices into encrypted datagrams, one run of equal-sized datagrams per
// peer, so that a whole poll costs one send per peer.
//
// A slice's messages use the tunnel's session once both ends have proved that they serve the slice.
// Until then they travel under the slice's key, with that proof. See journal/tunnel-sessions.md.
class Outbox {
 public:
  using Sink = DatagramSink;
  // Is offered the datagrams first. Returns true if it has copied them, to encrypt and send them.
  using DeferringSink = std::function<bool(const PlaintextDatagrams& datagrams)>;

  struct Options {
    Address address;
    Incarnation incarnation{};
    // See NodeOptions.
    Secret session_secret{};
    size_t max_datagram_size = kMinDatagramSize;
    FeatureLevel feature_level = kMaxFeatureLevel;
  };

  Outbox(const Options& options, PageAllocator& allocator, Sink sink,
         DeferringSink deferring_sink = {});
  Outbox(const Outbox&) = delete;
  Outbox& operator=(const Outbox&) = delete;
  ~Outbox();

  // Sets the send time of the following datagrams.
  void set_time(Time now) { now_ = now; }
  Time get_time() const { return now_; }
  void set_stall(Duration stall) { header_.stall_us = static_cast<uint32_t>(stall / 1us); }
  // See DatagramHeader.
  void set_batch_time(Duration time) {
    header_.batch_time = feature_level_ >= kBatchTimeFeatureLevel
                             ? std::min<int64_t>(time / kBatchTimeUnit, UINT8_MAX)
                             : 0;
  }
  // `listener` is called for each new tunnel to another switch.
  void set_tunnel_listener(std::function<void(Tunnel&)> listener) {
    tunnel_listener_ = std::move(listener);
  }

  // Appends a message and returns its body, which the caller fills before the next call. The body
  // has between `min_size` and `max_size` bytes: as many as fit in the datagram. `min_size` is at
  // most kMaxUnsplitMessageSize. Until flush(), messages may join a frame under an earlier key.
  MutableBytes append_message(Address destination, const SliceCipher& cipher, MessageType type,
                              size_t min_size, size_t max_size) {
    const SliceBinding& binding = get_binding(destination, cipher);
    Tunnel& tunnel = *binding.tunnel;
    const size_t needed_size = kMessageOverhead + min_size;
    if (tunnel.batch.get_frame_slice_id() != kAnySlice || tunnel.batch.get_room() < needed_size ||
        !can_use_session(binding)) {
      reserve_frame(binding, cipher, needed_size);
    }
    const size_t size = std::min(max_size, tunnel.batch.get_room() - kMessageOverhead);
    tunnel.has_filled_datagram |= size < max_size;
    const MutableBytes message =
        tunnel.batch.append_to_section(cipher.get_slice_id(), sizeof(MessageHeader) + size);
    store(message.data(), MessageHeader{type, static_cast<uint16_t>(size)});
    return message.last(size);
  }

  // Appends a SessionOffer under the key of `cipher`, which the peer answers.
  void append_offer(Address destination, const SliceCipher& cipher);
  // Takes the offer of an authentic slice frame. Returns false if it is invalid. The offer of
  // another process may be a replay, so it replaces a working session only if `ack` is new.
  bool handle_offer(Address sender, const SliceCipher& cipher, const SessionOffer& offer,
                    const FrameHeader& frame, const PathAck& ack);

  // Makes the next flush() send at least one datagram. Returns false if there is no key for one.
  bool ensure_datagram(Tunnel& tunnel);
  // Sends `count` datagrams with `probe` and `payload` at once, each padded to at least
  // `datagram_size`. Requires a confirmed session.
  void send_probe(Tunnel& tunnel, const PeerProbe& probe, size_t datagram_size, size_t count = 1,
                  Bytes payload = {});

  void flush();

  // Applies to the datagrams that are started afterwards. Their sizes include the RelayHeader.
  void set_detour(Tunnel& tunnel, const std::optional<RelayTicket>& detour);
  RelayWriter& get_relay_writer() { return relay_writer_; }
  // See Hello.relay_secret.
  const RelayKey& get_relay_secret() const { return relay_secret_; }

  // Passes the sections that were flushed to this switch's own address to `handler`, in place.
  void deliver_local_sections(absl::FunctionRef<void(Bytes sections)> handler);
  bool has_local_sections() const { return !local_batches_.empty(); }

  // The level that this switch writes. Every peer reads it, but may still write a lower one.
  FeatureLevel get_feature_level() const { return feature_level_; }
  void set_feature_level(FeatureLevel level) { feature_level_ = level; }
  void raise_feature_level(FeatureLevel level) { feature_level_ = std::max(feature_level_, level); }

  Address get_address() const { return address_; }
  // Returns null if there is none.
  Session* find_session(Address address) const {
    const auto tunnel = tunnels_.find(address);
    return tunnel == tunnels_.end() ? nullptr : tunnel->second->session.get();
  }
  // Both create what is missing.
  Tunnel& get_tunnel(Address address);
  SliceBinding& get_binding(Address address, const SliceCipher& cipher) {
    SliceBinding& binding = cipher.get_binding(address);
    if (binding.tunnel == nullptr) {
      binding.tunnel = &get_tunnel(address);
    }
    return binding;
  }

  // For a restart in place.
  void save_state(proto::SavedGateway& saved) const;
  void restore_state(const proto::SavedGateway& saved);

 private:
  bool can_use_session(const SliceBinding& binding) const {
    return (binding.is_confirmed && binding.session_id == binding.tunnel->session->id &&
            binding.tunnel->session->is_confirmed) ||
           binding.address == address_;
  }
  void start_batch(Tunnel& tunnel, size_t datagram_size);
  void start_datagram(Tunnel& tunnel);
  void start_session_frame(Tunnel& tunnel);
  // These leave an open frame with `size` free bytes.
  void reserve_frame(const SliceBinding& binding, const SliceCipher& cipher, size_t size);
  void reserve_session_frame(Tunnel& tunnel, size_t size);
  void start_slice_frame(const SliceBinding& binding, const SliceCipher& cipher, size_t size,
                         bool needs_reply);
  void send_batch(Tunnel& tunnel);

  Address address_;
  Incarnation incarnation_;
  DatagramHeader header_;
  FeatureLevel feature_level_;
  size_t max_datagram_size_;
  PageAllocator& allocator_;
  Sink sink_;
  DeferringSink deferring_sink_;
  std::function<void(Tunnel&)> tunnel_listener_;
  KeyExchange key_exchange_;
  absl::flat_hash_map<Address, std::unique_ptr<Tunnel>> tunnels_;
  // Those with a batch since the last flush(), in the order of sending.
  std::vector<Tunnel*> active_tunnels_;
  // Each is one datagram at the start of its page.
  std::deque<MutableBytes> local_batches_;
  uint64_t next_nonce_ = 0;
  Time now_{};
  RelayWriter relay_writer_{sink_};
  RelayKey relay_secret_;
};

// Writes messages of one slice to one peer.
class MessageWriter {
 public:
  MessageWriter(Outbox& outbox, const SliceCipher& cipher, Address destination)
      : outbox_(outbox), cipher_(cipher), destination_(destination) {}

  // Appends a message that consists of `header` and the returned bytes, sized as in Outbox.
  MutableBytes append_message(MessageType type, Bytes header, size_t min_size,
                              size_t max_size) const {
    const MutableBytes body = outbox_.append_message(
        destination_, cipher_, type, header.size() + min_size, header.size() + max_size);
    std::memcpy(body.data(), header.data(), header.size());
    return body.subspan(header.size());
  }

  void send_message(MessageType type, Bytes header, Bytes payload = {}) const {
    std::copy(payload.begin(), payload.end(),
              append_message(type, header, payload.size(), payload.size()).data());
  }

  // The next message starts another send.
  void flush() const { outbox_.flush(); }

  Path& get_path() const { return outbox_.get_binding(destination_, cipher_).tunnel->path; }

 private:
  Outbox& outbox_;
  const SliceCipher& cipher_;
  Address destination_;
};

}  // namespace zinnia
