#include "gateway/port/vxlan/vxlan_port.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <fmt/format.h>
#include <linux/if_ether.h>
#include <spdlog/spdlog.h>

#include "base/gateway_timeouts.h"
#include "gateway/port/underlay/anycast_address.h"
#include "gateway/port/underlay/floating_address.h"
#include "gateway/port/underlay/ingress_probe.h"
#include "gateway/port/underlay/lane_path_probe.h"
#include "gateway/port/vxlan/vxlan_queues.h"
#include "gateway/port/vxlan/vxlan_sender.h"
#include "gateway/protocol/records.h"
#include "gateway/protocol/vxlan.h"
#include "spec/attachment_spec.h"

namespace zinnia {
namespace {

constexpr size_t kReceiveBatchSize = 16;
constexpr size_t kMaxAggregatesPerDispatch = 128;
// A gateway group with more lanes probes each less often than every kAddressRefreshInterval.
constexpr int64_t kPathProbesPerInterval = 64;

class VxlanPort;

// Whether another gateway can replace this one as the sender of the port's frames.
bool needs_send_fence(const VxlanConfig& config) {
  return config.is_anycast || !config.floating_interface.empty();
}

}  // namespace

// Passes the datagrams of one listen address to their attachments, whatever queue they arrive in:
// the kernel selects one queue for all datagrams of an aggregate.
class VxlanSocket {
 public:
  using Key = VxlanQueues::Key;

  VxlanSocket(Address address, AttachmentContext& context)
      : address_(address),
        context_(context),
        queues_(context.poller, std::bind_front(&VxlanSocket::receive_packets, this)) {}
  ~VxlanSocket() { context_.vxlan_sockets.erase(address_); }

  VxlanQueues& get_queues() { return queues_; }
  // Null unless the socket belongs to a gateway group.
  AnycastAddress* get_anycast_address() const { return anycast_address_.get(); }
  void open_anycast_address(const InheritedPort* inherited);

  void set_socket_options() {
    if (!std::exchange(has_socket_options_, true)) {
      queues_.set_socket_options();
    }
    if (!inherited_keys_.empty()) {
      // A port that the preceding process let share a buffer stays open.
      if (const absl::Status status = queues_.assign_queues(std::exchange(inherited_keys_, {}));
          !status.ok()) {
        spdlog::warn("a VXLAN port shares its receive buffer: {}", std::string(status.message()));
      }
    }
  }

  Duration get_path_probe_interval() const {
    return kAddressRefreshInterval * (std::ssize(attachments_) / kPathProbesPerInterval);
  }
  bool has_attachment(Key key) const { return attachments_.contains(key); }
  // The input that waits now may be a former tenant's. Unless it is inherited, the attachment
  // receives nothing until that is read.
  void add_attachment(Key key, VxlanPort& attachment, const InheritedPort* inherited) {
    attachments_[key] = &attachment;
    if (inherited != nullptr) {
      queues_.restore_queue(key, inherited->saved);
      inherited_keys_.push_back(key);
      return;
    }
    if (VxlanQueues::Barrier barrier = queues_.create_barrier(); !barrier.is_passed()) {
      start_barriers_[key] = std::move(barrier);
    }
  }
  void remove_attachment(Key key) {
    attachments_.erase(key);
    start_barriers_.erase(key);
    queues_.release_queue(key);
  }
  bool is_receiving(Key key) const { return !start_barriers_.contains(key); }

 private:
  void receive_packets(VxlanQueues::Queue& queue);
  void handle_invalid_packet(Address source, Bytes datagram);
  void start_receivers();

  Address address_;
  AttachmentContext& context_;
  VxlanQueues queues_;
  bool has_socket_options_ = false;
  // Their queues may change only once the restart in place has committed.
  std::vector<Key> inherited_keys_;
  absl::flat_hash_map<Key, VxlanPort*> attachments_;
  // Of the attachments that do not receive yet.
  std::map<Key, VxlanQueues::Barrier> start_barriers_;
  std::unique_ptr<AnycastAddress> anycast_address_;
};

namespace {

class VxlanPort final : public AttachmentPort {
 public:
  VxlanPort(const VxlanConfig& config, std::shared_ptr<VxlanSocket> socket,
            std::vector<TunnelSocket> send_sockets, AttachmentContext& context,
            AttachmentHandlers handlers, const InheritedPort* inherited)
      : config_(config),
        socket_(std::move(socket)),
        handlers_(std::move(handlers)),
        codec_(config.vni, config.mtu),
        sender_(std::move(send_sockets), config.remote, codec_, context, handlers_) {
    socket_->add_attachment(get_key(), *this, inherited);
    if (!config.floating_interface.empty()) {
      floating_address_.emplace(config, context, handlers_,
                                inherited != nullptr ? &inherited->saved : nullptr);
    }
    if (config.is_anycast) {
      path_probe_.emplace(config, *socket_->get_anycast_address(), context,
                          [this] { report_state_change(); });
      if (inherited == nullptr && socket_->get_anycast_address()->get_status().ok()) {
        probe_lane_path();
      }
    }
    if (inherited != nullptr) {
      if (needs_send_fence(config)) {
        sender_.set_send_deadline(Time::min());
      }
      sender_.defer_records(view_string(inherited->saved.output()));
    }
  }
  ~VxlanPort() override { socket_->remove_attachment(get_key()); }

