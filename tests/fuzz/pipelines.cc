#include "fuzz/pipelines.h"

#include "base/protocol.h"
#include "function/router/router_settings.h"
#include "packet/fragment.h"
#include "packet/frame_builder.h"
#include "packet/reply.h"
#include "packet/rewrite.h"
#include "replication/output_edit.h"

namespace zinnia::fuzz {
namespace {

constexpr uint8_t kFromOutside = 1;
constexpr uint8_t kKeepsChecksums = 2;
constexpr uint8_t kEndsBatch = 4;

constexpr const char* kFirewall = R"(functions { id: 1 firewall {
    rules { action: ACTION_REJECT destination_ports: "81-90" }
    rules { action: ACTION_DROP source: ["10.9.0.0/16", "fd09::/16"] }
    rules { name: "rest" action: ACTION_ALLOW } } })";
constexpr const char* kMeter = "functions { id: 2 meter {} }";
constexpr const char* kPolicer = R"(functions { id: 3 policer {
    per_subscriber: true from_inside { packets_per_s: 10 burst_packets: 30 } } })";
constexpr const char* kNat = R"(functions { id: 4 nat {
    pool: "198.51.100.1" ports: "2000-2003" filtering: FILTERING_ADDRESS_DEPENDENT
    max_held_ports: 1
    static_mappings { protocol: "tcp" inside: "10.0.0.2:80" outside: "198.51.100.1:80" } } })";
constexpr const char* kLoadBalancer = R"(functions { id: 5 load_balancer {
    services { name: "tcp4" protocol: "tcp" address: "192.0.2.1" port: 80
               backends { address: "10.0.0.1" port: 1000 } health_check {} }
    services { name: "udp4" protocol: "udp" address: "192.0.2.1" port: 80 affinity_timeout_s: 5
               backends { address: "10.0.0.1" port: 1000 } backends { address: "10.0.0.2" } }
    services { name: "tcp6" protocol: "tcp" address: "2001:db8::1" port: 80 affinity_timeout_s: 5
               backends { address: "fd00::1" port: 1000 } } } })";
constexpr const char* kRouter = R"(functions { id: 6 router {
    ports { name: "inside" addresses: ["10.0.0.254/24", "fd00::fe/64"] }
    ports { name: "outside" addresses: ["192.0.2.254/24", "2001:db8::fe/64"] mtu: 1280 }
    routes { prefixes: ["203.0.113.0/24"] unreachable: true }
    routes { prefixes: ["0.0.0.0/0", "::/0"] port: "outside" } } })";

proto::VSwitchConfig make_config(std::initializer_list<const char*> functions) {
  std::string text = R"(version: 1 ports { name: "inside" } ports { name: "outside" }
                        limits { flows: 16 new_flows_per_s: 20 fragment_bytes: 8000 })";
  for (const char* function : functions) {
    text += function;
  }
  auto config = parse_text<proto::VSwitchConfig>(text);
  compile_routes(config);
  return config;
}

// An exchange of `request`, whose reply goes to `reply_address` and `reply_port`, then ICMP errors
// about both packets and a large request in fragments.
ByteVector make_conversation(FrameSpec request, uint8_t side, const std::string& reply_address,
                             uint16_t reply_port) {
  const bool is_tcp = request.protocol == kProtocolTcp;
  const bool is_icmp = !is_tcp && request.protocol != kProtocolUdp;
  FrameSpec reply = request.make_reply(request.protocol == kProtocolIcmpv6 ? 129 : 0);
  reply.destination = reply_address;
  (is_icmp ? reply.source_port : reply.destination_port) = reply_port;
  ByteVector input;
  const auto append_frame = [&](uint8_t port, Bytes frame) {
    append_step(input, port | kEndsBatch, frame);
  };
  const auto append_exchange = [&](uint8_t request_flags, uint8_t reply_flags) {
    append_frame(side, build_frame(is_tcp ? request.set_flags(request_flags) : request));
    append_frame(side ^ 1, build_frame(is_tcp ? reply.set_flags(reply_flags) : reply));
  };
  append_exchange(kTcpSyn, kTcpSyn | kTcpAck);
  append_exchange(kTcpAck, kTcpAck);
  PacketView view;
  for (const auto& [spec, port] : {std::pair(request, side ^ 1), std::pair(reply, side ^ 0)}) {
    ByteVector frame = build_frame(spec);
    view.parse_frame(frame);
    append_frame(port, make_icmp_error(view, IcmpError::kTooBig, {}, 1280));
  }
  FrameSpec large = is_tcp ? request.set_flags(kTcpAck) : request;
  large.payload_size = 100;
  ByteVector frame = build_frame(large);
  view.parse_frame(frame);
  std::vector<ByteVector> fragments;
  split_datagram(view, view.get_address_size() == 4 ? 68 : 104, 5, fragments);
  for (const ByteVector& fragment : fragments) {
    append_frame(side, fragment);
  }
  append_exchange(kTcpFin | kTcpAck, kTcpRst);
  // The last fragment stays in the tables.
  append_frame(side, fragments.back());
  return input;
}

