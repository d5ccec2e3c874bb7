#include "simulation/simulated_switch.h"

#include "gateway/core/attachment.h"
#include "node/hosted_vswitch.h"
#include "relay_key/relay_key.h"
#include "simulation/cluster.h"
#include "simulation/tenant_frame.h"
#include "spec/attachment_spec.h"
#include "zinnia/restart.pb.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kLoadReportInterval = 1s;
// The socket buffer of a paused switch.
constexpr size_t kMaxQueuedDatagrams = 1000;
// A stream client answers a stop record, or the kernel changes an address, in this time.
constexpr Duration kPortSettlingTime = 300us;

std::string format_machine_name(size_t machine) { return fmt::format("machine{}", machine); }

}  // namespace

SimulatedSwitch::SimulatedSwitch(Cluster& cluster, size_t index)
    : Process(cluster.environment, index, format_switch_name(index),
              cluster.environment.profile.switch_locations[index]),
      cluster_(cluster) {}

proto::QueryReply SimulatedSwitch::answer_query(const proto::Query& query) {
  return node_->answer_query(query, read_clock());
}

proto::EndpointStatistics SimulatedSwitch::read_statistics(SliceId slice_id, EndpointId id) const {
  const proto::LoadReport report = node_->build_load_report(slice_id);
  const auto entry =
      std::ranges::find(report.endpoints(), id, &proto::EndpointStatistics::endpoint_id);
  return entry != report.endpoints().end() ? *entry : proto::EndpointStatistics();
}

const Replica* SimulatedSwitch::find_replica(EndpointId vswitch_id) const {
  const HostedVSwitch* vswitch = is_alive() ? node_->find_vswitch(vswitch_id) : nullptr;
  return vswitch != nullptr ? vswitch->get_replica() : nullptr;
}

// The packet thread takes over for a part of each copy. These two draw no random number, so the
// rest of a seed's run does not depend on the number of jobs.
bool SimulatedSwitch::is_available() const { return (read_clock() / 7ms) % 4 != 0; }

void SimulatedSwitch::start_job(Job job) {
  const uint64_t number = ++copy_job_count_;
  copy_jobs_.emplace(number, std::move(job));
  start_timer(number % 64 == 0 ? 3ms : 20us * static_cast<int64_t>(number % 8), [this, number] {
    if (const auto entry = copy_jobs_.extract(number)) {
      entry.mapped().run_work(cluster_.allocator);
      entry.mapped().handle_completion();
      ++environment_.counters["copy_jobs"];
    }
  });
}

void SimulatedSwitch::create_node() {
  NodeOptions options{.address = get_address(),
                      .datagram_size = environment_.profile.datagram_size,
                      .machine = format_machine_name(machine),
                      .feature_level = kMinFeatureLevel,
                      .copy_worker = this};
  std::ranges::copy(environment_.random.draw_bytes(options.session_secret.size()),
                    options.session_secret.begin());
  // As in zinnia-switch, the relay secret outlasts a restart.
  std::fill_n(options.session_secret.begin(), sizeof(RelayKey), static_cast<uint8_t>(index));
  if (!is_restarting_) {
    incarnation_ = environment_.random.draw_bytes(options.incarnation.size());
  }
  std::ranges::copy(incarnation_, options.incarnation.begin());
  copy_jobs_.clear();
  node_ = std::make_unique<Node>(options, static_cast<Host&>(*this), cluster_.allocator);
}

bool SimulatedSwitch::restart_in_place() {
  proto::SavedGateway saved;
  node_->poll(read_clock());
  if (!node_->save_state(saved).ok()) {
    return false;
  }
  // These come from hash tables, whose seed differs in each process, and determine the order of
  // probes.
  std::ranges::sort(*saved.mutable_paths(), {}, &proto::SavedPath::address);
  std::ranges::sort(*saved.mutable_relay_tickets(), {}, &proto::RelayTickets::peer_address);
  environment_.write_trace("{} restarts in place", name);
  ++environment_.counters["restarts_in_place"];
  is_restarting_ = true;
  create_node();
  is_restarting_ = false;
  node_->restore_state(saved, read_clock());
  return true;
}

void SimulatedSwitch::handle_start() {
  create_node();
  for (size_t controller_index = 0; controller_index < kControllerCount; ++controller_index) {
    start_timer(environment_.random.draw_duration(2ms),
                [this, controller_index] { open_connection(controller_index); });
  }
  start_timer(environment_.random.draw_duration(kLoadReportInterval),
              [this] { send_load_report(); });
}

