#include <fmt/format.h>

#include <csignal>
#include <future>
#include <set>

#include "base/protocol.h"
#include "config/json_message.h"
#include "controller/daemon_fixture.h"

namespace zinnia::daemon_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

MATCHER_P2(is_reply, status, text, "") {
  *result_listener << arg.status << " " << arg.body;
  return arg.status == status && arg.body.find(text) != std::string::npos;
}

TEST_F(DaemonTest, ReadsOnOneReplicaSeeWritesOnAnother) {
  start_cluster(3);
  for (size_t index = 0; index < 30; ++index) {
    proto::SliceSpec spec = create_slice("acme");
    spec.set_description(std::to_string(index));
    get_value(get_client(index % 3).apply_slice(spec));
    EXPECT_EQ(get_value(get_client((index + 1) % 3).get_slice("acme")).spec().description(),
              spec.description());
  }
  ASSERT_TRUE(get_client(0).delete_slice("acme").ok());
  EXPECT_TRUE(absl::IsNotFound(get_client(1).get_slice("acme").status()));

  const proto::ClusterStatus status = get_value(get_client().get_status());
  EXPECT_EQ(status.controllers_size(), 3);
  EXPECT_EQ(std::ranges::count(status.controllers(), true,
                               &proto::ClusterStatus::Controller::store_leader),
            1);
}

TEST_F(DaemonTest, RefusesBadRequestsAndChangesNothing) {
  start_cluster(1);
  const std::string slice = format_json_message(create_slice("acme"));
  EXPECT_THAT(send_request("PUT", "/v1/slices/acme", R"({"nmae": "acme"})"), is_reply(400, "nmae"));
  EXPECT_THAT(send_request("PUT", "/v1/slices/acme", R"({"backups": "two"})"),
              is_reply(400, "backups"));
  EXPECT_THAT(send_request("PUT", "/v1/slices/acme", "{"), is_reply(400, "request body"));
  EXPECT_THAT(send_request("PUT", "/v1/slices/other", slice),
              is_reply(400, "differs from 'other'"));
  EXPECT_THAT(send_request("POST", "/v1/slices/acme/check", slice), is_reply(200, "CREATED"));
  EXPECT_THAT(send_request("GET", "/v1/slices/acme"), is_reply(404, "acme"));
  EXPECT_THAT(send_request("DELETE", "/v1/slices/acme"), is_reply(404, "acme"));
  EXPECT_THAT(send_request("GET", "/v1/moves/x"), is_reply(400, "move ID must be an integer"));
  EXPECT_THAT(send_request("GET", "/v1/operations/1?wait_s=nan"), is_reply(400, "wait_s"));
  EXPECT_THAT(send_request("POST", "/v1/operations/12345/cancel"), is_reply(404, "12345"));

  EXPECT_THAT(send_request("PUT", "/v1/slices/acme", slice), is_reply(201, "CREATED"));
  EXPECT_THAT(send_request("PUT", "/v1/slices/acme", slice), is_reply(200, "UNCHANGED"));
  EXPECT_THAT(send_request("GET", "/v1/slices/acme/flows?limit=-1"), is_reply(400, "limit"));
  EXPECT_THAT(send_request("GET", "/v1/slices/acme/flows?vswitch=z"), is_reply(404, "vswitch 'z'"));
  EXPECT_THAT(send_request("GET", "/v1/slices/acme/flows?vswitch=b&cursor=1"),
              is_reply(400, "cursor 1"));
  EXPECT_THAT(get_client().start_operation(create_move("acme", "s9")).status().ToString(),
              HasSubstr("s9"));
  EXPECT_EQ(get_value(get_client().list_moves()).moves_size(), 0);
}

TEST_F(DaemonTest, LongPollReturnsWhenAnIdempotentMoveEnds) {
  start_cluster(3);
  deploy_slice("acme");
  access_switch("s4", [](FakeSwitch& target) { target.hold_copies(true); });
  proto::OperationRequest request = create_move("acme", "s4");
  request.set_idempotency_key("first move");
  const uint64_t id = get_value(get_client(0).start_operation(request)).id();
  EXPECT_EQ(get_value(get_client(1).start_operation(request)).id(), id);

  const std::string target = fmt::format("/v1/operations/{}?wait_s=", id);
  auto long_poll = std::async([&] { return send_request("GET", target + "60", "", 2); });
  EXPECT_THAT(send_request("GET", target + "0.2", "", 2), is_reply(200, "STATE_RUNNING"));
  access_switch("s4", [](FakeSwitch& target) { target.hold_copies(false); });
  EXPECT_THAT(long_poll.get(), is_reply(200, "STATE_SUCCEEDED"));
  EXPECT_EQ(get_value(get_client().get_slice("acme")).vswitches(0).primary(), "s4");
  EXPECT_EQ(get_value(get_client().list_operations()).operations_size(), 1);
}

TEST_F(DaemonTest, DropTotalsIncludeFormerPrimaries) {
  start_cluster(1);
  const uint64_t slice_id = deploy_slice("acme");
  const uint64_t id = get_value(get_client().start_operation(create_move("acme", "s4"))).id();
  ASSERT_THAT(send_request("GET", fmt::format("/v1/operations/{}?wait_s=60", id)),
              is_reply(200, "STATE_SUCCEEDED"));
  access_switch("s1", [&](FakeSwitch& source) { source.add_policy_drops(slice_id, 5); });
  access_switch("s4", [&](FakeSwitch& target) { target.add_policy_drops(slice_id, 70); });
  proto::SliceStatistics statistics = get_value(get_client().get_slice_statistics("acme"));
  EXPECT_EQ(statistics.drops().at("policy"), 75);
  EXPECT_THAT(statistics.unreachable_switches(), ElementsAre());

  stop_switch("s1");
  statistics = get_value(get_client().get_slice_statistics("acme"));
  EXPECT_EQ(statistics.drops().at("policy"), 75);
  EXPECT_THAT(statistics.unreachable_switches(), ElementsAre("s1"));

  start_switch("s1", create_hello("s1"));
  wait_until("the restarted s1 is not listed as unreachable", [&] {
    statistics = get_value(get_client().get_slice_statistics("acme"));
    return statistics.unreachable_switches().empty();
  });
  EXPECT_EQ(statistics.drops().at("policy"), 75);
}

