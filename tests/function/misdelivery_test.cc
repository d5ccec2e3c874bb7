// A reply reaches the subscriber who sent the request, or nobody.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include "function/forwarding_fixture.h"

namespace zinnia::misdelivery_test {
namespace {

std::string format_subscriber(int index) {
  return fmt::format("10.1.{}.{}", index / 250, 1 + index % 250);
}

// `frame` is an untagged IPv4 frame. The result has no checksum errors.
ByteVector make_reply(ByteVector frame) {
  std::swap_ranges(&frame[26], &frame[30], &frame[30]);
  std::swap_ranges(&frame[34], &frame[36], &frame[36]);
  return frame;
}

// Returns the forwarded requests of the subscribers from `first_index` on, and omits refused ones.
std::vector<ByteVector> send_requests(TestVSwitch& vswitch, int first_index, int count,
                                      FrameSpec spec = {}) {
  std::vector<ByteVector> requests;
  for (int index = first_index; index < first_index + count; ++index) {
    spec.source = format_subscriber(index);
    for (auto& [port, frame] : process_frame(vswitch, kInside, build_frame(spec))) {
      if (port == kOutside) {
        requests.push_back(std::move(frame));
      }
    }
  }
  return requests;
}

size_t count_delivered_replies(TestVSwitch& vswitch, const std::vector<ByteVector>& requests) {
  return std::ranges::count_if(requests, [&](const ByteVector& request) {
    const auto outputs = process_frame(vswitch, kOutside, make_reply(request));
    return !outputs.empty() && outputs[0].first == kInside;
  });
}

// As a controller does when the functions of `vswitch` end.
void quarantine_claims(TestVSwitch& vswitch, PortLedger& ledger) {
  vswitch.advance_clock(100ms);
  google::protobuf::RepeatedPtrField<proto::PortClaim> claims;
  for (uint32_t index = 0; index < vswitch.shard_count; ++index) {
    vswitch.pipeline.get_shard(index).add_port_claims(claims);
  }
  ASSERT_FALSE(claims.empty());
  for (const proto::PortClaim& claim : claims) {
    *ledger.quarantines.Add()->mutable_claim() = claim;
  }
}

void set_ledger(TestVSwitch& vswitch, const PortLedger& ledger) {
  for (uint32_t index = 0; index < vswitch.shard_count; ++index) {
    vswitch.pipeline.get_shard(index).set_port_ledger(ledger);
  }
}

std::string make_balancer(std::string_view backend_address, int udp_s = 2, int id = 2) {
  return fmt::format(
      "functions {{id: {} load_balancer {{backend_port: 'outside' timeouts {{udp_s: {}}} services "
      "{{"
      "protocol: 'udp' address: '192.0.2.1' port: 80 backends {{address: '{}'}}}}}}}}",
      id, udp_s, backend_address);
}

class ConflictingPortTest : public testing::Test {
 protected:
  static constexpr int kSubscriberCount = 2000;

  absl::Status set_backend(std::string_view address) {
    return vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1'}} " +
                             make_balancer(address));
  }

  void SetUp() override {
    ASSERT_EQ(set_backend("192.0.2.2"), absl::OkStatus());
    send_requests(vswitch, kSubscriberCount, kSubscriberCount, {.destination = "198.51.100.1"});
    send_requests(vswitch, 0, kSubscriberCount, {.destination = "192.0.2.2"});
    requests = send_requests(vswitch, 0, kSubscriberCount);
    ASSERT_EQ(requests.size(), kSubscriberCount);
  }

  TestVSwitch vswitch;
  // The load balancer has replaced their source ports.
  std::vector<ByteVector> requests;
};

TEST_F(ConflictingPortTest, RepliesPassWhileTheirFlowsExist) {
  EXPECT_EQ(count_delivered_replies(vswitch, requests), kSubscriberCount);
}

TEST_F(ConflictingPortTest, RepliesToExpiredFlowsReachNobody) {
  vswitch.advance_clock(4s);
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 0);
}

TEST_F(ConflictingPortTest, LateRepliesOfARemovedBackendReachNobody) {
  ASSERT_EQ(set_backend("192.0.2.3"), absl::OkStatus());
  vswitch.advance_clock(4s);
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 0);
}