void SimulatedSwitch::handle_crash(bool is_silent) {
  cluster_.notify_observers(&Observer::handle_crash, *this);
  for (auto& [id, port] : open_attachments_) {
    port.lane_client = is_silent ? nullptr : port.lane_client;
  }
  if (anycast_ports != nullptr && is_silent) {
    anycast_ports->handle_power_loss();
  }
  copy_jobs_.clear();
  node_.reset();
  for (size_t controller_index = 0; controller_index < kControllerCount; ++controller_index) {
    const ConnectionId connection = std::exchange(connections_[controller_index], 0);
    if (!is_silent) {
      send_reset(controller_index, connection);
    }
  }
}

Time SimulatedSwitch::poll_core() {
  const Time now = read_clock();
  const Time deadline = node_->poll(now);
  if (const absl::Status status = node_->check_work(now); !status.ok()) {
    environment_.report_violation("lost_wakeup", "{}: {}", name, std::string(status.message()));
  }
  return deadline;
}

void SimulatedSwitch::send_datagrams(Address destination, Bytes datagrams, size_t datagram_size) {
  SimulatedSwitch& receiver = *cluster_.switches.at(destination.get_port() - 1);
  for (size_t offset = 0; offset < datagrams.size(); offset += datagram_size) {
    const Bytes datagram =
        datagrams.subspan(offset, std::min(datagram_size, datagrams.size() - offset));
    environment_.add_to_digest(datagram);
    for (const Duration delay :
         cluster_.network.transmit_datagram(*this, receiver, datagram.size())) {
      environment_.schedule_action(
          delay, [&receiver, copy = ByteVector(datagram.begin(), datagram.end())]() mutable {
            receiver.receive_datagram(std::move(copy));
          });
    }
  }
}

void SimulatedSwitch::receive_datagram(ByteVector datagram) {
  if (get_queue_length() < kMaxQueuedDatagrams) {
    post_action([this, datagram = std::move(datagram)]() mutable {
      node_->handle_datagram(datagram, read_clock());
      // That has decrypted `datagram`. No sender offers the plaintext of one that takes a detour.
      if (!is_gateway() && environment_.profile.has_standbys()) {
        for (const PacketTag& tag : find_tags(datagram)) {
          cluster_.notify_observers(&Observer::handle_gateway_transmission, tag);
        }
      }
    });
  }
}

absl::Status SimulatedSwitch::open_attachment(EndpointId id, const proto::AttachmentSpec& spec) {
  open_attachments_[id] = {spec.has_vxlan(),
                           is_movable(spec) ? PortMode::kStandby : PortMode::kActive};
  open_attachments_[id].client_serial = spec.all_active() ? 0 : 1;
  return anycast_ports != nullptr ? anycast_ports->open_attachment(id, spec) : absl::OkStatus();
}

void SimulatedSwitch::close_attachment(EndpointId id) {
  if (is_restarting_) {
    return;
  }
  if (anycast_ports != nullptr) {
    anycast_ports->close_attachment(id);
  }
  if (const auto port = open_attachments_.extract(id); port && port.mapped().lane_client) {
    port.mapped().lane_client({});
  }
}

void SimulatedSwitch::save_learned_state(EndpointId id, proto::SavedAttachment& saved) const {
  if (anycast_ports != nullptr) {
    anycast_ports->save_learned_state(id, saved);
  }
}

void SimulatedSwitch::restore_learned_state(EndpointId id, const proto::SavedAttachment& saved) {
  if (anycast_ports != nullptr) {
    anycast_ports->restore_learned_state(id, saved);
  }
}

void SimulatedSwitch::accept_lane_client(EndpointId id, uint64_t client_serial,
                                         std::function<void(Bytes)> client) {
  const auto port = open_attachments_.find(id);
  // A connection that was opened earlier and is delayed replaces no other.
  if (port == open_attachments_.end() || port->second.client_serial > client_serial) {
    client({});
    return;
  }
  port->second.client_serial = client_serial;
  port->second.lane_client = std::move(client);
  node_->resume_egress(id);
}

void SimulatedSwitch::read_lane_client(EndpointId id, uint64_t client_serial, Bytes records) {
  const auto port = open_attachments_.find(id);
  if (port == open_attachments_.end() || port->second.client_serial != client_serial) {
    return;
  }
  if (records.empty()) {
    port->second.client_serial = 0;
    port->second.lane_client = nullptr;
    node_->resume_egress(id);
  } else {
    node_->handle_ingress(id, records, read_clock());
  }
}

