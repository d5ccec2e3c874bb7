#include "simulation/lane_client.h"

#include "function/common/mix_hash.h"
#include "gateway/protocol/records.h"

namespace zinnia::simulation {
namespace {

using Type = LaneRecord::Type;

constexpr Duration kReconnectInterval = 20ms;
constexpr Duration kKeepaliveInterval = 1s;

}  // namespace

LaneClient::LaneClient(Cluster& cluster, EndpointId attachment_id, Duration max_delay,
                       FrameHandler handle_sent_frame, FrameHandler handle_received_frame)
    : cluster_(cluster),
      environment_(cluster.environment),
      attachment_id_(attachment_id),
      max_delay_(max_delay),
      handle_sent_frame_(std::move(handle_sent_frame)),
      handle_received_frame_(std::move(handle_received_frame)),
      connections_(environment_.profile.gateway_count) {
  for (size_t index = 0; index < connections_.size(); ++index) {
    open_connection(index);
  }
}

void LaneClient::transmit_action(Connection& connection, bool is_towards_client, Action action) {
  const Time now = environment_.get_time();
  Time& arrival_time = connection.arrival_times[is_towards_client ? 1 : 0];
  arrival_time =
      std::max(arrival_time, now + environment_.random.draw_duration(connection.max_delay));
  if (is_towards_client) {
    environment_.schedule_action(arrival_time - now, std::move(action));
  } else {
    cluster_.switches[connection.gateway_index]->start_timer(arrival_time - now, std::move(action));
  }
}

void LaneClient::open_connection(size_t gateway_index) {
  SimulatedSwitch& gateway = *cluster_.switches[gateway_index];
  if (!gateway.is_alive()) {
    environment_.schedule_action(kReconnectInterval, [=, this] { open_connection(gateway_index); });
    return;
  }
  const ConnectionPointer connection = connections_[gateway_index] = std::make_shared<Connection>(
      Connection{gateway_index, cluster_.allocate_id(), gateway.get_start_count(),
                 environment_.random.draw_scaled_duration(10us, max_delay_)});
  const auto receive_records = [=, this](Bytes records) {
    transmit_action(*connection, true,
                    [=, this, copy = ByteVector(records.begin(), records.end())] {
                      read_records(connection, copy);
                    });
  };
  transmit_action(*connection, false, [=, this, &gateway] {
    gateway.accept_lane_client(attachment_id_, connection->serial, receive_records);
  });
  write_records(connection, encode_lane_record({Type::kOpen, 0, kLaneProtocolVersion}));
  for (const LaneRecord& loss : unanswered_losses_) {
    write_records(connection, encode_lane_record(loss));
  }
  check_keepalive(connection);
}

// A machine that has restarted resets the connection.
void LaneClient::check_keepalive(const ConnectionPointer& connection) {
  environment_.schedule_action(kKeepaliveInterval, [=, this] {
    if (cluster_.switches[connection->gateway_index]->get_start_count() !=
        connection->gateway_start_count) {
      read_records(connection, {});
    } else if (is_open(connection)) {
      check_keepalive(connection);
    }
  });
}

void LaneClient::close_connection(size_t gateway_index, bool is_signaled) {
  const ConnectionPointer connection = std::exchange(connections_[gateway_index], nullptr);
  if (connection == nullptr) {
    return;
  }
  if (is_signaled) {
    write_records(connection, {});
  }
  environment_.schedule_action(kReconnectInterval, [=, this] { open_connection(gateway_index); });
  if (connection->session == 0) {
    return;
  }
  environment_.write_trace("the client of {} has lost session {} of lane {}", attachment_id_,
                           connection->session, connection->lane_id);
  const LaneRecord loss{Type::kLost, connection->lane_id, connection->session};
  report_loss(loss);
  for (auto& [index, flow] : flows_) {
    if (flow.connection == connection) {
      flow.request = loss;
    }
  }
}

void LaneClient::report_loss(const LaneRecord& record) {
  unanswered_losses_.push_back(record);
  for (const ConnectionPointer& connection : connections_) {
    if (connection != nullptr) {
      write_records(connection, encode_lane_record(record));
    }
  }
}

void LaneClient::release_flows(const LaneRecord& request) {
  for (auto& [index, flow] : flows_) {
    if (flow.request == request) {
      flow = {.queued_records = std::move(flow.queued_records)};
    }
  }
}

void LaneClient::write_records(const ConnectionPointer& connection, Bytes records) {
  transmit_action(*connection, false, [=, this, copy = ByteVector(records.begin(), records.end())] {
    cluster_.switches[connection->gateway_index]->read_lane_client(attachment_id_,
                                                                   connection->serial, copy);
  });
}

void LaneClient::read_records(const ConnectionPointer& connection, Bytes records) {
  if (records.empty() && is_open(connection)) {
    close_connection(connection->gateway_index);
  }
  while (!records.empty() && is_open(connection)) {
    const Bytes body = take_record(records);
    if (const std::optional<LaneRecord> record = parse_lane_record(body)) {
      handle_record(connection, *record);
      advance_flows();
      record_observer(*record);
    } else {
      handle_received_frame_(body, connection->gateway_index);
    }
  }
}

void LaneClient::handle_record(const ConnectionPointer& connection, const LaneRecord& record) {
  environment_.write_trace("the client of {} reads lane record ({}, {}, {}) from gateway {}",
                           attachment_id_, static_cast<int>(record.type), record.lane_id,
                           record.number, connection->gateway_index);
  switch (record.type) {
    case Type::kOpen:
      connection->lane_id = record.lane_id;
      connection->session = record.number;
      ++environment_.counters["lane_sessions"];
      break;
    case Type::kStart:
    case Type::kStop:
      connection->is_started = record.type == Type::kStart;
      break;
    case Type::kBarrier:
      write_records(connection, encode_lane_record(record));
      break;
    case Type::kClose:
      closed_sessions_[record.lane_id] = std::max(closed_sessions_[record.lane_id], record.number);
      break;
    case Type::kFence:
      if (const LaneRecord loss{Type::kLost, record.lane_id, record.number};
          std::erase(unanswered_losses_, loss) != 0) {
        report_loss(record);
        release_flows(loss);
      }
      break;
    case Type::kLost:
      std::erase(unanswered_losses_, record);
      std::erase(unanswered_losses_, LaneRecord{Type::kFence, record.lane_id, record.number});
      [[fallthrough]];
    case Type::kFlush:
      release_flows(record);
  }
  for (const ConnectionPointer& other : connections_) {
    if (other != nullptr && other->session != 0 &&
        other->session <= closed_sessions_[other->lane_id]) {
      close_connection(other->gateway_index);
    }
  }
}

std::vector<size_t> LaneClient::list_started_lanes() const {
  std::vector<size_t> indexes;
  for (const ConnectionPointer& connection : connections_) {
    if (connection != nullptr && connection->is_started) {
      indexes.push_back(connection->gateway_index);
    }
  }
  return indexes;
}

LaneClient::ConnectionPointer LaneClient::select_connection(uint32_t flow_index) const {
  const std::vector<size_t> indexes = list_started_lanes();
  return indexes.empty() ? nullptr : connections_[std::ranges::max(indexes, {}, [&](size_t index) {
    return mix_hash(connections_[index]->lane_id, flow_index);
  })];
}

void LaneClient::advance_flow(uint32_t flow_index) {
  Flow& flow = flows_[flow_index];
  const ConnectionPointer selected = select_connection(flow_index);
  if (flow.request.has_value() || selected == nullptr) {
    return;
  }
  if (flow.connection != nullptr && flow.connection != selected) {
    flow.request = {Type::kFlush, flow.connection->lane_id, ++flow.connection->flush_count};
    write_records(flow.connection, encode_lane_record(*flow.request));
    return;
  }
  for (const ByteVector& record : std::exchange(flow.queued_records, {})) {
    flow.connection = selected;
    handle_sent_frame_(Bytes(record).subspan(kRecordHeaderSize), selected->gateway_index);
    write_records(selected, record);
  }
}

void LaneClient::advance_flows() {
  for (const auto& [index, flow] : flows_) {
    advance_flow(index);
  }
}

void LaneClient::send_frame(uint32_t flow_index, ByteVector record) {
  flows_[flow_index].queued_records.push_back(std::move(record));
  advance_flow(flow_index);
}

}  // namespace zinnia::simulation