TEST_F(ConflictingPortTest, LateRepliesDoNotReachTheNewFlowsOfThePortsOwners) {
  vswitch.advance_clock(4s);
  const std::vector<ByteVector> new_requests =
      send_requests(vswitch, kSubscriberCount, kSubscriberCount, {.destination = "192.0.2.2"});
  EXPECT_EQ(count_delivered_replies(vswitch, new_requests), kSubscriberCount);
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 0);
}

// A renamed function has another ID.
TEST_F(ConflictingPortTest, LateRepliesReachNobodyAfterTheBalancerIsRenamed) {
  PortLedger ledger;
  quarantine_claims(vswitch, ledger);
  set_ledger(vswitch, ledger);
  for (const auto& [id, backend] :
       {std::pair(3, "192.0.2.2"), {4, "192.0.2.3"}, {5, "192.0.2.3"}}) {
    ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1'}} " +
                                make_balancer(backend, 2, id)),
              absl::OkStatus());
    EXPECT_EQ(count_delivered_replies(vswitch, requests), 0);
    vswitch.advance_clock(4s);
  }
}

class DirectFlowTest : public testing::Test {
 protected:
  // The requests of `count` clients to the service, whose ports conflict with direct flows.
  std::vector<ByteVector> send_conflicting_requests(int count, uint16_t source_port = 1000) {
    send_requests(vswitch, 1, count, {.destination = "192.0.2.2", .source_port = source_port});
    return send_requests(vswitch, 1, count, {.source_port = source_port});
  }

  // The port is among those that replace conflicting ones.
  const FrameSpec direct_request{.destination = "192.0.2.2", .source_port = 30000};
  TestVSwitch vswitch{.shard_count = 1};
};

TEST_F(DirectFlowTest, RepliesPassIfTheFlowBeganBeforeItsServerWasABackend) {
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.3")), absl::OkStatus());
  const std::vector<ByteVector> requests = send_requests(vswitch, 0, 1, direct_request);
  ASSERT_EQ(count_delivered_replies(vswitch, requests), 1);
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.2")), absl::OkStatus());
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 1);
}

TEST_F(DirectFlowTest, RepliesPassIfALimitRefusedTheFlowWhileOtherPortsAreHeld) {
  ASSERT_EQ(vswitch.configure("limits {flows: 2} " + make_balancer("192.0.2.2")), absl::OkStatus());
  ASSERT_EQ(send_conflicting_requests(1).size(), 1);
  EXPECT_EQ(count_delivered_replies(vswitch, send_requests(vswitch, 0, 200, direct_request)), 200);
}

TEST_F(DirectFlowTest, APortIsHeldForAnHourAfterTheLastPacketOfItsFlow) {
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.2")), absl::OkStatus());
  const std::vector<ByteVector> requests = send_conflicting_requests(1);
  for (int second = 0; second < 200; ++second) {
    vswitch.advance_clock(1s);
    ASSERT_EQ(count_delivered_replies(vswitch, requests), 1);
  }
  vswitch.advance_clock(3600s);
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 0);
  vswitch.advance_clock(70s);
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 1);
}