std::vector<ByteVector> make_conversations() {
  std::vector<ByteVector> inputs;
  for (const uint8_t protocol : {kProtocolTcp, kProtocolUdp, kProtocolIcmp}) {
    FrameSpec spec{.protocol = protocol, .flags = 8};
    inputs.push_back(make_conversation(spec, 0, "10.0.0.1", 1000));
    inputs.push_back(make_conversation(spec, 0, "198.51.100.1", 2000));
    inputs.push_back(make_conversation(spec, 0, "198.51.100.1", 2002));
    spec.source = "192.0.2.77";
    inputs.push_back(make_conversation(spec, kFromOutside, spec.source, 1000));
    spec.source = "10.0.0.3";
    spec.destination = "198.51.100.1";
    spec.vlan_id = protocol == kProtocolUdp ? 7 : 0;
    inputs.push_back(make_conversation(spec, 0, "198.51.100.1", 2000));
    spec = {.protocol = protocol == kProtocolIcmp ? kProtocolIcmpv6 : protocol,
            .source = "fd00::1",
            .destination = "2001:db8::1",
            .flags = 128,
            .extensions = {{kIpv6HopByHop, 0}}};
    inputs.push_back(make_conversation(spec, 0, spec.source, 1000));
    inputs.push_back(make_conversation(spec, kFromOutside, spec.source, 1000));
  }
  return inputs;
}

void check_outputs(std::span<const Pipeline::Output> outputs) {
  for (const Pipeline::Output& output : outputs) {
    ByteVector frame(output.frame.begin(), output.frame.end());
    check_invariant(frame.size() <= kMaxPacketSize, "an output is at most kMaxPacketSize");
    check_invariant(PacketView().parse_frame(frame) == ParseResult::kOk,
                    "an output is well-formed");
  }
}

ByteVector encode_records(std::span<const MutableBytes> frames) {
  ByteVector records;
  for (const Bytes frame : frames) {
    append_object(records, __builtin_bswap32(frame.size()));
    append_bytes(records, frame);
  }
  return records;
}

// `original` has the records of `frames` as they were before `pipeline` processed them.
void check_edit(const Pipeline& pipeline, std::vector<MutableBytes> frames, ByteVector original) {
  ByteVector edited = encode_records(frames);
  size_t offset = 0;
  for (MutableBytes& frame : frames) {
    frame = MutableBytes(edited).subspan(offset + kRecordHeaderSize, frame.size());
    offset += kRecordHeaderSize + frame.size();
  }
  ByteVector bytes;
  EditWriter writer(bytes, 1, 0, edited, pipeline.edits_frames() ? Bytes(original) : Bytes(),
                    {frames, pipeline.get_reported_edits()});
  writer.add_run({});
  writer.finish_edit();
  ByteReader reader(bytes);
  apply_edit(read_edit(reader).value_or(OutputEdit{}), original);
  check_invariant(original == edited, "an edit reproduces the edited frames");
}

void run_due_timers(Pipeline& pipeline, Time clock) {
  for (int step = 0; step < 4 && pipeline.get_next_timer(clock) <= clock; ++step) {
    check_outputs(pipeline.run_timers(clock));
  }
}

}  // namespace

const proto::VSwitchConfig& get_config(uint8_t selector) {
  static const std::array<proto::VSwitchConfig, kConfigCount> configs = {
      make_config({kFirewall, kMeter}), make_config({kNat}), make_config({kLoadBalancer, kRouter}),
      make_config({kPolicer, kFirewall, kLoadBalancer, kNat, kMeter, kRouter}),
      make_config({kLoadBalancer})};
  return configs[selector % kConfigCount];
}

const std::vector<ByteVector>& get_conversations() {
  static const std::vector<ByteVector> conversations = make_conversations();
  return conversations;
}

void repair_checksums(ByteVector& frame) {
  const size_t offset = frame.size() > 13 && frame[12] == 0x81 ? 18 : 14;
  if (frame.size() >= offset + kIpv4HeaderSize && frame[offset] >> 4 == 4) {
    const size_t size = std::min(size_t{4} * (frame[offset] & 0x0f), frame.size() - offset);
    store_be16(&frame[offset + 10], 0);
    store_be16(&frame[offset + 10], compute_reference_checksum({&frame[offset], size}));
  }
  PacketView view;
  if (view.parse_frame(frame) == ParseResult::kOk && (view.has_ports() || view.is_icmp())) {
    recompute_transport_checksum(view);
  }
}

void run_packets(Pipeline& pipeline, Bytes input, Time& clock) {
  std::vector<Step> steps = parse_steps(input);
  std::vector<MutableBytes> batch;
  for (Step& step : steps) {
    step.bytes.resize(std::min(step.bytes.size(), kMaxPacketSize));
    if ((step.control & kKeepsChecksums) == 0) {
      repair_checksums(step.bytes);
    }
    batch.emplace_back(step.bytes);
    if ((step.control & kEndsBatch) != 0 || batch.size() == kMaxBatchSize ||
        &step == &steps.back()) {
      ByteVector original = encode_records(batch);
      check_outputs(pipeline.process_frames(step.control & kFromOutside, batch, clock));
      check_edit(pipeline, batch, std::move(original));
      batch.clear();
      clock += 250ms * ((1 << (step.control >> 4)) - 1);
      run_due_timers(pipeline, clock);
    }
  }
}

void inspect_and_expire(Pipeline& pipeline, Time clock) {
  google::protobuf::RepeatedPtrField<proto::Flow> flows;
  for (uint64_t cursor = 0; (cursor = pipeline.read_flows(cursor, 100, clock, flows)) != 0;) {
  }
  google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
  pipeline.read_statistics(statistics);
  for (const Duration delay : {Duration(20s), Duration(10min), Duration(200h)}) {
    run_due_timers(pipeline, clock + delay);
  }
}

}  // namespace zinnia::fuzz
