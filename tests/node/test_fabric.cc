#include "node/test_fabric.h"

#include <google/protobuf/text_format.h>

#include <algorithm>

namespace zinnia {
namespace {

using proto::Placement;
using proto::VSwitchStatus;

constexpr SliceId kSliceId = 9;
constexpr EndpointId kVSwitchId = 10;
constexpr EndpointId kIngressId = 11;
constexpr EndpointId kEgressId = 12;
constexpr size_t kSourceAddressOffset = 26;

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
  Machine(TestFabric& fabric, size_t index, uint64_t max_copied_bytes_per_s)
      : node({.address = get_address(index),
              .incarnation = {static_cast<uint8_t>(index + 1)},
              .max_copied_bytes_per_s = max_copied_bytes_per_s},
             *this, fabric.allocator_),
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
        fabric_.machines_[to]->inbox.emplace(idle_time_ + fabric_.latency + jitter,
                                             ByteVector(datagram.begin(), datagram.end()));
      }
    }
  }

  absl::Status open_attachment(EndpointId, const proto::AttachmentSpec&) override { return {}; }
  void close_attachment(EndpointId) override {}

  EgressResult write_egress(EndpointId, Bytes records) override {
    if (fabric_.is_egress_blocked) {
      return EgressResult::kBlocked;
    }
    for (ByteReader reader(records); !reader.is_empty();) {
      const Bytes frame = reader.read_bytes(load_be32(reader.read_bytes(4).data()));
      fabric_.delivered.push_back(frame.size() < kSourceAddressOffset + 4
                                      ? 0
                                      : load_be32(&frame[kSourceAddressOffset]) & 0xffffff);
    }
    return EgressResult::kWritten;
  }

  void send_report(proto::SwitchMessage message) override {
    for (const VSwitchStatus& reported : message.vswitches()) {
      status = reported;
    }
    if (message.has_suspicions()) {
      suspicions = message.suspicions();
    }
  }

  Node node;
  std::multimap<Time, ByteVector> inbox;
  Time deadline{};
  VSwitchStatus status;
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
  // When the bottleneck will have sent all that it has accepted.
  Time idle_time_{};
};

TestFabric::TestFabric(uint64_t seed, Duration clock_offset, uint64_t max_copied_bytes_per_s)
    : random_(seed), clock_offset_(clock_offset) {
  for (size_t index = 0; index < kNodeCount; ++index) {
    machines_.push_back(std::make_unique<Machine>(*this, index, max_copied_bytes_per_s));
  }
  placement.set_slice_id(kSliceId);
  placement.set_vswitch_id(kVSwitchId);
  placement.set_generation(1);
  placement.mutable_current()->set_epoch(next_id_++);
  for (const size_t node : {1, 2, 3}) {
    *placement.mutable_current()->add_members() = create_member(node);
  }
  set_contracted_rate(0);
}

