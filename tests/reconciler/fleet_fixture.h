#pragma once

#include <fmt/format.h>
#include <google/protobuf/text_format.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing {

using proto::OperationView;
using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class FleetTest : public FakeCluster {
 protected:
  explicit FleetTest(FeatureLevel level = kMaxFeatureLevel) : FakeCluster(level) { tick = 20ms; }

  static proto::OperationRequest parse_request(const std::string& text) {
    proto::OperationRequest request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    return request;
  }
  OperationView run_operation(const std::string& text) {
    return wait_for_operation(start_operation(parse_request(text)));
  }
  std::string get_refusal(const std::string& text) {
    return send_request(parse_request(text)).status.ToString();
  }
  OperationView run_dry(const std::string& text, size_t replica_index = 0) {
    const ApiResponse response =
        send_request(parse_request("dry_run: true " + text), replica_index);
    EXPECT_EQ(response.status, absl::OkStatus());
    return response.status.ok() ? std::get<OperationView>(response.body) : OperationView();
  }
  int count_moves(proto::MoveView::State state) {
    const proto::MoveList list = get_core().list_moves();
    return static_cast<int>(std::ranges::count(list.moves(), state, &proto::MoveView::state));
  }
  void set_flow_counts(uint64_t flow_count) {
    for (auto& [name, fake] : switches) {
      fake.flow_count = flow_count;
    }
    run_for(2s);
  }
  void set_copies_finish(bool finishes_copies) {
    for (auto& [name, fake] : switches) {
      fake.finishes_copies = finishes_copies;
    }
  }
  // Restarts s1 to s5 and adds switches up to `switch_count`, with slice acme spread over them.
  // Every other vswitch has `sharding`, so that none belongs to a chain.
  void create_spread_slice(int switch_count, int vswitch_count, uint64_t flow_capacity) {
    for (int index = 1; index <= switch_count; ++index) {
      start_switch(fmt::format("s{}", index), "east", flow_capacity);
    }
    run_for(1s);
    proto::SliceSpec spec = make_spec(vswitch_count);
    for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
      vswitch.clear_initial_switch();
      vswitch.clear_initial_backups();
    }
    for (int index = 1; index < vswitch_count; index += 2) {
      auto& sharding = *spec.mutable_vswitches(index)->mutable_sharding();
      sharding.set_min_shards(1);
      sharding.set_max_shards(1);
    }
    create_slice(spec);
  }
};

}  // namespace zinnia::testing
