#include "node/test_fabric.h"

#include <google/protobuf/text_format.h>

#include <algorithm>

#include "base/check.h"
#include "function/router/router_settings.h"
#include "node/hosted_vswitch.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

using proto::Placement;
using proto::ReplicaStatus;

constexpr SliceId kSliceId = 9;
constexpr EndpointId kVSwitchId = 10;
constexpr size_t kSourceAddressOffset = 26;

struct ProcessExit : std::exception {};

template <typename Message>
Message parse_text(const std::string& text) {
  Message message;
  if (!google::protobuf::TextFormat::ParseFromString(text, &message)) {
    std::abort();
  }
  return message;
}

proto::ForwardingEntry create_entry(EndpointId id, Epoch epoch, Address address) {
  proto::ForwardingEntry entry;
  entry.set_slice_id(kSliceId);
  entry.set_endpoint_id(id);
  entry.set_epoch(epoch);
  entry.set_generation(1);
  entry.set_address(address.value);
  return entry;
}

proto::AttachmentUpdate create_attachment(EndpointId id, Epoch epoch,
                                          const proto::Member& gateway) {
  auto update = parse_text<proto::AttachmentUpdate>("version: 1 generation: 1");
  update.set_epoch(epoch);
  update.set_slice_id(kSliceId);
  update.set_attachment_id(id);
  update.set_incarnation(gateway.incarnation());
  update.mutable_port()->set_link_id(id + 10);
  update.mutable_port()->set_peer_id(kVSwitchId);
  *update.mutable_keys() = TestFabric::create_keys();
  return update;
}

size_t get_node(const proto::Member& member) { return Address{member.address()}.get_port() - 1; }

}  // namespace

proto::SliceKeys TestFabric::create_keys() {
  return parse_text<proto::SliceKeys>(
      R"(version: 1 send_key_id: 1 keys { id: 1 secret: "0123456789abcdef0123456789abcdef" })");
}

class TestFabric::Machine : public Host {
 public:
  // The fuzz targets derive the sessions from the default `session_secret`.
  Machine(TestFabric& fabric, size_t index, const Secret& session_secret = {})
      : node({.address = get_address(index),
              .incarnation = {static_cast<uint8_t>(index + 1)},
              .session_secret = session_secret,
              .machine = std::to_string(index),
              .feature_level = fabric.initial_feature_level_},
             *this, fabric.allocators[index]),
        fabric_(fabric),
        index_(index) {}

  void send_datagrams(Address destination, Bytes datagrams, size_t datagram_size) override {
    const size_t to = destination.get_port() - 1;
    for (size_t offset = 0; offset < datagrams.size(); offset += datagram_size) {
      const Bytes datagram =
          datagrams.subspan(offset, std::min(datagram_size, datagrams.size() - offset));
      if (to < kNodeCount && destination == get_address(to) &&
          (!fabric_.filter || fabric_.filter(index_, to, datagram)) &&
          !std::bernoulli_distribution(fabric_.loss_probability)(fabric_.random_) &&
          enter_bottleneck(datagram.size())) {
        const Duration jitter(fabric_.random_() % (fabric_.jitter.count() + 1));
        fabric_.machines_[to]->inbox.emplace(idle_time_ + poll_duration_ + fabric_.latency +
                                                 fabric_.extra_latencies[index_] + jitter,
                                             ByteVector(datagram.begin(), datagram.end()));
      }
    }
  }

  absl::Status open_attachment(EndpointId, const proto::AttachmentSpec&) override {
    ++fabric_.port_open_count;
    return {};
  }
  void close_attachment(EndpointId) override {}
  PortState get_port_state(EndpointId id) const override {
    PortState state{id == kEgressId ? 1U : 0U};
    fabric_.edit_port_state(
        index_, id, port_modes_.contains(id) ? port_modes_.at(id) : PortMode::kStandby, state);
    return state;
  }

  EchoState ping_remote(EndpointId, EchoSender) override { return fabric_.get_echo_state(index_); }