TEST_F(DirectFlowTest, ConflictsBeyondTheLimitOfHoldsAreProtectedToo) {
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.2")), absl::OkStatus());
  std::vector<ByteVector> requests;
  for (const uint16_t source_port : {1000, 1001, 1002}) {
    requests = send_conflicting_requests(33'000, source_port);
  }
  ASSERT_EQ(requests.size(), 33'000);
  vswitch.advance_clock(4s);
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 0);
}

// FN-1611
TEST_F(DirectFlowTest, OneWayDatagramsPassBeforeAndAfterAnUpgradeWhileReplacedPortsStayHeld) {
  vswitch.store.set_feature_level(kMinFeatureLevel);
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.2")), absl::OkStatus());
  const std::vector<ByteVector> conflicting_requests = send_conflicting_requests(1);
  int first_client = 100;
  for (const FeatureLevel level : {kMinFeatureLevel, kMinFeatureLevel, kMaxFeatureLevel}) {
    vswitch.advance_clock(4s);
    std::vector<ByteVector> unsent_requests;
    for (FrameSpec request = direct_request; unsent_requests.size() < 100;) {
      request.source = format_subscriber(first_client++);
      unsent_requests.push_back(build_frame(request));
    }
    vswitch.store.set_feature_level(level);
    vswitch.pipeline.recreate_functions(vswitch.drops);
    EXPECT_EQ(count_delivered_replies(vswitch, unsent_requests), 100);
    EXPECT_EQ(count_delivered_replies(vswitch, conflicting_requests), 0);
  }
}

// FN-1611
TEST_F(DirectFlowTest, AfterALossOfStateOnlyBackendsWithAConflictAreHeld) {
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.3")), absl::OkStatus());
  send_requests(vswitch, 0, 1, {.destination = "192.0.2.3"});
  const std::vector<ByteVector> requests = send_requests(vswitch, 0, 1);
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.2")), absl::OkStatus());
  send_requests(vswitch, 1, 100);
  PortLedger ledger;
  quarantine_claims(vswitch, ledger);
  TestVSwitch restarted{.shard_count = 1};
  restarted.store.set_state_loss(Time{}, 1);
  set_ledger(restarted, ledger);
  ASSERT_EQ(restarted.configure(make_balancer("192.0.2.2")), absl::OkStatus());
  EXPECT_EQ(count_delivered_replies(restarted, {build_frame(direct_request)}), 1);
  // FN-841: that backend was removed before the loss.
  EXPECT_EQ(count_delivered_replies(restarted, requests), 0);
}

TEST_F(DirectFlowTest, ANewPrimaryClaimsABackendUntilItsLastHoldEnds) {
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.2")), absl::OkStatus());
  send_conflicting_requests(2000);
  vswitch.pipeline.recreate_functions(vswitch.drops);
  for (const auto& [duration, backend_count] : {std::pair(0s, 1), {3590s, 1}, {140s, 0}}) {
    vswitch.advance_clock(duration);
    PortLedger ledger;
    quarantine_claims(vswitch, ledger);
    EXPECT_EQ(ledger.quarantines[0].claim().backends_size(), backend_count);
  }
}

// FN-1611
TEST_F(DirectFlowTest, ConflictsBeyondTheLimitOfHoldsAffectNoOtherBackend) {
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.2")), absl::OkStatus());
  for (const uint16_t source_port : {1000, 1001, 1002}) {
    send_conflicting_requests(33'000, source_port);
  }
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.3")), absl::OkStatus());
  const FrameSpec request{.destination = "192.0.2.3", .source_port = 30000};
  EXPECT_EQ(count_delivered_replies(vswitch, {build_frame(request)}), 1);
}

// FN-1800: no function is left to drop them.
TEST_F(ConflictingPortTest, KnownBugLateRepliesReachOtherSubscribersOnceTheBalancerIsRemoved) {
  PortLedger ledger;
  quarantine_claims(vswitch, ledger);
  set_ledger(vswitch, ledger);
  ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1'}}"), absl::OkStatus());
  const size_t reply_count = count_delivered_replies(vswitch, requests);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply_count, 0) << "FN-1800", "FN-1800");
}

TEST_F(DirectFlowTest, ARaisedTimeoutExtendsAHold) {
  ASSERT_EQ(vswitch.configure("version: 1 " + make_balancer("192.0.2.2")), absl::OkStatus());
  const std::vector<ByteVector> requests = send_conflicting_requests(1);
  ASSERT_EQ(vswitch.configure("version: 2 " + make_balancer("192.0.2.2", 7200)), absl::OkStatus());
  vswitch.advance_clock(7200s + 3500s);
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 0);
}

// During an upgrade, the controllers keep no claims.
class UnclaimedPortTest : public DirectFlowTest {
 protected:
  UnclaimedPortTest() { vswitch.store.set_feature_level(kPortClaimLevel - 1); }
};

TEST_F(UnclaimedPortTest, AfterALossOfStateRepliesToAllConflictPortsAreDropped) {
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.2")), absl::OkStatus());
  const std::vector<ByteVector> requests = {build_frame(direct_request)};
  vswitch.store.set_state_loss(Time{}, 1);
  vswitch.advance_clock(3600s);
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 0);
  vswitch.advance_clock(3s);
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 1);
}

