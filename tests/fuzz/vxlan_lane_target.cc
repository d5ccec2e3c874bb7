// The messages among two VXLAN lanes of a routed attachment and the primary of their vswitch.
#include "fuzz/fuzz_target.h"
#include "fuzz/tunnel_targets.h"
#include "gateway/protocol/neighbor_message.h"
#include "gateway/protocol/records.h"
#include "packet/frame_builder.h"
#include "zinnia/gateway.pb.h"
#include "zinnia/lane.pb.h"
#include "zinnia/restart.pb.h"

namespace zinnia::fuzz {
namespace {

// A step's control byte. Its bytes are appended to the next message of that kind, and so replace
// fields. kItem inserts them as an item into the stream between the lanes.
enum Action : uint8_t { kReport, kAssignment, kUsage, kSegment, kItem, kActionCount };

constexpr std::array<size_t, 2> kLaneNodes{4, 5};
constexpr EndpointId kAttachmentId = TestFabric::kEgressId;
constexpr MacAddress kGatewayMac{2, 0, 0, 0, 0, 1};

void publish_lanes(TestFabric& fabric, uint64_t version, bool is_draining) {
  proto::ControllerMessage message;
  proto::ForwardingEntry& entry = *message.add_forwarding();
  entry.set_slice_id(fabric.placement.slice_id());
  entry.set_endpoint_id(kAttachmentId);
  entry.mutable_group()->set_version(version);
  entry.mutable_group()->set_is_lane_group(true);
  for (const size_t node : kLaneNodes) {
    proto::EndpointGroup::Member& lane = *entry.mutable_group()->add_members();
    lane.set_index(node);
    lane.set_endpoint_id(100 + node);
    lane.set_address(TestFabric::get_address(node).value);
    lane.set_incarnation(static_cast<char>(node + 1) + std::string(15, '\0'));
    lane.set_is_draining(is_draining && node == kLaneNodes[0]);
    lane.set_may_announce(!lane.is_draining());
  }
  for (const size_t node : {1, 2, 3}) {
    fabric.inject_control_message(node, message);
  }
  proto::AttachmentUpdate& update = *message.add_attachments() =
      parse_text<proto::AttachmentUpdate>(R"(
      limits { packets_per_s: 500 }
      spec { site: "edge" all_active: true addresses: "192.0.2.254/24"
             mac_address: "02:00:00:00:00:01"
             vxlan { vni: 1 listen: "172.16.0.1:4789" remote: "172.16.1.1" } })");
  update.set_version(version);
  update.set_slice_id(entry.slice_id());
  update.set_attachment_id(kAttachmentId);
  update.mutable_port()->set_link_id(kAttachmentId + 10);
  update.mutable_port()->set_peer_id(fabric.placement.vswitch_id());
  *update.mutable_keys() = TestFabric::create_keys();
  *update.mutable_lanes() = entry.group();
  for (const size_t node : {size_t{0}, kLaneNodes[0], kLaneNodes[1]}) {
    fabric.inject_control_message(node, message);
  }
  fabric.publish_placement();
}

class LaneMessageEditor {
 public:
  explicit LaneMessageEditor(Bytes input) : steps_(parse_steps(input)) {}

  void edit_message(MessageType type, ByteVector& body) {
    proto::GatewayMessage message;
    if (type != MessageType::kGateway ||
        !message.ParseFromArray(body.data(), static_cast<int>(body.size())) ||
        message.kind_case() < proto::GatewayMessage::kLaneReport) {
      return;
    }
    std::string suffix;
    if (message.has_lane_segment()) {
      edit_segment(message);
    } else {
      suffix = take_step(message.kind_case() - proto::GatewayMessage::kLaneReport);
    }
    body.clear();
    append_bytes(body, view_string(message.SerializeAsString() + suffix));
  }

  size_t count_seen_actions() const { return seen_actions_.size(); }

 private:
  std::string take_step(int action) {
    seen_actions_.insert(action);
    const auto step = std::ranges::find(
        steps_, action, [](const Step& other) { return other.control % kActionCount; });
    if (step == steps_.end()) {
      return "";
    }
    const std::string bytes(step->bytes.begin(), step->bytes.end());
    steps_.erase(step);
    return bytes.substr(0, 500);
  }

  void edit_segment(proto::GatewayMessage& message) {
    proto::LaneSegment segment;
    segment.ParseFromString(message.lane_segment());
    uint64_t& inserted_size = inserted_sizes_[message.origin()];
    segment.set_offset(segment.offset() + inserted_size);
    segment.set_acknowledged_offset(segment.acknowledged_offset() -
                                    inserted_sizes_[message.destination()]);
    if (segment.content().empty()) {
      ByteVector record;
      if (const std::string item = take_step(kItem); !item.empty()) {
        append_record(record, view_string(item));
      }
      segment.mutable_content()->assign(record.begin(), record.end());
      inserted_size += record.size();
    }
    message.set_lane_segment(segment.SerializeAsString() + take_step(kSegment));
  }

