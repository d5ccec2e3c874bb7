// The memory that a tenant can take with the settings of its functions.
#include <fmt/format.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::settings_memory_test {
namespace {

using ::testing::HasSubstr;

class SettingsMemoryTest : public FakeCluster {
 protected:
  SettingsMemoryTest() {
    spec.mutable_limits()->set_flows(1000);
    spec.mutable_vswitches(0)->clear_functions();
    function = spec.mutable_vswitches(0)->add_functions();
    function->mutable_meter();
    create_slice(spec);
  }

  std::string apply_as_tenant() {
    return send_request(ApplySliceRequest{.spec = spec, .is_by_tenant = true}).status.ToString();
  }

  void expect_operator_required() {
    EXPECT_THAT(apply_as_tenant(), HasSubstr("more than limits.flows allows"));
    EXPECT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
    spec.set_description("The stored settings may stay.");
    EXPECT_EQ(apply_as_tenant(), "OK");
  }

  proto::SliceSpec spec = make_spec();
  proto::FunctionSpec* function = nullptr;
};

TEST_F(SettingsMemoryTest, MappingLogsCount) {
  function->mutable_nat()->add_pool("203.0.113.1");
  EXPECT_EQ(apply_as_tenant(), "OK");
  function->mutable_nat()->set_log_records(16'000'000);
  expect_operator_required();
  spec.mutable_limits()->set_memory_bytes(320'000);
  EXPECT_THAT(send_request(ApplySliceRequest{spec}).status.ToString(),
              HasSubstr("has room for 10000 records"));
}

TEST_F(SettingsMemoryTest, CompiledServicesCount) {
  for (uint32_t port = 1; port <= 64; ++port) {
    auto& service = *function->mutable_load_balancer()->add_services();
    service.set_protocol("udp");
    service.set_address("192.0.2.1");
    service.set_port(port);
    service.add_backends()->set_address("10.0.0.1");
    if (port == 16) {
      EXPECT_EQ(apply_as_tenant(), "OK");
    }
  }
  expect_operator_required();
}

TEST_F(SettingsMemoryTest, CompiledRulesCount) {
  for (int index = 0; index < 4000; ++index) {
    proto::FirewallRule& rule = *function->mutable_firewall()->add_rules();
    rule.set_action(proto::FirewallRule::ACTION_ALLOW);
    rule.add_source_ports(fmt::to_string(1 + 2 * index));
  }
  expect_operator_required();
}

TEST_F(SettingsMemoryTest, RuleNamesCount) {
  proto::FirewallRule& rule = *function->mutable_firewall()->add_rules();
  rule.set_action(proto::FirewallRule::ACTION_ALLOW);
  rule.set_name(std::string(500'000, 'x'));
  expect_operator_required();
}

TEST_F(SettingsMemoryTest, AnOperatorsLongLogLeavesRoomForRules) {
  function->mutable_nat()->add_pool("203.0.113.1");
  function->mutable_nat()->set_log_records(1'000'000);
  auto& firewall = *spec.mutable_vswitches(0)->add_functions()->mutable_firewall();
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  firewall.add_rules()->set_action(proto::FirewallRule::ACTION_DROP);
  EXPECT_EQ(apply_as_tenant(), "OK");
  spec.mutable_vswitches(0)->mutable_functions()->RemoveLast();
  EXPECT_EQ(apply_as_tenant(), "OK");
  function->mutable_nat()->set_log_records(1'000'001);
  expect_operator_required();
}

// Release 0.2.0 stored any log_records, whatever the limits.
TEST_F(SettingsMemoryTest, StoredLogRecordsAboveTheMemoryLimitMayStay) {
  spec.mutable_limits()->set_memory_bytes(16 << 20);
  function->mutable_nat()->add_pool("203.0.113.1");
  auto& firewall = *spec.mutable_vswitches(0)->add_functions()->mutable_firewall();
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  proto::StoreRecord record;
  const std::string key = fmt::format("{}slices/acme", kStateKeyPrefix);
  ASSERT_TRUE(record.ParseFromString(store.entries.at(key).value.value_or("")));
  for (proto::SliceSpec* version : {&spec, record.mutable_slice()->mutable_spec()}) {
    version->mutable_vswitches(0)->mutable_functions(0)->mutable_nat()->set_log_records(1'000'000);
  }
  store.commit_transaction({.writes = {{key, record.SerializeAsString()}}});
  EXPECT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  firewall.add_rules()->set_action(proto::FirewallRule::ACTION_DROP);
  EXPECT_EQ(apply_as_tenant(), "OK");
  function->mutable_nat()->set_log_records(1'000'001);
  EXPECT_THAT(send_request(ApplySliceRequest{spec}).status.ToString(),
              HasSubstr("has room for 524288 records"));
}

TEST_F(SettingsMemoryTest, AMovedFunctionCannotLeaveItsAllowanceInUse) {
  spec = make_spec(2);
  spec.mutable_limits()->set_flows(1000);
  proto::NatSpec& nat = *spec.mutable_vswitches(0)->add_functions()->mutable_nat();
  nat.add_pool("203.0.113.1");
  nat.set_log_records(320'000);
  ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  spec.mutable_vswitches(0)->mutable_functions()->DeleteSubrange(0, 1);
  spec.mutable_vswitches(1)->add_functions()->mutable_firewall();
  expect_operator_required();
}

}  // namespace
}  // namespace zinnia::testing::settings_memory_test