  uint32_t get_min_path_mtu(EndpointId id) const override {
    return id == kIngressId ? fabric_.min_path_mtus[index_] : 0;
  }
  uint32_t get_learned_state_version(EndpointId id) const override {
    return id == kIngressId ? fabric_.path_mtus[index_].size() : 0;
  }
  void save_learned_state(EndpointId id, proto::SavedAttachment& saved) const override {
    if (id == kIngressId) {
      const auto& path_mtus = fabric_.path_mtus[index_];
      saved.mutable_path_mtus()->insert(path_mtus.begin(), path_mtus.end());
    }
  }
  void restore_learned_state(EndpointId id, const proto::SavedAttachment& saved) override {
    if (id == kIngressId) {
      fabric_.min_path_mtus[index_] = saved.min_path_mtu();
      fabric_.path_mtus[index_].insert(saved.path_mtus().begin(), saved.path_mtus().end());
    }
  }

  void set_port_mode(EndpointId id, PortMode mode, const View&) override {
    port_modes_[id] = mode;
    fabric_.port_mode_observer(index_, id, mode);
    if ((mode == PortMode::kAnnouncing && fabric_.follows_announcement) ||
        mode == PortMode::kActive) {
      fabric_.gateway_nodes_[id] = index_;
    }
  }

  EgressResult write_egress(EndpointId id, Bytes records) override {
    if (fabric_.blocked_attachments.contains(id)) {
      return EgressResult::kBlocked;
    }
    for (ByteReader reader(records); !reader.is_empty();) {
      const Bytes frame = reader.read_bytes(load_be32(reader.read_bytes(4).data()));
      if (fabric_.egress_observer) {
        fabric_.egress_observer(id, frame);
      }
      fabric_.delivered.push_back(frame.size() < kSourceAddressOffset + 4
                                      ? 0
                                      : load_be32(&frame[kSourceAddressOffset]) & 0xffffff);
    }
    return EgressResult::kWritten;
  }

  void send_report(proto::SwitchMessage message) override {
    for (const proto::VSwitchStatus& reported : message.vswitches()) {
      status = reported.replicas().empty() ? ReplicaStatus() : *reported.replicas().rbegin();
    }
    for (const proto::AttachmentStatus& reported : message.attachments()) {
      fabric_.attachment_statuses[index_][reported.attachment_id()] = reported;
    }
    if (message.has_suspicions()) {
      suspicions = message.suspicions();
    }
  }

  Outcome run_guarded(EndpointId, absl::FunctionRef<void()> call) override {
    call();
    if (fabric_.measure_call) {
      const Duration duration = fabric_.measure_call(index_);
      fabric_.guarded_time += duration;
      poll_duration_ += duration;
    }
    return fabric_.select_outcome();
  }

  Duration get_guarded_time() const override { return fabric_.guarded_time; }

  void stop_process(absl::FunctionRef<void()> send_notice) override {
    send_notice();
    throw ProcessExit();
  }

  Time poll_node(Time now) {
    try {
      const Time next_poll_time = node.poll(now);
      if (const absl::Status status = node.check_work(now); !status.ok()) {
        throw std::logic_error(status.ToString());
      }
      busy_until = fabric_.now_ + std::exchange(poll_duration_, {});
      return next_poll_time;
    } catch (const ProcessExit&) {
      fabric_.is_paused[index_] = true;
      return kNever;
    }
  }

  Node node;
  std::multimap<Time, ByteVector> inbox;
  Time deadline{};
  Time busy_until{};
  ReplicaStatus status;
  proto::Suspicions suspicions;

 private:
  // Returns false if the datagram is dropped.
  bool enter_bottleneck(size_t byte_count) {
    const Duration delay = std::max(idle_time_ - fabric_.now_, Duration{});
    if (delay > fabric_.queue_limit) {
      ++fabric_.overflow_count;
      return false;
    }
    idle_time_ = fabric_.now_ + delay;
    if (fabric_.bottleneck_bytes_per_s > 0) {
      fabric_.max_queueing_delay = std::max(fabric_.max_queueing_delay, delay);
      idle_time_ +=
          std::chrono::duration_cast<Duration>(byte_count * 1.0s / fabric_.bottleneck_bytes_per_s);
    }
    return true;
  }

  TestFabric& fabric_;
  size_t index_;
  // The CPU time of the running poll so far.
  Duration poll_duration_{};
  std::map<EndpointId, PortMode> port_modes_;
  // When the bottleneck will have sent all that it has accepted.
  Time idle_time_{};
};