  std::vector<Step> steps_;
  std::set<int> seen_actions_;
  // By the sender's address.
  std::map<uint64_t, uint64_t> inserted_sizes_;
};

void run_input(Bytes input) {
  LaneMessageEditor editor(input);
  TestFabric fabric;
  fabric.packet_interval = kNever;
  size_t packet_count = 0;
  fabric.egress_observer = [&](EndpointId, Bytes frame) {
    check_invariant(frame.size() >= kMinPacketSize, "the tenant gets only frames");
    packet_count += load_be16(&frame[12]) == 0x0800 ? 1 : 0;
  };
  publish_lanes(fabric, 2, false);
  fabric.run_for(1100ms);
  fabric.filter = [&](size_t, size_t to, Bytes datagram) {
    inject_edited_messages(fabric, to, datagram,
                           std::bind_front(&LaneMessageEditor::edit_message, &editor));
    return false;
  };
  ByteVector frame = build_frame({});
  store(frame.data(), kGatewayMac);
  const ByteVector arp_reply =
      make_neighbor_frame({false, {0xc0000201}, {2, 0, 0, 0, 0, 2}, {0xc00002fe}}, kGatewayMac);
  constexpr size_t kFrameCount = 30;
  fabric.packet_interval = 10ms;
  for (size_t index = 0; index <= kFrameCount; ++index) {
    if (index == kFrameCount / 2) {
      publish_lanes(fabric, 3, true);
    }
    ByteVector records;
    append_source_port_record(records, index % 3);
    append_record(records, index < kFrameCount ? frame : arp_reply);
    fabric.set_gateway(kAttachmentId, kLaneNodes[index % 2]);
    fabric.inject_records(records, kAttachmentId);
    fabric.run_for(4ms);
  }
  fabric.packet_interval = kNever;
  fabric.run_for(100ms);
  check_invariant(!input.empty() || (editor.count_seen_actions() == kActionCount &&
                                     packet_count == fabric.sent_count + kFrameCount),
                  "every kind of message is sent, and every packet arrives");
}

std::vector<ByteVector> make_seeds() {
  std::vector<ByteVector> seeds(1);
  const auto add_seed = [&](Action action, const google::protobuf::Message& message) {
    append_step(seeds.emplace_back(), action, view_string(message.SerializeAsString()));
  };
  for (const std::string ending : {"", "has_ended: true"}) {
    add_seed(
        kReport,
        parse_text<proto::GatewayMessage>(
            "lane_report { session: 2 confirmed_version: 9 vswitch_generation: 1 group_version: 9 "
            "poll_time_ns: 1 lease { requested_at_ns: -1 } lost_sessions { lane_id: 105 session: 1 "
            "} " +
            ending + "}"));
  }
  // A message of another kind in between removes the lease, as in the report of a stream lane.
  append_step(
      seeds.emplace_back(), kReport,
      view_string(parse_text<proto::GatewayMessage>("lane_usage {}").SerializeAsString() +
                  parse_text<proto::GatewayMessage>(
                      "lane_report { session: 1 lost_sessions { lane_id: 105 session: 1 } }")
                      .SerializeAsString()));
  add_seed(kAssignment, parse_text<proto::GatewayMessage>(
                            "lane_assignment { map_version: 9 released_version: 9 poll_time_ns: 1 "
                            "lease { requested_at_ns: -1 duration_us: 4000000000 } "
                            "lanes { lane_id: 7 session: 1 state: STATE_ACTIVE } lanes { lane_id: "
                            "104 session: 1 } }"));
  add_seed(
      kUsage,
      parse_text<proto::GatewayMessage>(
          "lane_usage { packet_count: 18446744073709551615 byte_count: 18446744073709551615 }"));
  add_seed(kSegment, parse_text<proto::LaneSegment>(
                         "session: 1 epoch: 2 peer_epoch: 1 serial: 999 needs_relay: true presence "
                         "{ lease_mask: 3 keeps_route: true }"));
  add_seed(kSegment,
           parse_text<proto::LaneSegment>(R"(content: "\0\0\0\2\n\0" acknowledged_offset: 99)"));
  for (const char* text :
       {"claim { number: 99 rank: RANK_JOINING ports: [0, 1, 70000] }",
        "answer { number: 2 vswitch_id: 1 }",
        R"(binding { address: "\300\0\2\1" mac_address: "abcdef" may_create: true })"}) {
    add_seed(kItem, parse_text<proto::LaneItem>(text));
  }
  proto::LaneItem item;
  ByteVector record;
  append_record(record, build_frame({}));
  item.mutable_frames()->set_vswitch_id(TestFabric().placement.vswitch_id());
  item.mutable_frames()->set_records(record.data(), record.size());
  add_seed(kItem, item);
  auto saved = parse_text<proto::SavedAttachment>(
      "path_mtus { key: 5000 value: 1 } neighbors { address_low: 1 mac_address: 'abcdef' }");
  saved.add_neighbors()->set_waiting_records(record.data(), record.size());
  item.set_learned_state(saved.SerializeAsString());
  add_seed(kItem, item);
  return seeds;
}

}  // namespace

const FuzzTarget kVxlanLanesTarget = {"vxlan_lanes", run_input, make_seeds, 200};

}  // namespace zinnia::fuzz