TEST_F(UnclaimedPortTest, ARenamedBalancerHoldsAllPortsOnlyWhileItsPredecessorWouldHoldOne) {
  const std::vector<ByteVector> requests = {build_frame(direct_request)};
  for (const int id : {2, 3}) {
    ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.2", 2, id)), absl::OkStatus());
    EXPECT_EQ(count_delivered_replies(vswitch, requests), 1);
  }
  send_conflicting_requests(1);
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.2", 2, 4)), absl::OkStatus());
  vswitch.advance_clock(3600s);
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 0);
  vswitch.advance_clock(130s);
  EXPECT_EQ(count_delivered_replies(vswitch, requests), 1);
}

// FN-841
TEST_F(UnclaimedPortTest, TheHoldOfAllPortsAfterALossOfStateCoversARemovedBackend) {
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.2")), absl::OkStatus());
  vswitch.store.set_state_loss(Time{}, 1);
  vswitch.advance_clock(1s);
  ASSERT_EQ(vswitch.configure(make_balancer("192.0.2.3")), absl::OkStatus());
  vswitch.advance_clock(3590s);
  EXPECT_EQ(count_delivered_replies(vswitch, {build_frame(direct_request)}), 0);
  const FrameSpec other_request{.destination = "192.0.2.4", .source_port = 30000};
  EXPECT_EQ(count_delivered_replies(vswitch, {build_frame(other_request)}), 1);
}