TestFabric::TestFabric(uint64_t seed, Duration clock_offset, FeatureLevel initial_feature_level)
    : random_(seed), clock_offset_(clock_offset), initial_feature_level_(initial_feature_level) {
  for (size_t index = 0; index < kNodeCount; ++index) {
    machines_.push_back(std::make_unique<Machine>(*this, index));
  }
  placement.set_slice_id(kSliceId);
  placement.set_vswitch_id(kVSwitchId);
  placement.set_generation(1);
  placement.mutable_current()->set_epoch(next_id_++);
  for (const size_t node : {1, 2, 3}) {
    *placement.mutable_current()->add_members() = create_member(node);
  }
  placement.mutable_current()->set_term(1);
  placement.mutable_current()->set_planned_primary_id(placement.current().members(0).replica_id());
  set_config(R"(functions { id: 1 name: "meter" meter {} })");
  publish_placement();
}

void TestFabric::set_config(const std::string& text) {
  const uint64_t version = config_.version() + 1;
  config_ = parse_text<proto::VSwitchConfig>(R"(
      limits { flows: 1000000 }
      ports { name: "inside" link_id: 21 peer_id: 11 }
      ports { name: "outside" link_id: 22 peer_id: 12 })" +
                                             text);
  config_.set_version(version);
  compile_routes(config_);
  publish_attachments();
}

void TestFabric::set_contracted_rate(uint64_t bits_per_s) {
  config_.set_version(config_.version() + 1);
  config_.mutable_limits()->set_bits_per_s(bits_per_s);
  publish_attachments();
  publish_placement();
}

void TestFabric::set_commitment(const proto::Commitment& commitment) {
  config_.set_version(config_.version() + 1);
  for (proto::Port& port : *config_.mutable_ports()) {
    *port.mutable_commitment() = commitment;
  }
  publish_attachments();
  publish_placement();
}

void TestFabric::set_fragment_limit(uint64_t fragment_bytes) {
  config_.set_version(config_.version() + 1);
  config_.mutable_limits()->set_fragment_bytes(fragment_bytes);
  publish_placement();
}

void TestFabric::set_flow_limit(uint64_t flow_limit) {
  config_.set_version(config_.version() + 1);
  config_.mutable_limits()->set_flows(flow_limit);
  publish_placement();
}

void TestFabric::set_new_flow_limit(uint64_t new_flows_per_s) {
  config_.set_version(config_.version() + 1);
  config_.mutable_limits()->set_new_flows_per_s(new_flows_per_s);
  publish_placement();
}

void TestFabric::publish_attachments() {
  proto::ControllerMessage message;
  for (const proto::Port& port : config_.ports()) {
    proto::AttachmentUpdate& update = *message.add_attachments();
    update = create_attachment(port.peer_id(), 1, create_member(0));
    *update.mutable_limits() = config_.limits();
    *update.mutable_port()->mutable_commitment() = port.commitment();
  }
  machines_[0]->node.handle_control(message, now_);
}

void TestFabric::publish_movable_attachments(std::optional<size_t> target, uint32_t source_term) {
  proto::ControllerMessage message;
  const uint64_t version = next_id_++;
  for (const EndpointId id : {kIngressId, kEgressId}) {
    proto::ForwardingEntry& entry = *message.add_forwarding() = create_entry(id, 1, get_address(0));
    entry.set_version(version);
    entry.set_is_movable_attachment(true);
    entry.add_member_addresses(get_address(0).value);
    for (const size_t node : standby_nodes) {
      entry.add_member_addresses(get_address(node).value);
    }
  }
  for (size_t node = 1; node < kNodeCount - 1; ++node) {
    machines_[node]->node.handle_control(message, get_clock(node));
  }
  for (const EndpointId id : {kIngressId, kEgressId}) {
    proto::AttachmentUpdate& update = *message.add_attachments();
    update = create_attachment(id, 1, create_member(0));
    update.set_version(version);
    for (const size_t node : standby_nodes) {
      *update.add_members() = create_member(node);
    }
    *update.mutable_spec() = parse_text<proto::AttachmentSpec>(
        id == kIngressId ? "site: 'core' vxlan {}"
                         : "site: 'core' stream {} addresses: '192.0.2.254/24'");
    if (target.has_value()) {
      proto::AttachmentMove& move = *update.mutable_move();
      move.set_id(version);
      *move.mutable_target() = create_member(*target);
      move.set_source_epoch(1);
      move.set_source_term(source_term);
    }
    edit_attachment(update);
  }
  machines_[0]->node.handle_control(message, get_clock(0));
  for (const size_t node : standby_nodes) {
    machines_[node]->node.handle_control(message, get_clock(node));
  }
  publish_placement();
}