  absl::Status watch_timer() { return sender_.watch_timer(); }

  absl::Status get_status() const override {
    if (!socket_->is_receiving(get_key())) {
      return absl::UnavailableError(kPortOpeningMessage);
    }
    if (config_.is_anycast) {
      return socket_->get_anycast_address()->get_status();
    }
    return floating_address_ ? floating_address_->get_status() : absl::OkStatus();
  }
  bool is_opening() const override { return get_status().message() == kPortOpeningMessage; }

  void update_spec(const proto::AttachmentSpec& spec) override {
    // The controller has validated the specification.
    config_.mtu = parse_vxlan_config(spec.vxlan()).value_or(config_).mtu;
    codec_.set_mtu(config_.mtu);
  }
  void set_mode(PortMode mode, const View& /*view*/, Time decision_time) override {
    if (floating_address_) {
      floating_address_->set_mode(mode, decision_time);
    }
    if (mode == PortMode::kStandby) {
      sender_.drop_unsent_records();
    }
  }
  void probe_path(Time min_proof_time) override {
    if (floating_address_) {
      floating_address_->probe_path(min_proof_time);
    }
  }
  EchoState ping_remote(EchoSender sender) override {
    return floating_address_ ? floating_address_->ping_remote(sender, get_full_packet_size())
                             : EchoState{};
  }
  bool has_route_left() override {
    return !floating_address_ || floating_address_->has_route_left();
  }
  void set_anycast_route(bool is_announced) override {
    socket_->get_anycast_address()->set_route(is_announced);
  }
  bool has_read_ingress(Time time) override {
    if (time > ingress_read_time_ && ingress_barrier_.is_passed()) {
      ingress_read_time_ = ingress_barrier_time_;
      if (time > ingress_read_time_) {
        ingress_barrier_time_ = read_clock();
        ingress_barrier_ = socket_->get_queues().create_barrier(get_key());
        return ingress_barrier_.is_passed();
      }
    }
    return time <= ingress_read_time_;
  }
  void set_egress_deadline(Time deadline) override { sender_.set_send_deadline(deadline); }
  void drop_unsent_egress() override { sender_.drop_unsent_records(); }
  bool is_egress_flushed() const override {
    return sender_.get_unsent_records().empty() && sender_.read_queue_size() == 0;
  }
  PortState get_state() const override {
    PortState state{.is_settled = sender_.get_unsent_records().empty()};
    if (config_.is_anycast) {
      path_probe_->add_state(state);
      socket_->get_anycast_address()->add_state(state);
      state.required_mtu = get_full_packet_size();
    } else if (floating_address_) {
      // The target of a move would overtake the datagrams that wait in this machine.
      state.is_settled &=
          floating_address_->is_settled() &&
          (floating_address_->get_mode() != PortMode::kDraining || sender_.read_queue_size() == 0);
      state.path_proof_time = floating_address_->get_proof_time();
      state.lacks_bgp_session = floating_address_->lacks_bgp_session();
      state.path_probe_time = floating_address_->get_probe_time();
      state.underlay_mtu = floating_address_->get_underlay_mtu();
      state.required_mtu =
          std::max(get_full_packet_size(), kVxlanOverhead + sender_.get_max_frame_size());
      state.is_routed = !floating_address_->uses_arp();
      state.is_metric_pending = floating_address_->is_metric_pending();
      state.is_flushing = is_flushing();
      state.remote_queue_expiry = floating_address_->get_flush().get_queue_expiry();
      const UnderlayFault fault = floating_address_->get_monitor().get_fault();
      state.underlay_error = fault.message;
      state.is_underlay_error_suspected = fault.kind == UnderlayFault::Kind::kSuspected;
      state.is_route_unknown = fault.kind == UnderlayFault::Kind::kUnknown;
    }
    return state;
  }

