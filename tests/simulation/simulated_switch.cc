#include "simulation/simulated_switch.h"

#include "simulation/cluster.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kLoadReportInterval = 1s;
constexpr Duration kFalseSuspicionDuration = 20ms;
// The socket buffer of a paused switch.
constexpr size_t kMaxQueuedDatagrams = 1000;

}  // namespace

SimulatedSwitch::SimulatedSwitch(Cluster& cluster, size_t index, std::string name, size_t site,
                                 size_t machine)
    : Process(cluster.environment, index, std::move(name), site),
      machine(machine),
      cluster_(cluster) {}

const Attachment* SimulatedSwitch::find_attachment(EndpointId id) const {
  return node_ != nullptr ? node_->find_attachment(id) : nullptr;
}

const HostedVSwitch* SimulatedSwitch::find_vswitch(EndpointId id) const {
  return node_ != nullptr ? node_->find_vswitch(id) : nullptr;
}

const Replica* SimulatedSwitch::find_replica(EndpointId id) const {
  const HostedVSwitch* vswitch = find_vswitch(id);
  return vswitch != nullptr ? vswitch->get_replica() : nullptr;
}

void SimulatedSwitch::handle_start() {
  NodeOptions options{.address = get_address(),
                      .datagram_size = environment_.profile.datagram_size,
                      .max_copied_bytes_per_s = environment_.profile.max_copied_bytes_per_s};
  incarnation_ = environment_.random.draw_bytes(options.incarnation.size());
  std::ranges::copy(incarnation_, options.incarnation.begin());
  node_ = std::make_unique<Node>(options, static_cast<Host&>(*this), cluster_.allocator);
  for (size_t controller_index = 0; controller_index < kControllerCount; ++controller_index) {
    start_timer(environment_.random.draw_duration(2ms),
                [this, controller_index] { open_connection(controller_index); });
  }
  start_timer(environment_.random.draw_duration(kLoadReportInterval),
              [this] { send_load_report(); });
}

void SimulatedSwitch::handle_crash(bool is_silent) {
  cluster_.notify_observers(&Observer::handle_crash, *this);
  node_.reset();
  for (size_t controller_index = 0; controller_index < kControllerCount; ++controller_index) {
    const ConnectionId connection = std::exchange(connections_[controller_index], 0);
    if (!is_silent) {
      send_reset(controller_index, connection);
    }
  }
}

Time SimulatedSwitch::poll_core() {
  const Time deadline = node_->poll(read_clock());
  cluster_.notify_observers(&Observer::handle_poll, *this);
  return deadline;
}

void SimulatedSwitch::send_datagrams(Address destination, Bytes datagrams, size_t datagram_size) {
  SimulatedSwitch& receiver = *cluster_.switches.at(destination.get_port() - 1);
  for (size_t offset = 0; offset < datagrams.size(); offset += datagram_size) {
    const Bytes datagram =
        datagrams.subspan(offset, std::min(datagram_size, datagrams.size() - offset));
    environment_.add_to_digest(datagram);
    for (int count = cluster_.network.draw_copy_count(*this, receiver); count > 0; --count) {
      environment_.schedule_action(
          cluster_.network.draw_datagram_delay(*this, receiver),
          [&receiver, copy = ByteVector(datagram.begin(), datagram.end())]() mutable {
            receiver.receive_datagram(std::move(copy));
          });
    }
  }
}

void SimulatedSwitch::receive_datagram(ByteVector datagram) {
  if (get_queue_length() < kMaxQueuedDatagrams) {
    post_action([this, datagram = std::move(datagram)]() mutable {
      node_->handle_datagram(datagram, read_clock());
    });
  }
}

absl::Status SimulatedSwitch::open_attachment(EndpointId id, const proto::AttachmentSpec&) {
  open_attachments_.insert(id);
  return absl::OkStatus();
}

void SimulatedSwitch::send_ingress(EndpointId id, Bytes records) {
  post_action([this, id, records = ByteVector(records.begin(), records.end())] {
    node_->handle_ingress(id, records, read_clock());
  });
}

EgressResult SimulatedSwitch::write_egress(EndpointId id, Bytes records) {
  if (egress_block_count_ > 0) {
    return EgressResult::kBlocked;
  }
  for (ByteReader reader(records); !reader.is_empty();) {
    const Bytes frame = reader.read_bytes(__builtin_bswap32(reader.read_object<uint32_t>()));
    cluster_.notify_observers(&Observer::handle_egress, id, frame);
  }
  return EgressResult::kWritten;
}

void SimulatedSwitch::unblock_egress() {
  if (--egress_block_count_ == 0) {
    post_action([this] {
      for (const EndpointId id : open_attachments_) {
        node_->resume_egress(id);
      }
    });
  }
}

void SimulatedSwitch::send_report(proto::SwitchMessage message) {
  if (environment_.is_tracing() && !message.has_load()) {
    environment_.write_trace("{} reports {}", name, message.ShortDebugString());
  }
  cluster_.notify_observers(&Observer::handle_report, *this, message);
  const auto shared = std::make_shared<const proto::SwitchMessage>(std::move(message));
  for (size_t controller_index = 0; controller_index < kControllerCount; ++controller_index) {
    send_message(controller_index, shared);
  }
}

void SimulatedSwitch::report_false_suspicion(const SimulatedSwitch& suspect) {
  post_action([this, address = suspect.get_address()] {
    const auto build_suspicions = [this] {
      proto::SwitchMessage message;
      *message.mutable_suspicions() = node_->build_full_report().suspicions();
      return message;
    };
    proto::SwitchMessage message = build_suspicions();
    message.mutable_suspicions()->add_addresses(address.value);
    send_report(std::move(message));
    start_timer(kFalseSuspicionDuration,
                [this, build_suspicions] { send_report(build_suspicions()); });
  });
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
  connections_[controller_index] = controller.accept_connection(*this);
  auto message = std::make_shared<proto::SwitchMessage>(node_->build_full_report());
  proto::Hello& hello = *message->mutable_hello();
  hello.set_protocol_version(kControlProtocolVersion);
  hello.set_name(name);
  hello.set_site(fmt::format("site{}", site));
  hello.set_machine(fmt::format("machine{}", machine));
  hello.set_incarnation(incarnation_);
  hello.set_address(get_address().value);
  hello.set_gateway(index < kGatewayCount);
  send_message(controller_index, std::move(message));
}

void SimulatedSwitch::handle_control_message(size_t controller_index, ConnectionId connection,
                                             const proto::ControllerMessage& message) {
  if (connection != connections_[controller_index]) {
    send_reset(controller_index, connection);
  } else if (!message.refusal().empty()) {
    environment_.write_trace("{} is refused: {}", name, message.refusal());
    handle_connection_reset(controller_index, connection);
  } else if (message.has_probe_time_ns()) {
    auto answer = std::make_shared<proto::SwitchMessage>();
    answer->set_probe_time_ns(message.probe_time_ns());
    send_message(controller_index, std::move(answer));
  } else {
    cluster_.notify_observers(&Observer::handle_update, *this, message);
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