TestFabric::~TestFabric() = default;

proto::Member TestFabric::create_member(size_t node) {
  proto::Member member;
  member.set_replica_id(next_id_++);
  member.set_incarnation(static_cast<char>(node + 1) + std::string(15, '\0'));
  member.set_address(get_address(node).value);
  return member;
}

void TestFabric::publish_placement() {
  placement.set_version(placement.version() + 1);
  proto::ControllerMessage message;
  proto::VSwitchUpdate& update = *message.add_vswitches();
  *update.mutable_placement() = placement;
  *update.mutable_keys() = create_keys();
  if (published_config == nullptr || published_config->spec.version() != config_.version()) {
    published_config = *compile_config(config_);
  }
  for (const proto::Port& port : config_.ports()) {
    *update.add_neighbors() = create_entry(port.peer_id(), 1, get_address(0));
  }
  proto::ForwardingEntry& entry = *message.add_forwarding();
  entry = create_entry(kVSwitchId, placement.current().epoch(),
                       Address{placement.current().members(0).address()});
  entry.set_term(placement.current().term());
  entry.set_version(placement.version());
  entry.set_fence_epoch(placement.fence_epoch());
  for (const proto::ReplicaSet* replica_set : {&placement.current(), &placement.pending()}) {
    for (const proto::Member& member : replica_set->members()) {
      entry.add_member_addresses(member.address());
    }
  }
  for (size_t node = 0; node < kNodeCount; ++node) {
    if (!is_paused[node] && !lacks_controller[node]) {
      machines_[node]->node.handle_control(message, get_clock(node), {&published_config, 1});
      machines_[node]->deadline = now_;
    }
  }
}

void TestFabric::send_packet() {
  ByteVector record(kRecordHeaderSize + packet_size);
  store_be32(record.data(), packet_size);
  uint8_t* frame = record.data() + kRecordHeaderSize;
  store_be16(frame + 12, 0x0800);
  frame[14] = 0x45;
  store_be16(frame + 16, packet_size - 14);
  frame[22] = 64;
  frame[23] = 17;
  store_be32(frame + kSourceAddressOffset, 0x0a000000 + sent_count++ % flow_count);
  store_be32(frame + 30, 0xc0000201);
  store_be32(frame + 34, 0x10000035);
  store_be16(frame + 38, packet_size - 34);
  uint32_t sum = 0;
  for (size_t offset = 14; offset < 34; offset += 2) {
    sum += load_be16(frame + offset);
  }
  store_be16(frame + 24, 0xffff - sum % 0xffff);
  inject_records(record);
}

void TestFabric::inject_records(Bytes records, EndpointId id) {
  Machine& gateway = *machines_[gateway_nodes_[id]];
  gateway.node.handle_ingress(id, records, now_);
  gateway.deadline = now_;
}

void TestFabric::report_unread_ingress() {
  machines_[gateway_nodes_[kIngressId]]->node.report_unread_ingress(kIngressId);
}

void TestFabric::inject_frame(Bytes frame, EndpointId id) {
  ByteVector record(kRecordHeaderSize);
  store_be32(record.data(), frame.size());
  append_bytes(record, frame);
  inject_records(record, id);
}