void TestFabric::set_contracted_rate(uint64_t bits_per_s) {
  bits_per_s_ = bits_per_s;
  proto::ControllerMessage message;
  for (const EndpointId id : {kIngressId, kEgressId}) {
    proto::AttachmentUpdate& update = *message.add_attachments();
    update = create_attachment(id, 1, create_member(0));
    update.mutable_limits()->set_bits_per_s(bits_per_s);
  }
  machines_[0]->node.handle_control(message, now_);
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
  *update.mutable_config() = parse_text<proto::VSwitchConfig>(R"(
      limits { flows: 1000000 } functions { id: 1 name: "meter" meter {} }
      ports { name: "inside" link_id: 21 peer_id: 11 }
      ports { name: "outside" link_id: 22 peer_id: 12 })");
  update.mutable_config()->set_version(1 + bits_per_s_);
  update.mutable_config()->mutable_limits()->set_bits_per_s(bits_per_s_);
  *update.add_neighbors() = create_entry(kIngressId, 1, get_address(0));
  *update.add_neighbors() = create_entry(kEgressId, 1, get_address(0));
  *message.add_forwarding() = create_entry(kVSwitchId, placement.current().epoch(),
                                           Address{placement.current().members(0).address()});
  for (size_t node = 0; node < kNodeCount; ++node) {
    if (!is_paused[node]) {
      machines_[node]->node.handle_control(message, get_clock(node));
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

void TestFabric::inject_records(Bytes records) {
  machines_[0]->node.handle_ingress(kIngressId, records, now_);
  machines_[0]->deadline = now_;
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
    while (!is_paused[node] && !machine.inbox.empty() && machine.inbox.begin()->first <= now_) {
      machine.node.handle_datagram(machine.inbox.extract(machine.inbox.begin()).mapped(),
                                   get_clock(node));
      machine.deadline = now_;
    }
    if (!is_paused[node] && machine.deadline <= now_) {
      const Time deadline = machine.node.poll(get_clock(node));
      machine.deadline = deadline == kNever ? kNever : now_ + (deadline - get_clock(node));
    }
  }
  for (size_t node = 0; node < kNodeCount; ++node) {
    const Machine& machine = *machines_[node];
    if (!is_paused[node]) {
      next = std::min(
          {next, machine.deadline, machine.inbox.empty() ? kNever : machine.inbox.begin()->first});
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
          placement.learners().size() == 1 ? *current.rbegin() : placement.learners(0).member();
    }
  }
  publish_placement();
  return run_until([&] {
    return std::ranges::all_of(placement.learners(), [&](const proto::Learner& learner) {
      const VSwitchStatus& status = get_status(get_node(learner.member()));
      return status.replica_id() == learner.member().replica_id() &&
             status.role() == VSwitchStatus::ROLE_FOLLOWER;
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
  *placement.add_retiring() = placement.current().members(0);
  *placement.mutable_current() = pending;
  placement.set_origin(Placement::ORIGIN_HANDOFF);
  placement.set_phase(Placement::PHASE_STABLE);
  placement.clear_pending();
  placement.clear_learners();
  publish_placement();
  return true;
}

bool TestFabric::clean_up() {
  const bool is_drained = run_until([&] {
    return std::ranges::none_of(placement.retiring(), [&](const proto::Member& member) {
      return get_status(get_node(member)).holds_outputs();
    });
  });
  placement.clear_retiring();
  publish_placement();
  return is_drained;
}

bool TestFabric::move_vswitch(const std::vector<size_t>& nodes) {
  if (!copy_state(nodes)) {
    return false;
  }
  arm_move();
  return commit_move() && clean_up();
}

bool TestFabric::recover(std::vector<size_t> nodes) {
  const Epoch epoch = next_id_++;
  placement.set_phase(Placement::PHASE_SEALING);
  placement.set_seal_epoch(epoch);
  publish_placement();
  if (!run_until([&] {
        return std::ranges::all_of(
            nodes, [&](size_t node) { return get_status(node).sealed_epoch() == epoch; });
      })) {
    return false;
  }
  std::ranges::sort(nodes, std::greater{}, [&](size_t node) {
    return std::pair(get_status(node).log_position(), get_status(node).role());
  });
  const proto::Member primary = placement.current().members(0);
  if (std::ranges::count(nodes, get_node(primary)) == 0) {
    *placement.add_retiring() = primary;
    placement.add_lost_replica_ids(primary.replica_id());
  }
  proto::ReplicaSet candidates = placement.current();
  candidates.MergeFrom(placement.pending());
  placement.clear_current();
  placement.mutable_current()->set_epoch(epoch);
  for (const size_t node : nodes) {
    *placement.mutable_current()->add_members() =
        *std::ranges::find(candidates.members(), node, get_node);
  }
  placement.set_origin(Placement::ORIGIN_RECOVERY);
  placement.set_phase(Placement::PHASE_STABLE);
  placement.clear_pending();
  placement.clear_learners();
  publish_placement();
  return true;
}

const VSwitchStatus& TestFabric::get_status(size_t node) const { return machines_[node]->status; }

const proto::Suspicions& TestFabric::get_suspicions(size_t node) const {
  return machines_[node]->suspicions;
}

proto::LoadReport TestFabric::get_load_report(size_t node) const {
  return machines_[node]->node.build_load_report(0);
}

const ActivityMeter& TestFabric::get_activity(size_t node) const {
  return machines_[node]->node.get_activity();
}

proto::EndpointStatistics TestFabric::get_statistics(size_t node) const {
  return get_load_report(node).endpoints(0);
}

void TestFabric::resume_egress() {
  is_egress_blocked = false;
  machines_[0]->node.resume_egress(kEgressId);
  machines_[0]->deadline = now_;
}

void TestFabric::relocate_egress(size_t node, size_t informed_node) {
  proto::ControllerMessage message;
  *message.add_forwarding() = create_entry(kEgressId, 2, get_address(node));
  machines_[informed_node]->node.handle_control(message, now_);
  machines_[informed_node]->deadline = now_;
  *message.add_attachments() = create_attachment(kEgressId, 2, create_member(node));
  machines_[node]->node.handle_control(message, now_);
}

void TestFabric::inject_datagram(size_t node, ByteVector datagram) {
  machines_[node]->inbox.emplace(now_, std::move(datagram));
}

}  // namespace zinnia