void SimulatedSwitch::set_port_mode(EndpointId id, PortMode mode, const View& view) {
  Port& port = open_attachments_.at(id);
  if (std::exchange(port.mode, mode) != mode) {
    environment_.write_trace("{} sets port {} to mode {} after view ({}, {})", name, id,
                             static_cast<int>(mode), view.epoch, view.term);
    port.settling_time = environment_.get_time() + kPortSettlingTime;
    environment_.schedule_action(
        kPortSettlingTime, [this, id] { post_action([this, id] { node_->resume_egress(id); }); });
  }
  cluster_.ports.handle_port_mode(*this, id, mode, view);
}

Time SimulatedSwitch::probe_process(Address gateway) {
  const SimulatedSwitch& target = *cluster_.switches.at(gateway.get_port() - 1);
  const bool is_cut = cluster_.network.get_faults(*this, target).cut_count > 0 ||
                      cluster_.network.get_faults(target, *this).cut_count > 0;
  return target.is_kernel_answering() && !is_cut ? read_clock() : Time::min();
}

PortState SimulatedSwitch::get_port_state(EndpointId id) const {
  const Port& port = open_attachments_.at(id);
  return {
      port.is_floating ? 0 : port.client_serial,
      environment_.get_time() >= port.settling_time && (port.is_floating || !is_egress_blocked()),
      unread_since};
}

PortMode SimulatedSwitch::get_port_mode(EndpointId id) const {
  const auto port = open_attachments_.find(id);
  return port == open_attachments_.end() ? PortMode::kStandby : port->second.mode;
}

// A stream client sends only between a start record and its answer to a stop record.
bool SimulatedSwitch::can_accept_ingress(EndpointId id) const {
  const PortMode mode = get_port_mode(id);
  return is_running() && open_attachments_.contains(id) &&
         (mode == PortMode::kActive || mode == PortMode::kActiveWithoutAnnouncement ||
          (mode == PortMode::kDraining && !get_port_state(id).is_settled) ||
          (is_floating(id) && cluster_.ports.has_started(id)));
}

void SimulatedSwitch::replace_client(EndpointId id) {
  if (const auto port = open_attachments_.find(id);
      port != open_attachments_.end() && !port->second.is_floating) {
    environment_.write_trace("the client of port {} connects to {} again", id, name);
    ++port->second.client_serial;
    port->second.mode = PortMode::kStandby;
    post_action([this, id] { node_->resume_egress(id); });
  }
}

void SimulatedSwitch::send_ingress(EndpointId id, Bytes records) {
  post_action([this, id, records = ByteVector(records.begin(), records.end())] {
    node_->handle_ingress(id, records, read_clock());
    if (const Attachment* attachment = node_->find_attachment(id)) {
      peak_queue_sizes[id] = std::max(peak_queue_sizes[id], attachment->get_queue_size());
    }
  });
}

EgressResult SimulatedSwitch::write_egress(EndpointId id, Bytes records) {
  if (egress_block_count_ > 0) {
    return EgressResult::kBlocked;
  }
  if (anycast_ports != nullptr) {
    return anycast_ports->write_egress(id, records);
  }
  if (const Port& port = open_attachments_.at(id); port.client_serial == 0) {
    return EgressResult::kDown;
  } else if (port.lane_client) {
    port.lane_client(records);
    return EgressResult::kWritten;
  }
  if (cluster_.ports.is_egress_ignored(*this, id)) {
    return EgressResult::kWritten;
  }
  for (ByteReader reader(records); !reader.is_empty();) {
    const Bytes frame = reader.read_bytes(__builtin_bswap32(reader.read_object<uint32_t>()));
    cluster_.notify_observers(&Observer::handle_egress, id, frame);
  }
  if (slow_reader_count > 0) {
    block_egress();
    environment_.schedule_action(
        compute_transfer_time(records.size(), environment_.profile.slow_reader_bytes_per_s),
        [this] { unblock_egress(); });
  }
  return EgressResult::kWritten;
}

void SimulatedSwitch::unblock_egress() {
  if (--egress_block_count_ == 0) {
    post_action([this] {
      for (const auto& [id, port] : open_attachments_) {
        node_->resume_egress(id);
      }
    });
  }
}