void TestFabric::run_step(Time limit) {
  if (packet_interval != kNever && next_packet_time_ <= now_) {
    for (size_t index = 0; index < packets_per_interval; ++index) {
      send_packet();
    }
    next_packet_time_ = now_ + packet_interval;
  }
  Time next = packet_interval != kNever ? std::min(limit, next_packet_time_) : limit;
  for (size_t node = 0; node < kNodeCount; ++node) {
    Machine& machine = *machines_[node];
    if (machine.busy_until > now_) {
      continue;
    }
    while (!is_paused[node] && !machine.inbox.empty() && machine.inbox.begin()->first <= now_) {
      machine.node.handle_datagram(machine.inbox.extract(machine.inbox.begin()).mapped(),
                                   get_clock(node));
      machine.deadline = now_;
    }
    if (!is_paused[node] && machine.deadline <= now_) {
      const Time deadline = machine.poll_node(get_clock(node));
      machine.deadline = deadline == kNever ? kNever : now_ + (deadline - get_clock(node));
    }
  }
  for (size_t node = 0; node < kNodeCount; ++node) {
    const Machine& machine = *machines_[node];
    if (!is_paused[node]) {
      const Time arrival = machine.inbox.empty() ? kNever : machine.inbox.begin()->first;
      next = std::min(next, std::max(machine.busy_until, std::min(machine.deadline, arrival)));
    }
  }
  now_ = std::max(next, now_ + 2us);
}

void TestFabric::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool TestFabric::run_until(const std::function<bool()>& condition, Duration timeout) {
  for (const Time limit = now_ + timeout; now_ < limit && !condition();) {
    run_step(limit);
  }
  return condition();
}

bool TestFabric::copy_state(const std::vector<size_t>& nodes) {
  const auto& current = placement.current().members();
  const auto source =
      std::find_if(current.rbegin(), current.rend(),
                   [&](const proto::Member& member) { return !is_paused[get_node(member)]; });
  placement.set_phase(Placement::PHASE_COPYING);
  placement.mutable_pending()->set_epoch(next_id_++);
  for (const size_t node : nodes) {
    const auto existing = std::ranges::find(current, node, get_node);
    proto::Member& member = *placement.mutable_pending()->add_members();
    member = existing == current.end() ? create_member(node) : *existing;
    if (existing == current.end()) {
      proto::Learner& learner = *placement.add_learners();
      *learner.mutable_member() = member;
      *learner.mutable_snapshot_source() =
          placement.learners().size() == 1 ? *source : placement.learners(0).member();
    }
  }
  placement.mutable_pending()->set_term(1);
  placement.mutable_pending()->set_planned_primary_id(placement.pending().members(0).replica_id());
  publish_placement();
  return run_until([&] {
    return std::ranges::all_of(placement.learners(), [&](const proto::Learner& learner) {
      const ReplicaStatus& status = get_status(get_node(learner.member()));
      return status.replica_id() == learner.member().replica_id() &&
             status.role() == ReplicaStatus::ROLE_FOLLOWER;
    });
  });
}

void TestFabric::arm_move() {
  placement.set_phase(Placement::PHASE_ARMED);
  publish_placement();
}

bool TestFabric::commit_move() {
  const proto::ReplicaSet pending = placement.pending();
  if (!run_until([&] {
        return std::ranges::all_of(pending.members(), [&](const proto::Member& member) {
          return get_status(get_node(member)).log_epoch() == pending.epoch();
        });
      })) {
    return false;
  }
  for (const proto::Member& member : placement.current().members()) {
    if (find_member(pending.members(), member.replica_id()) == nullptr) {
      *placement.add_retiring() = member;
    }
  }
  *placement.mutable_current() = pending;
  placement.set_origin(Placement::ORIGIN_HANDOFF);
  placement.set_phase(Placement::PHASE_STABLE);
  placement.clear_pending();
  placement.clear_learners();
  publish_placement();
  return true;
}

bool TestFabric::clean_up() {
  const bool is_settled = run_until([&] {
    return std::ranges::any_of(placement.current().members(), [&](const proto::Member& member) {
      const ReplicaStatus& status = get_status(get_node(member));
      return status.committed() && status.is_settled();
    });
  });
  placement.clear_retiring();
  publish_placement();
  return is_settled;
}

bool TestFabric::move_vswitch(const std::vector<size_t>& nodes) {
  if (!copy_state(nodes)) {
    return false;
  }
  arm_move();
  return commit_move() && clean_up();
}

bool TestFabric::wait_for_primary(const std::vector<size_t>& nodes) {
  return run_until([&] {
    return std::ranges::any_of(nodes, [&](size_t node) { return get_status(node).committed(); });
  });
}