TEST_F(DirectFlowTest, TheHoldOfAllPortsBeyondTheLimitCoversARemovedBackendInANewShard) {
  TestVSwitch shards{.shard_count = 2, .has_transfers = false};
  ASSERT_EQ(shards.configure(make_balancer("192.0.2.2")), absl::OkStatus());
  shards.pipeline.start_transfer(1, 0, ~BucketSet());
  shards.pipeline.finish_transfer();
  std::vector<ByteVector> requests;
  for (const uint16_t source_port : {1000, 1001, 1002}) {
    send_requests(shards, 1, 33'000, {.destination = "192.0.2.2", .source_port = source_port});
    requests = send_requests(shards, 1, 33'000, {.source_port = source_port});
  }
  ASSERT_EQ(shards.configure(make_balancer("192.0.2.3")), absl::OkStatus());
  shards.advance_clock(400s);
  shards.pipeline.start_transfer(0, 1, BucketSet(0xaaaaaaaaaaaaaaaa));
  shards.pipeline.finish_transfer();
  EXPECT_EQ(count_delivered_replies(shards, requests), 0);
}

// FN-945
TEST_F(UnclaimedPortTest, TheHoldOfAllPortsAfterALossOfStateFollowsItsBuckets) {
  TestVSwitch shards{.shard_count = 2, .has_transfers = false};
  shards.store.set_feature_level(kPortClaimLevel - 1);
  ASSERT_EQ(shards.configure(make_balancer("192.0.2.2")), absl::OkStatus());
  shards.store.set_state_loss(Time{}, 1);
  shards.advance_clock(1s);
  shards.pipeline.start_transfer(0, 1, ~BucketSet());
  shards.pipeline.finish_transfer();
  const std::vector<ByteVector> requests = {build_frame(direct_request)};
  shards.advance_clock(3599s);
  EXPECT_EQ(count_delivered_replies(shards, requests), 0);
  shards.advance_clock(3s);
  EXPECT_EQ(count_delivered_replies(shards, requests), 1);
}

constexpr std::string_view kSmallNat =
    "functions {id: 1 nat {pool: '203.0.113.1' ports: '1024-2047'}}";

TEST(EmptyRestartTest, WithoutAClaimConsecutiveGenerationsShareNoPort) {
  std::vector<ByteVector> lost_requests;
  for (uint32_t loss_count = 0; loss_count < 8; ++loss_count) {
    TestVSwitch vswitch{.shard_count = 1};
    vswitch.store.set_state_loss(Time{}, loss_count);
    ASSERT_EQ(vswitch.configure(std::string(kSmallNat)), absl::OkStatus());
    std::vector<ByteVector> requests =
        send_requests(vswitch, static_cast<int>(loss_count) * 400, 400);
    EXPECT_EQ(requests.size(), 400);
    EXPECT_EQ(count_delivered_replies(vswitch, lost_requests), 0);
    lost_requests = std::move(requests);
  }
}

// Each generation starts empty, with the quarantines of all earlier ones.
class NatQuarantineTest : public testing::Test {
 protected:
  TestVSwitch& start_generation(std::string_view config = kSmallNat) {
    if (vswitch_.has_value()) {
      quarantine_claims(*vswitch_, ledger);
      lost_requests_.insert(lost_requests_.end(), requests_.begin(), requests_.end());
      requests_.clear();
    }
    TestVSwitch& vswitch = vswitch_.emplace(1, false);
    set_ledger(vswitch, ledger);
    EXPECT_EQ(vswitch.configure(std::string(config)), absl::OkStatus());
    return vswitch;
  }
  // Returns how many of `count` new subscribers get a mapping.
  size_t open_mappings(int count, const FrameSpec& spec = {}) {
    const std::vector<ByteVector> requests =
        send_requests(*vswitch_, subscriber_count_, count, spec);
    subscriber_count_ += count;
    requests_.insert(requests_.end(), requests.begin(), requests.end());
    return requests.size();
  }
  size_t count_misdelivered_replies() { return count_delivered_replies(*vswitch_, lost_requests_); }

  PortLedger ledger;

 private:
  std::optional<TestVSwitch> vswitch_;
  int subscriber_count_ = 0;
  std::vector<ByteVector> requests_;
  std::vector<ByteVector> lost_requests_;
};

// FN-540
TEST_F(NatQuarantineTest, RepeatedLossesReuseNoPortAndRefuseFlowsOnlyOnceNoneIsLeft) {
  for (const int expected_count : {400, 400, 144, 0}) {
    start_generation();
    EXPECT_EQ(open_mappings(400), expected_count);
    EXPECT_EQ(count_misdelivered_replies(), 0);
  }
  set_ledger(start_generation(), {});
  EXPECT_EQ(open_mappings(1100), 1024);
}

// The first loss precedes feature level 5, as in a cold upgrade, and leaves no quarantine.
TEST_F(NatQuarantineTest, AClaimCoversAPredecessorThatHadNone) {
  start_generation();
  ASSERT_EQ(open_mappings(400), 400);
  TestVSwitch& second = start_generation();
  ledger.quarantines.Clear();
  set_ledger(second, ledger);
  second.store.set_state_loss(Time{}, 1);
  ASSERT_EQ(open_mappings(50), 50);
  start_generation().store.set_state_loss(Time{}, 2);
  EXPECT_EQ(open_mappings(1024), 448);
  EXPECT_EQ(count_misdelivered_replies(), 0);
}

TEST_F(NatQuarantineTest, WithoutClaimsTwoLossesReuseNoPortOfALightLoad) {
  for (uint32_t loss_count = 0; loss_count <= 2; ++loss_count) {
    TestVSwitch& vswitch = start_generation();
    set_ledger(vswitch, {});
    vswitch.store.set_state_loss(Time{}, loss_count);
    ASSERT_EQ(open_mappings(60), 60);
    EXPECT_EQ(count_misdelivered_replies(), 0);
  }
}

TEST_F(NatQuarantineTest, ThirtyLossesOfALightlyLoadedNatLeavePorts) {
  for (int loss_count = 0; loss_count <= 30; ++loss_count) {
    start_generation("functions {id: 1 nat {pool: '203.0.113.1'}}");
    ASSERT_EQ(open_mappings(50), 50);
  }
  EXPECT_EQ(count_misdelivered_replies(), 0);
}

// FN-540
TEST_F(NatQuarantineTest, MappingsBeyondTheFirstTierAreClaimed) {
  start_generation();
  EXPECT_EQ(open_mappings(700), 700);
  start_generation();
  EXPECT_EQ(open_mappings(1024), 1024 - 448 - 2 * 128);
  EXPECT_EQ(count_misdelivered_replies(), 0);
}

TEST_F(NatQuarantineTest, AFullAddressCostsNoOtherAddressOrProtocolAPort) {
  constexpr std::string_view kConfig =
      "functions {id: 1 nat {pool: '203.0.113.0/31' ports: '1024-2047'}}";
  TestVSwitch& vswitch = start_generation(kConfig);
  for (uint16_t port = 1; port <= 1024; ++port) {
    ASSERT_EQ(send_requests(vswitch, 60'000, 1, {.source_port = port}).size(), 1);
  }
  start_generation(kConfig);
  EXPECT_EQ(open_mappings(2048), 576);
  EXPECT_EQ(open_mappings(2048, {.protocol = kProtocolTcp, .flags = kTcpSyn}), 2 * 576);
}

TEST_F(NatQuarantineTest, AClaimShrinksToTheMappingsThatOutlastAPeak) {
  TestVSwitch& vswitch = start_generation();
  send_requests(vswitch, 50'000, 1004);
  ASSERT_EQ(open_mappings(20), 20);
  for (int minute = 0; minute < 10; ++minute) {
    vswitch.advance_clock(60s);
    ASSERT_EQ(send_requests(vswitch, 0, 20).size(), 20);
  }
  start_generation();
  EXPECT_EQ(open_mappings(1024), 576 - 20);
  EXPECT_EQ(count_misdelivered_replies(), 0);
}

TEST_F(NatQuarantineTest, ANewPrimaryClaimsTheMappingsOfFormerSettings) {
  TestVSwitch& vswitch = start_generation();
  ASSERT_EQ(open_mappings(600), 600);
  ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '198.51.100.7' ports: '5000-5999'}}"),
            absl::OkStatus());
  vswitch.pipeline.recreate_functions(vswitch.drops);
  start_generation();
  EXPECT_EQ(open_mappings(1024), 1024 - 600);
  EXPECT_EQ(count_misdelivered_replies(), 0);
}

TEST_F(NatQuarantineTest, AClaimOfScatteredMappingsIsBoundedAndCoversThemAll) {
  TestVSwitch& vswitch = start_generation("functions {id: 1 nat {pool: '203.0.113.1'}}");
  ASSERT_EQ(open_mappings(5000), 5000);
  ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.1' ports: '65000-65535'}}"),
            absl::OkStatus());
  start_generation("functions {id: 1 nat {pool: '203.0.113.1' ports: '1024-29247'}}");
  EXPECT_LT(ledger.quarantines[0].ByteSizeLong(), 4096);
  EXPECT_GT(open_mappings(30'000), 5000);
  EXPECT_EQ(count_misdelivered_replies(), 0);
}

TEST_F(NatQuarantineTest, ASuccessorTakesUnreportedTiersLast) {
  TestVSwitch& vswitch = start_generation();
  PortLedger early_ledger;
  quarantine_claims(vswitch, early_ledger);
  ASSERT_EQ(open_mappings(700), 700);
  set_ledger(start_generation(), early_ledger);
  EXPECT_EQ(open_mappings(288), 288);
  EXPECT_EQ(count_misdelivered_replies(), 0);
  // FN-1801
  open_mappings(288);
  const size_t reply_count = count_misdelivered_replies();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply_count, 0) << "FN-1801", "FN-1801");
}

TEST_F(NatQuarantineTest, AQuarantineAppliesOnlyToItsAddressesAndNotWithoutRecoveryPorts) {
  start_generation();
  for (const std::string_view settings :
       {"pool: '203.0.114.1'", "pool: '203.0.113.1' recovery_ports: 0"}) {
    start_generation(fmt::format("functions {{id: 1 nat {{ports: '1024-2047' {}}}}}", settings));
    EXPECT_EQ(open_mappings(1024), 1024);
  }
}

TEST_F(NatQuarantineTest, EachNewTierIsReportedBeforeTimePasses) {
  int report_count = 0;
  ledger.report_claim_change = [&] { ++report_count; };
  TestVSwitch& vswitch = start_generation();
  for (const auto& [mapping_count, expected_count] :
       {std::pair(448, 1), {1, 2}, {127, 2}, {1, 3}}) {
    open_mappings(mapping_count);
    vswitch.advance_clock(0s);
    EXPECT_EQ(report_count, expected_count);
  }
}

// FN-1227. Each pool address has the ports 2000 and 2001, and a static mapping for the first.
class RemovedStaticMappingTest : public testing::TestWithParam<uint32_t> {
 protected:
  static constexpr int kAddressCount = 8;

  void configure_nat(bool has_static_mappings, std::string settings = "") {
    for (int index = 0; has_static_mappings && index < kAddressCount; ++index) {
      settings += fmt::format(
          " static_mappings {{protocol: 'udp' inside: '10.0.0.5:{}' outside: '203.0.113.{}:2000'}}",
          80 + index, index);
    }
    ASSERT_EQ(vswitch.configure("functions {id: 1 nat {pool: '203.0.113.0/29' ports: '2000-2001' " +
                                settings + "}}"),
              absl::OkStatus());
  }
  void remove_static_mappings(const std::string& settings = "") {
    configure_nat(true, settings);
    vswitch.advance_clock(1s);
    configure_nat(false, settings);
  }
  size_t count_new_mappings() {
    subscriber_count += 200;
    return send_requests(vswitch, subscriber_count, 200).size();
  }

  TestVSwitch vswitch{.shard_count = GetParam(), .has_transfers = false};
  int subscriber_count = 0;
};

INSTANTIATE_TEST_SUITE_P(Shards, RemovedStaticMappingTest, testing::Values(1, 2));

TEST_P(RemovedStaticMappingTest, ItsPortIsHeld) {
  remove_static_mappings();
  EXPECT_EQ(count_new_mappings(), kAddressCount);
  vswitch.advance_clock(119s);
  vswitch.pipeline.recreate_functions(vswitch.drops);
  EXPECT_EQ(count_new_mappings(), 0);
  vswitch.advance_clock(3s);
  EXPECT_EQ(count_new_mappings(), kAddressCount);
}

TEST_P(RemovedStaticMappingTest, ASecondRemovalRestartsTheHold) {
  remove_static_mappings();
  vswitch.advance_clock(100s);
  remove_static_mappings();
  vswitch.advance_clock(100s);
  EXPECT_EQ(count_new_mappings(), kAddressCount);
}

TEST_P(RemovedStaticMappingTest, AHeldPortCanBecomeStaticAgain) {
  remove_static_mappings();
  vswitch.advance_clock(1s);
  configure_nat(true);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(count_delivered_replies(
                  vswitch, {build_frame({.source = "203.0.113.1", .source_port = 2000})}),
              1);
    vswitch.advance_clock(200s);
  }
}