TEST_F(DaemonTest, PagesReturnEachFlowOnce) {
  start_cluster(1);
  deploy_slice("acme");
  for (const auto& [vswitch, limit] : {std::pair("", 1700), {"", 2500}, {"b", 999}}) {
    std::set<std::pair<std::string, uint64_t>> flows;
    uint64_t cursor = 0;
    do {
      const proto::FlowList page =
          get_value(get_client().list_flows("acme", vswitch, limit, cursor));
      EXPECT_LE(page.flows_size(), limit);
      for (const proto::Flow& flow : page.flows()) {
        EXPECT_TRUE(flows.emplace(flow.vswitch(), flow.packets()).second);
      }
      cursor = page.next_cursor();
    } while (cursor != 0);
    EXPECT_EQ(flows.size(), FakeSwitch::kFlowCount * (*vswitch == '\0' ? 2 : 1));
  }
}

TEST_F(DaemonTest, MinorityRefusesChangesAndStillReportsStatus) {
  start_cluster(3);
  deploy_slice("acme");
  replicas_[1].process->pause_group();
  replicas_[2].process->pause_group();
  const proto::ClusterStatus status = get_value(get_client().get_status());
  EXPECT_FALSE(status.quorum());
  EXPECT_EQ(status.slice_count(), 1);
  EXPECT_THAT(
      send_request("POST", "/v1/operations", format_json_message(create_move("acme", "s4"))),
      is_reply(503, "quorum"));
  EXPECT_THAT(send_request("GET", "/v1/slices/acme"), is_reply(503, "quorum"));
  EXPECT_THAT(send_request("GET", "/v1/slices/acme?stale=true"), is_reply(200, "acme"));

  replicas_[1].process->resume_group();
  replicas_[2].process->resume_group();
  wait_until("c1 has a quorum", [&] { return get_value(get_client().get_status()).quorum(); });
  EXPECT_EQ(get_value(get_client().list_moves()).moves_size(), 0);
}

TEST_F(DaemonTest, RefusesAnotherProtocolVersionAndALiveName) {
  start_cluster(1);
  const auto wait_for_refusal = [this](const std::string& key) {
    std::string refusal;
    wait_until(key + " is refused", [&] {
      access_switch(key, [&](FakeSwitch& refused) { refusal = refused.get_refusal(); });
      return !refusal.empty();
    });
    return refusal;
  };
  proto::Hello newer = create_hello("s5");
  newer.set_protocol_version(kMaxFeatureLevel + 1);
  start_switch("newer", newer);
  EXPECT_THAT(wait_for_refusal("newer"), HasSubstr("version"));

  const std::string first_address = get_value(get_client().get_switch("s1")).address();
  start_switch("duplicate", create_hello("s1"));
  EXPECT_THAT(wait_for_refusal("duplicate"), HasSubstr("s1"));
  EXPECT_EQ(get_value(get_client().get_switch("s1")).address(), first_address);
  stop_switch("s1");
  wait_until("the second process has the name",
             [&] { return get_value(get_client().get_switch("s1")).address() != first_address; });
}

TEST_F(DaemonTest, StopsDuringALongPollAndRestoresABackup) {
  start_cluster(1);
  const uint64_t slice_id = deploy_slice("acme");
  proto::BackupReply backup;
  ASSERT_TRUE(parse_json_message(send_request("POST", "/v1/backup").body, backup).ok());
  EXPECT_EQ(std::filesystem::status(backup.path()).permissions(),
            std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);

  access_switch("s4", [](FakeSwitch& target) { target.hold_copies(true); });
  const uint64_t id = get_value(get_client().start_operation(create_move("acme", "s4"))).id();
  const std::string target = fmt::format("/v1/operations/{}?wait_s=", id);
  auto long_poll = std::async([&] { return send_request("GET", target + "60"); });
  EXPECT_THAT(send_request("GET", target + "0.2"), is_reply(200, "STATE_RUNNING"));
  replicas_[0].process->send_signal(SIGTERM);
  EXPECT_EQ(replicas_[0].process->wait_for_exit(), 0);
  // On a busy machine the request may arrive after the shutdown, and then has no status.
  EXPECT_THAT(long_poll.get(), testing::AnyOf(is_reply(200, "STATE_RUNNING"), is_reply(0, "")));

  std::filesystem::remove_all(directory_->get_path() / "c1" / "store");
  start_replica(replicas_[0], {"--store-restore", backup.path()});
  wait_until("c1 has restored the slice", [&] { return get_client().get_slice("acme").ok(); });
  EXPECT_EQ(get_value(get_client().get_slice("acme")).id(), slice_id);
}

TEST_F(DaemonTest, ServesTwoThousandSwitches) {
  start_cluster(1, 2000);
  deploy_slice("acme");
  EXPECT_EQ(get_value(get_client().list_switches()).switches_size(), 2001);
}

}  // namespace
}  // namespace zinnia::daemon_test