bool TestFabric::name_survivor(size_t node) {
  placement.set_fence_epoch(next_id_++);
  publish_placement();
  if (!run_until([&] { return get_status(node).role() == ReplicaStatus::ROLE_FENCED; })) {
    return false;
  }
  placement.set_survivor_id(get_status(node).replica_id());
  publish_placement();
  return run_until([&] { return get_status(node).role() == ReplicaStatus::ROLE_PRIMARY; });
}

const Replica& TestFabric::get_replica(size_t node) const {
  return *machines_[node]->node.find_vswitch(kVSwitchId)->get_replica();
}

ConfigPointer TestFabric::get_config(size_t node) const {
  return get_replica(node).get_log().get_state().get_metadata().config;
}

uint64_t TestFabric::compute_digest(size_t node) const {
  return get_replica(node).get_log().get_state().get_store().compute_digest();
}

const ReplicaStatus& TestFabric::get_status(size_t node) const { return machines_[node]->status; }

ReplicaStatus TestFabric::build_current_status(size_t node) const {
  return get_replica(node).build_status();
}

const proto::Suspicions& TestFabric::get_suspicions(size_t node) const {
  return machines_[node]->suspicions;
}

proto::LoadReport TestFabric::get_load_report(size_t node, SliceId slice_id) const {
  return machines_[node]->node.build_load_report(slice_id);
}

void TestFabric::set_cpu_contended(size_t node, bool is_contended) {
  machines_[node]->node.set_cpu_contended(is_contended);
}

const ActivityMeter& TestFabric::get_activity(size_t node) const {
  return machines_[node]->node.get_activity();
}

proto::Commitment TestFabric::get_commitment(size_t node, EndpointId id) const {
  return machines_[node]->node.get_commitment(id);
}

proto::EndpointStatistics TestFabric::get_statistics(size_t node) const {
  return get_load_report(node).endpoints(0);
}

void TestFabric::resume_egress(EndpointId id) {
  blocked_attachments.erase(id);
  machines_[0]->node.resume_egress(id);
  machines_[0]->deadline = now_;
}

void TestFabric::relocate_attachment(EndpointId id, size_t node, uint32_t generation) {
  proto::ControllerMessage message;
  *message.add_forwarding() = create_entry(id, 2, get_address(node));
  message.mutable_forwarding(0)->set_generation(generation);
  proto::AttachmentUpdate& update = *message.add_attachments();
  update = create_attachment(id, 2, create_member(node));
  update.set_version(2);
  update.set_generation(generation);
  for (size_t index = 0; index < kNodeCount; ++index) {
    if (!is_paused[index]) {
      machines_[index]->node.handle_control(message, get_clock(index));
    }
  }
  gateway_nodes_[id] = node;
  publish_placement();
}

bool TestFabric::announce_restart() {
  machines_[0]->deadline = now_;
  return machines_[0]->node.announce_restart(now_);
}

void TestFabric::restart_gateway() {
  machines_[0]->node.poll(now_);
  proto::SavedGateway saved;
  ZINNIA_CHECK(machines_[0]->node.save_state(saved).ok());
  for (proto::SavedAttachment& attachment : *saved.mutable_attachments()) {
    attachment.mutable_port();
  }
  auto successor = std::make_unique<Machine>(*this, 0, derive_secret(Secret{}, view_object(now_)));
  successor->node.restore_state(saved, now_);
  successor->inbox = std::move(machines_[0]->inbox);
  successor->deadline = now_;
  machines_[0] = std::move(successor);
}

void TestFabric::inject_control_message(size_t node, const proto::ControllerMessage& message) {
  machines_[node]->node.handle_control(message, get_clock(node));
  machines_[node]->deadline = now_;
}

void TestFabric::raise_feature_level(const std::vector<size_t>& nodes) {
  proto::ControllerMessage message;
  message.set_feature_level(kMaxFeatureLevel);
  for (const size_t node : nodes) {
    inject_control_message(node, message);
  }
  publish_placement();
}

FeatureLevel TestFabric::get_feature_level(size_t node) const {
  return machines_[node]->node.get_feature_level();
}

void TestFabric::inject_datagram(size_t node, ByteVector datagram) {
  machines_[node]->inbox.emplace(now_, std::move(datagram));
}

}  // namespace zinnia