TEST_P(RemovedStaticMappingTest, MaxHeldPortsApplies) {
  remove_static_mappings("max_held_ports: 0");
  EXPECT_EQ(count_new_mappings(), 2 * kAddressCount);
}

TEST(RenumberedNatTest, ASubscriberGetsAnAddressOfItsShardAfterASplit) {
  constexpr int kSubscriberCount = 64;
  const auto make_config = [](std::string_view pool) {
    return parse_message<proto::VSwitchConfig>(
        fmt::format("ports {{name: 'outside' link_id: 1}} ports {{name: 'inside' link_id: 2}} "
                    "functions {{id: 1 nat {{pool: '{}' timeouts {{udp_s: 2}}}}}}",
                    pool));
  };
  TestVSwitch vswitch{.shard_count = 2};
  PipelineGroup& group = vswitch.pipeline;
  ASSERT_EQ(group.get_shard(0).apply_config(make_config("198.51.100.0/28")), absl::OkStatus());
  send_requests(vswitch, 0, kSubscriberCount, {.protocol = kProtocolTcp, .flags = kTcpSyn});
  const proto::VSwitchConfig config = make_config("203.0.113.0/30");
  ASSERT_EQ(group.get_shard(0).apply_config(config), absl::OkStatus());
  send_requests(vswitch, 0, kSubscriberCount);
  vswitch.advance_clock(5s);
  ASSERT_EQ(group.add_sharding(config), absl::OkStatus());
  group.start_transfer(0, 1, BucketSet(0b1100));
  group.finish_transfer();
  ASSERT_GT(group.apply_steering_exceptions(), 0);
  group.start_transfer(0, 1, BucketSet(0b1100));
  group.finish_transfer();
  ASSERT_TRUE(group.get_buckets(1).any());
  EXPECT_EQ(count_delivered_replies(vswitch, send_requests(vswitch, 0, kSubscriberCount)),
            kSubscriberCount);
}

}  // namespace
}  // namespace zinnia::misdelivery_test