  EgressResult write_egress(Bytes records) override {
    if (!sender_.accepts_records() || (floating_address_ && !floating_address_->is_local())) {
      return EgressResult::kBlocked;
    }
    sender_.send_records(records);
    if (floating_address_ && sender_.is_filtered()) {
      floating_address_->record_filtered_egress();
    }
    return EgressResult::kAccepted;
  }

  bool exceeds_underlay_mtu(size_t frame_size) const override {
    const auto socket = TunnelSocket::open_send_socket(config_.local.get_ip());
    const sockaddr_in remote = convert_address(config_.remote);
    const ByteVector datagram(kVxlanHeaderSize + std::min<size_t>(frame_size, kMaxPacketSize));
    // With MSG_MORE, the kernel checks the size, and discards the datagram when the socket closes.
    return socket.ok() &&
           sendto(socket->get_descriptor().get_value(), datagram.data(), datagram.size(), MSG_MORE,
                  reinterpret_cast<const sockaddr*>(&remote), sizeof(remote)) < 0 &&
           errno == EMSGSIZE;
  }

  void save_state(proto::SavedPort& saved, DescriptorList& descriptors) const override {
    if (get_status().ok()) {
      for (const TunnelSocket& socket : sender_.get_sockets()) {
        saved.add_descriptors(descriptors.add_descriptor(socket.get_descriptor()));
      }
      socket_->get_queues().save_sockets(get_key(), saved, descriptors);
      const Bytes output = sender_.get_unsent_records();
      saved.mutable_output()->assign(output.begin(), output.end());
      codec_.save_used_slots(saved);
      if (config_.is_anycast) {
        socket_->get_anycast_address()->save_state(saved, descriptors);
      } else if (floating_address_) {
        saved.set_had_bgp_session(floating_address_->get_monitor().had_bgp_session());
        saved.set_had_echo_reply(floating_address_->get_monitor().expects_replies());
        *saved.mutable_flush() = floating_address_->get_flush().save_state();
      }
    }
  }

  void set_socket_options() override {
    socket_->set_socket_options();
    sender_.set_socket_options();
  }

  std::vector<TunnelSocket> take_send_sockets() override { return sender_.take_sockets(); }

  VxlanCodec* get_codec() override { return &codec_; }

  void append_frames(const VxlanPacket& packet, uint16_t source_port, ByteVector& records) {
    if (config_.is_anycast) {
      // The lane would take such a frame for a source port record.
      if (packet.frame.size() < kMinPacketSize) {
        handlers_.on_drop(proto::DROP_REASON_MALFORMED);
        return;
      }
      if (std::exchange(last_source_port_, source_port) != source_port || records.empty()) {
        append_source_port_record(records, source_port);
      }
    }
    if (const auto reason = codec_.append_frames(packet, records)) {
      handlers_.on_drop(*reason);
    }
  }

  bool is_flushing() const {
    return floating_address_ && floating_address_->get_flush().is_running();
  }
  void deliver_records(Bytes records) {
    if (floating_address_) {
      floating_address_->record_ingress();
    }
    handlers_.on_ingress(records);
  }
  // Returns false for a port that sends no probes.
  bool accept_ingress_probe() {
    if (floating_address_) {
      floating_address_->finish_ingress_probe();
    } else if (path_probe_) {
      path_probe_->finish_ingress_probe();
    }
    return floating_address_.has_value() || path_probe_.has_value();
  }
  void probe_lane_path() {
    path_probe_->start_probe(get_full_packet_size(), socket_->get_path_probe_interval());
  }
  void report_unread_ingress() const { handlers_.on_unread_ingress(); }
  void report_state_change() const { handlers_.on_egress_resumed(); }
  void report_status_change() const { handlers_.on_status_changed(); }

 private:
  VxlanSocket::Key get_key() const { return {config_.remote.get_ip(), config_.vni}; }
  // Of the outer IP packet for `vxlan.mtu`.
  size_t get_full_packet_size() const { return kVxlanOverhead + ETH_HLEN + config_.mtu; }