void SimulatedSwitch::send_report(proto::SwitchMessage message) {
  cluster_.steps.read_report(*this, message);
  for (const proto::AttachmentStatus& status : message.attachments()) {
    cluster_.ports.handle_status(*this, status);
  }
  for (const proto::EndpointStatistics& statistics : message.final_statistics()) {
    for (const auto& drop : statistics.drops()) {
      environment_.counters["drops_of_removed_endpoints." + drop.first] += drop.second;
    }
  }
  const auto shared = std::make_shared<const proto::SwitchMessage>(std::move(message));
  for (size_t controller_index = 0; controller_index < kControllerCount; ++controller_index) {
    send_message(controller_index, shared);
  }
}

void SimulatedSwitch::send_load_report() {
  proto::SwitchMessage message;
  *message.mutable_load() = node_->build_load_report(0);
  message.mutable_load()->set_time_ns(read_clock().count());
  send_report(std::move(message));
  start_timer(kLoadReportInterval, [this] { send_load_report(); });
}

void SimulatedSwitch::send_message(size_t controller_index,
                                   std::shared_ptr<const proto::SwitchMessage> message) {
  const ConnectionId connection = connections_[controller_index];
  if (connection == 0) {
    return;
  }
  SimulatedController& controller = *cluster_.controllers[controller_index];
  cluster_.network.send_control_message(
      *this, controller, [this, &controller, connection, message = std::move(message)] {
        controller.handle_switch_message(*this, connection, *message);
      });
}

void SimulatedSwitch::send_reset(size_t controller_index, ConnectionId connection) {
  SimulatedController& controller = *cluster_.controllers[controller_index];
  cluster_.network.send_control_message(*this, controller, [&controller, connection] {
    controller.handle_connection_reset(connection);
  });
}

void SimulatedSwitch::schedule_connection(size_t controller_index) {
  start_timer(environment_.random.draw_scaled_duration(10ms, 1s),
              [this, controller_index] { open_connection(controller_index); });
}

void SimulatedSwitch::open_connection(size_t controller_index) {
  SimulatedController& controller = *cluster_.controllers[controller_index];
  if (!controller.is_alive() || cluster_.network.get_faults(*this, controller).cut_count > 0 ||
      cluster_.network.get_faults(controller, *this).cut_count > 0) {
    schedule_connection(controller_index);
    return;
  }
  auto message = std::make_shared<proto::SwitchMessage>(
      *node_->extend_full_report(*node_->start_full_report(), SIZE_MAX));
  message->clear_load();
  connections_[controller_index] = controller.accept_connection(*this);
  proto::Hello& hello = *message->mutable_hello();
  hello.set_name(name);
  hello.set_site(fmt::format("site{}", site));
  hello.set_machine(format_machine_name(machine));
  hello.set_incarnation(incarnation_);
  hello.set_address(get_address().value);
  hello.set_gateway(index < environment_.profile.gateway_count);
  hello.mutable_capacity()->set_memory_bytes(get_memory_capacity());
  send_message(controller_index, std::move(message));
}

void SimulatedSwitch::handle_control_message(size_t controller_index, ConnectionId connection,
                                             const proto::ControllerMessage& message) {
  if (connection != connections_[controller_index]) {
    send_reset(controller_index, connection);
  } else if (!message.refusal().empty()) {
    environment_.write_trace("{} is refused: {}", name, message.refusal());
    handle_connection_reset(controller_index, connection);
  } else if (environment_.profile.omits_cycle_flags) {
    proto::ControllerMessage copy = message;
    for (proto::VSwitchUpdate& update : *copy.mutable_vswitches()) {
      for (int port = 0; port < update.config().ports_size(); ++port) {
        update.mutable_config()->mutable_ports(port)->clear_closes_cycle();
      }
    }
    node_->handle_control(copy, read_clock());
  } else {
    node_->handle_control(message, read_clock());
  }
}

void SimulatedSwitch::handle_connection_reset(size_t controller_index, ConnectionId connection) {
  if (connection != 0 && connection == connections_[controller_index]) {
    connections_[controller_index] = 0;
    schedule_connection(controller_index);
  }
}

void SimulatedSwitch::close_connection(size_t controller_index) {
  send_reset(controller_index, connections_[controller_index]);
  handle_connection_reset(controller_index, connections_[controller_index]);
}

}  // namespace zinnia::simulation
