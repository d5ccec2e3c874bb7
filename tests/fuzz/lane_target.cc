// The lane records of a stream client, among the markers and assignments of three shards.
#include "fuzz/fuzz_target.h"
#include "gateway/test_gateway.h"
#include "link/lane_marker.h"

namespace zinnia::fuzz {
namespace {

using Type = LaneRecord::Type;

// A step's control byte is an action plus kActionCount times a shard's index.
enum Action : uint8_t {
  kClientRecord,
  kShardRecord,
  kAssignment,
  kReconnection,
  kDrain,
  kRestart,
  kActionCount
};

// `is_open` is whether the client has had the answer to its open record.
void check_egress(TestGateway& gateway, bool& is_open) {
  for (const ByteVector& body : std::exchange(gateway.egress, {})) {
    const std::optional<LaneRecord> record = parse_lane_record(body);
    check_invariant(record.has_value() || body.size() >= kMinPacketSize,
                    "the client gets only frames and lane records");
    if (record.has_value() && record->type == Type::kOpen) {
      is_open = true;
    }
    check_invariant(is_open || (record.has_value() && record->type == Type::kClose),
                    "a connection begins with an open or a close record");
  }
}

void run_input(Bytes input) {
  TestGateway gateway(true);
  uint64_t client_serial = 1;
  bool is_open = false;
  for (const Step& step : parse_steps(input)) {
    TestShard& shard = gateway.shards[step.control / kActionCount % TestGateway::kShardCount];
    switch (step.control % kActionCount) {
      case kClientRecord:
        gateway.send_frame(step.bytes);
        break;
      case kShardRecord:
        shard.send_record(step.bytes);
        break;
      case kAssignment:
        if (proto::GatewayMessage::LaneAssignment assignment; assignment.ParseFromArray(
                step.bytes.data(), static_cast<int>(std::min<size_t>(step.bytes.size(), 200)))) {
          shard.send_assignment(assignment);
        }
        break;
      case kReconnection:
        // A restart in place makes it a multiple of 3.
        gateway.set_client(client_serial += 3);
        is_open = false;
        break;
      case kDrain:
        gateway.update.mutable_lanes()->mutable_members(0)->set_is_draining(step.bytes.empty());
        gateway.publish_update();
        break;
      default:
        gateway.restart_in_place();
    }
    gateway.network.run_for(1ms);
    check_egress(gateway, is_open);
  }
}

std::vector<ByteVector> make_seeds() {
  ByteVector input;
  const auto add_client_record = [&](const LaneRecord& record) {
    const EncodedLaneRecord bytes = encode_lane_record(record);
    append_step(input, kClientRecord, Bytes(bytes).subspan(kRecordHeaderSize));
  };
  const auto add_assignments = [&](const std::string& text) {
    for (uint32_t index = 0; index < TestGateway::kShardCount; ++index) {
      append_step(
          input, kAssignment + kActionCount * index,
          view_string(parse_text<proto::GatewayMessage::LaneAssignment>("session: 1 " + text)
                          .SerializeAsString()));
    }
  };
  add_client_record({Type::kOpen, 0, kLaneProtocolVersion});
  add_assignments("map_version: 1 state: STATE_ACTIVE");
  append_step(input, kClientRecord, ByteVector(60));
  add_client_record({Type::kFlush, 0, 1});
  add_client_record({Type::kLost, 7, 1});
  append_step(input, kShardRecord, view_object(EvictionMarker{.lane_id = 7, .session = 1}));
  append_step(input, kShardRecord, view_object(MapMarker{.version = 2, .wait_version = 2}));
  append_step(input, kShardRecord, ByteVector(60));
  append_step(input, kRestart, {});
  append_step(input, kDrain, {});
  add_client_record({Type::kBarrier, TestGateway::kLaneId, 2});
  add_assignments(
      "map_version: 2 state: STATE_IDLE released_version: 2 "
      "evicted_sessions { lane_id: 7 session: 1 }");
  append_step(input, kReconnection, {});
  add_assignments("map_version: 3");
  add_client_record({Type::kOpen, 0, kLaneProtocolVersion});
  return {input};
}

}  // namespace

const FuzzTarget kLanesTarget = {"lanes", run_input, make_seeds, 300};

}  // namespace zinnia::fuzz