  VxlanConfig config_;
  std::shared_ptr<VxlanSocket> socket_;
  AttachmentHandlers handlers_;
  VxlanCodec codec_;
  VxlanSender sender_;
  std::optional<FloatingAddress> floating_address_;
  // Present for a lane.
  std::optional<LanePathProbe> path_probe_;
  uint16_t last_source_port_ = 0;
  // For has_read_ingress(): the latest barrier, its creation time, and that of the last passed one.
  VxlanQueues::Barrier ingress_barrier_;
  Time ingress_barrier_time_ = Time::min();
  Time ingress_read_time_ = Time::min();
};

std::vector<TunnelSocket> adopt_sockets(const InheritedPort& inherited, int begin, int end,
                                        size_t batch_size) {
  std::vector<FileDescriptor> descriptors;
  for (int position = begin; position < end; ++position) {
    descriptors.push_back(inherited.take_descriptor(position));
  }
  return TunnelSocket::adopt_sockets(std::move(descriptors), batch_size);
}

absl::StatusOr<std::vector<TunnelSocket>> open_sockets(const VxlanConfig& config,
                                                       const InheritedPort* inherited) {
  if (inherited == nullptr) {
    return TunnelSocket::open_socket_group(config.local, VxlanQueues::kSharedQueueCount,
                                           kReceiveBatchSize,
                                           config.is_anycast || !config.floating_interface.empty());
  }
  return adopt_sockets(*inherited, kVxlanSourcePortCount, inherited->saved.descriptors_size(),
                       kReceiveBatchSize);
}

absl::StatusOr<std::vector<TunnelSocket>> open_send_sockets(const VxlanConfig& config,
                                                            const InheritedPort* inherited) {
  // A new source port could take another path, and reorder packets.
  if (inherited != nullptr) {
    return adopt_sockets(*inherited, 0, kVxlanSourcePortCount, 0);
  }
  std::vector<TunnelSocket> sockets;
  while (sockets.size() < kVxlanSourcePortCount) {
    absl::StatusOr<TunnelSocket> socket = TunnelSocket::open_send_socket(config.local.get_ip());
    if (!socket.ok()) {
      return socket.status();
    }
    sockets.push_back(*std::move(socket));
  }
  return sockets;
}

absl::StatusOr<std::shared_ptr<VxlanSocket>> acquire_socket(const VxlanConfig& config,
                                                            AttachmentContext& context,
                                                            const InheritedPort* inherited) {
  const Address address = config.local;
  if (const auto entry = context.vxlan_sockets.find(address);
      entry != context.vxlan_sockets.end()) {
    std::shared_ptr<VxlanSocket> socket = entry->second.lock();
    if ((socket->get_anycast_address() != nullptr) != config.is_anycast) {
      return absl::UnavailableError(
          fmt::format("an attachment with another value of `all_active` still listens on {}",
                      format_address(address)));
    }
    return socket;
  }
  auto opened = open_sockets(config, inherited);
  if (!opened.ok()) {
    return opened.status();
  }
  auto socket = std::make_shared<VxlanSocket>(address, context);
  for (TunnelSocket& member : *opened) {
    if (absl::Status status = socket->get_queues().add_socket(std::move(member)); !status.ok()) {
      return status;
    }
  }
  if (config.is_anycast) {
    socket->open_anycast_address(inherited);
  }
  context.vxlan_sockets[address] = socket;
  return socket;
}

}  // namespace

void VxlanSocket::open_anycast_address(const InheritedPort* inherited) {
  const auto notify_attachments = [this](auto method) {
    for (const auto& [key, attachment] : attachments_) {
      (attachment->*method)();
    }
  };
  anycast_address_ = std::make_unique<AnycastAddress>(
      address_.get_ip(), context_,
      AnycastAddress::Handlers{
          std::bind_front(notify_attachments, &VxlanPort::report_status_change),
          std::bind_front(notify_attachments, &VxlanPort::report_state_change),
          std::bind_front(notify_attachments, &VxlanPort::probe_lane_path)},
      inherited);
}

void VxlanSocket::start_receivers() {
  for (auto entry = start_barriers_.begin(); entry != start_barriers_.end();) {
    if (const Key key = entry->first; entry->second.is_passed()) {
      entry = start_barriers_.erase(entry);
      attachments_.at(key)->report_status_change();
    } else {
      ++entry;
    }
  }
}

void VxlanSocket::handle_invalid_packet(Address source, Bytes datagram) {
  const auto entry = is_ingress_probe(datagram)
                         ? attachments_.find(Key{source.get_ip(), get_vni(datagram)})
                         : attachments_.end();
  if (entry == attachments_.end() || !entry->second->accept_ingress_probe()) {
    ++context_.drop_counts["vxlan_malformed"];
  }
}

void VxlanSocket::receive_packets(VxlanQueues::Queue& queue) {
  ByteVector& records = context_.records;
  records.clear();
  VxlanPort* owner = nullptr;
  absl::InlinedVector<VxlanPort*, 8> owners;
  const auto deliver_records = [&] {
    if (!records.empty()) {
      owner->deliver_records(records);
      records.clear();
    }
  };
  size_t byte_count = 0;
  const Time now = read_clock();
  const auto handle_aggregate = [&](Address source, MutableBytes aggregate, size_t segment_size) {
    byte_count += aggregate.size();
    queue.read_position += aggregate.size() + TunnelSocket::kMinDatagramOverhead;
    const Bytes whole_aggregate = aggregate;
    // The remote endpoint has certainly written only this header.
    const Bytes first_header = aggregate.first(std::min(aggregate.size(), kVxlanHeaderSize));
    do {
      std::optional<VxlanPacket> packet = take_vxlan_packet(aggregate, segment_size);
      if (!packet.has_value() || packet->vni != get_vni(first_header)) {
        handle_invalid_packet(source, whole_aggregate);
        continue;
      }
      const auto entry = attachments_.find(Key{source.get_ip(), packet->vni});
      if (entry == attachments_.end() || !is_receiving(entry->first) ||
          entry->second->is_flushing()) {
        ++context_.drop_counts["vxlan_unknown_vni"];
        continue;
      }
      if (!context_.arrival_filter.accepts_datagram(source.get_ip(),
                                                    queue.socket.get_address().get_ip(),
                                                    queue.socket.get_arrival_interface(), now)) {
        ++context_.drop_counts["vxlan_wrong_interface"];
        continue;
      }
      if (entry->second != owner || records.size() >= kAttachmentBufferSize / 4) {
        deliver_records();
        owner = entry->second;
        if (std::ranges::count(owners, owner) == 0) {
          owners.push_back(owner);
        }
      }
      packet->traffic_class = queue.socket.get_arrival_traffic_class();
      owner->append_frames(*packet, source.get_port(), records);
    } while (!aggregate.empty());
  };
  bool is_drained = false;
  for (size_t count = 0;
       !is_drained && count < kMaxAggregatesPerDispatch && byte_count < kAttachmentBufferSize;
       count += kReceiveBatchSize) {
    is_drained = queue.socket.receive_aggregates(handle_aggregate);
  }
  deliver_records();
  // No further event follows if the last batch was full and has emptied the socket.
  if (is_drained || !wait_until_readable(queue.socket.get_descriptor(), {})) {
    ++queue.drain_count;
  } else {
    std::ranges::for_each(owners, &VxlanPort::report_unread_ingress);
  }
  start_receivers();
  if (queue.has_gro && is_drained) {
    queue.has_gro = !queue.socket.disable_gro();
  }
  if (!is_drained || byte_count >= kMinHeavyReadSize) {
    context_.poller.retain_event(!is_drained);
  }
  if (!is_drained) {
    const uint64_t count = queue.socket.read_receive_drop_count();
    if (count > queue.overflow_count) {
      context_.drop_counts["vxlan_receive_overflow"] +=
          count - std::exchange(queue.overflow_count, count);
    }
  }
}

absl::StatusOr<std::unique_ptr<AttachmentPort>> create_vxlan_attachment(
    const proto::VxlanAttachment& spec, AttachmentContext& context, AttachmentHandlers handlers,
    const InheritedPort* inherited, bool is_anycast) {
  absl::StatusOr<VxlanConfig> config = parse_vxlan_config(spec);
  if (!config.ok()) {
    return config.status();
  }
  config->is_anycast = is_anycast;
  if (absl::Status status =
          needs_send_fence(*config) ? context.send_fence.open_context() : absl::OkStatus();
      !status.ok()) {
    return status;
  }
  auto socket = acquire_socket(*config, context, inherited);
  if (!socket.ok()) {
    return socket.status();
  }
  // The attachment of a deleted slice may still be open when its successor arrives.
  const VxlanSocket::Key key{config->remote.get_ip(), config->vni};
  if ((*socket)->has_attachment(key)) {
    return absl::UnavailableError(fmt::format("another attachment still uses VNI {} with remote {}",
                                              config->vni, format_address(config->remote)));
  }
  auto send_sockets = open_send_sockets(*config, inherited);
  if (!send_sockets.ok()) {
    return send_sockets.status();
  }
  if (const absl::Status status = inherited == nullptr
                                      ? (*socket)->get_queues().assign_queues({&key, 1})
                                      : absl::OkStatus();
      !status.ok()) {
    return absl::ResourceExhaustedError(fmt::format(
        "the attachment gets no receive buffer of its own; use another vxlan.listen, or "
        "raise net.core.optmem_max: {}",
        std::string(status.message())));
  }
  auto attachment =
      std::make_unique<VxlanPort>(*config, *std::move(socket), *std::move(send_sockets), context,
                                  std::move(handlers), inherited);
  if (absl::Status status = attachment->watch_timer(); !status.ok()) {
    return status;
  }
  if (inherited == nullptr) {
    attachment->set_socket_options();
  }
  return attachment;
}

}  // namespace zinnia
