// The state that a bucket transfer must treat specially. The tests in tests/function also run under
// random transfers.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "function/forwarding_fixture.h"
#include "function/nat/nat_log.h"
#include "packet/fragment.h"
#include "packet/ip_address.h"
#include "packet/reply.h"

namespace zinnia::transferred_state_test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr int kHostCount = 40;
const BucketSet kAllBuckets = ~BucketSet();

FrameSpec make_request(int host_index, uint16_t port = 1000) {
  return {.source = fmt::format("10.0.0.{}", host_index + 1), .source_port = port};
}

PacketView parse_view(ByteVector& frame) {
  PacketView view;
  EXPECT_EQ(view.parse_frame(frame), ParseResult::kOk);
  return view;
}

// The vswitch starts without shards.
class TransferredStateTest : public testing::Test {
 protected:
  static proto::VSwitchConfig parse_config(const std::string& text) {
    return parse_message<proto::VSwitchConfig>("ports {name: 'outside'} ports {name: 'inside'} " +
                                               text);
  }
  void add_sharding(const std::string& text) {
    ASSERT_EQ(group.add_sharding(parse_config(text)), absl::OkStatus());
  }
  void transfer_buckets(uint32_t source, uint32_t target, const BucketSet& buckets = kAllBuckets) {
    group.start_transfer(source, target, buckets);
    group.finish_transfer();
  }
  ByteVector forward_packet(uint32_t port, const FrameSpec& spec) {
    return process_frame(vswitch, port, build_frame(spec)).at(0).second;
  }
  proto::FunctionStatistics read_statistics(int function_index = 0) {
    google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
    group.read_statistics(statistics);
    return statistics[function_index];
  }

  TestVSwitch vswitch{3};
  PipelineGroup& group = vswitch.pipeline;
};

TEST_F(TransferredStateTest, CopiesCountTowardNoLimitAndAreNotListed) {
  add_sharding("limits {flows: 60} functions {id: 1 meter {idle_timeout_s: 1}}");
  int flow_number = 0;
  for (const auto& [source, target, is_aborted] :
       {std::tuple(0, 1, true), {0, 1, false}, {1, 2, false}, {2, 0, true}, {2, 0, false}}) {
    group.start_transfer(source, target, kAllBuckets, is_aborted);
    // About 40 flows exist, and they start and expire on both sides of the scan's cursor.
    while (flow_number < 40 || group.advance_transfer(2)) {
      ++flow_number;
      ASSERT_EQ(vswitch.send_packet(kInside, make_request(flow_number % kHostCount, flow_number)),
                "forwarded");
      vswitch.advance_clock(50ms);
      const uint32_t owner = group.get_buckets(source).any() ? source : target;
      ASSERT_EQ(read_statistics().flow_count(),
                group.get_store(owner).find_table({1, 0})->get_entry_count());
      ASSERT_LE(vswitch.read_flows().size(), 22);
    }
  }
}

TEST_F(TransferredStateTest, ARecoveredShardListsNoFlowsOfItsFormerBuckets) {
  add_sharding("functions {id: 1 meter {}}");
  for (int index = 0; index < kHostCount; ++index) {
    forward_packet(kInside, make_request(index));
  }
  const ByteVector outdated_entries = vswitch.take_changes();
  transfer_buckets(0, 1, kAllBuckets << 128);
  ASSERT_TRUE(vswitch.store.apply_changes(outdated_entries));
  vswitch.store.set_state_loss(Time{}, 1);
  EXPECT_THAT(vswitch.read_flows(), SizeIs(kHostCount));
}

TEST_F(TransferredStateTest, TheLastReportOfTheSourceDoesNotCountTheTransferredFlowsAgain) {
  HeapPageAllocator allocator;
  std::array stores{StateStore(allocator), StateStore(allocator)};
  SharedValues source(stores[0], 0);
  SharedValues target(stores[1], 1);
  const auto report_count = [&](uint64_t count) {
    source.share_count({}, count, 100);
    ASSERT_TRUE(target.apply_report(source.take_report(false)));
  };
  const std::array<uint8_t, 2> owners = {0, 1};
  target.set_owners(owners, std::nullopt);
  report_count(80);
  EXPECT_EQ(target.share_count({}, 10, 100), 80);
  target.set_owners(owners, 0);
  EXPECT_EQ(target.share_count({}, 40, 100), 50);
  EXPECT_EQ(target.share_count({}, 45, 100), 50);
  report_count(52);
  EXPECT_EQ(target.share_count({}, 45, 100), 52);
}

TEST_F(TransferredStateTest, AMergeAddsTheCountsOfRulesAndOfIcmpErrors) {
  add_sharding(
      "functions {id: 1 firewall {rules {action: ACTION_ALLOW}}} functions {id: 2 meter {}}");
  transfer_buckets(0, 1, kAllBuckets << 128);
  for (int index = 0; index < kHostCount; ++index) {
    ByteVector frame = forward_packet(kInside, {.destination = fmt::format("192.0.2.{}", index)});
    EXPECT_EQ(
        vswitch.send_frame(kOutside, make_icmp_error(parse_view(frame), IcmpError::kTimeExceeded,
                                                     ByteVector{9, 9, 9, 9})),
        "forwarded");
  }
  transfer_buckets(1, 0);
  group.get_store(1).drop_all_tables();
  EXPECT_EQ(read_statistics().counters().at("rules[0]"), kHostCount);
  const auto flows = vswitch.read_flows();
  EXPECT_THAT(flows, testing::Contains(
                         testing::AllOf(testing::Property(&proto::Flow::source, "9.9.9.9"),
                                        testing::Property(&proto::Flow::packets, kHostCount))));
}

TEST_F(TransferredStateTest, WaitingFragmentsCompleteOrTimeOutOnce) {
  add_sharding("functions {id: 1 policer {per_subscriber: true from_inside {packets_per_s: 99}}}");
  std::vector<std::vector<ByteVector>> datagrams(kHostCount);
  for (int index = 0; index < kHostCount; ++index) {
    FrameSpec spec = make_request(index);
    spec.payload_size = 2000;
    ByteVector frame = build_frame(index % 2 == kInside ? spec : spec.make_reply());
    split_datagram(parse_view(frame), 1500, 0, datagrams[index]);
    EXPECT_THAT(process_frame(vswitch, index % 2, datagrams[index][0]), IsEmpty());
  }
  transfer_buckets(0, 1, kAllBuckets << 128);
  vswitch.advance_clock(14s);
  for (int index = 0; index < kHostCount / 2; ++index) {
    EXPECT_THAT(process_frame(vswitch, index % 2, datagrams[index][1]), SizeIs(2));
  }
  for (group.start_transfer(1, 0, kAllBuckets); group.advance_transfer(1);) {
    vswitch.advance_clock(50ms);
  }
  EXPECT_EQ(vswitch.drops.get_count(proto::DROP_REASON_FRAGMENT_TIMEOUT), kHostCount / 2);
}

// FN-862
TEST_F(TransferredStateTest, ManyTransfersShortenNoReassemblyTimeout) {
  add_sharding("functions {id: 1 meter {}}");
  std::vector<std::vector<ByteVector>> datagrams(kHostCount);
  for (int index = 0; index < kHostCount; ++index) {
    FrameSpec spec = make_request(index);
    spec.payload_size = 2000;
    ByteVector frame = build_frame(spec);
    split_datagram(parse_view(frame), 1500, 0, datagrams[index]);
    EXPECT_THAT(process_frame(vswitch, kInside, datagrams[index][0]), IsEmpty());
  }
  for (int round = 0; round < 6; ++round) {
    transfer_buckets(0, 1 + (round % 2), kAllBuckets << 64);
    vswitch.advance_clock(2499ms);
    transfer_buckets(1 + (round % 2), 0);
  }
  for (int index = 0; index < kHostCount; ++index) {
    vswitch.advance_clock(index == kHostCount / 2 ? 100ms : 0ms);
    EXPECT_THAT(process_frame(vswitch, kInside, datagrams[index][1]),
                SizeIs(index < kHostCount / 2 ? 2 : 0));
  }
}

TEST_F(TransferredStateTest, AnAddressRepeatsNoIdentification) {
  add_sharding("functions {id: 1 nat {pool: '203.0.113.0/30'}}");
  std::set<uint16_t> identifications;
  for (uint32_t source = 0; source < 3; ++source) {
    for (int count = 0; count < 1000; ++count) {
      identifications.insert(load_be16(&forward_packet(kInside, {.payload_size = 1000})[18]));
    }
    transfer_buckets(source, (source + 1) % 3);
  }
  EXPECT_EQ(identifications.size(), 3000);
}

TEST_F(TransferredStateTest, AMergeAppendsTheMappingLogAndDisplacesNoRecord) {
  add_sharding("functions {id: 1 nat {pool: '203.0.113.0/30' log_records: 600}}");
  for (const uint32_t source : {0, 1, 2}) {
    for (int index = 0; index < 600; ++index) {
      forward_packet(kInside, make_request(source, index + 1));
    }
    group.run_timers(vswitch.clock += 1s);
    // The first shard keeps a bucket without subscribers, and so its log.
    BucketSet buckets;
    for (int host = 0; host < 3; ++host) {
      buckets.set(group.get_shard(0).get_shard()->get_steering().get_bucket(
          Bytes(build_frame(make_request(host))), Side::kInside));
    }
    transfer_buckets(source, (source + 1) % 3, buckets);
  }
  proto::MappingLogPage page;
  group.find_mapping_log("")->read_records(1, 2000, vswitch.clock, page);
  ASSERT_EQ(page.records_size(), 1800);
  for (int index = 0; index < page.records_size(); ++index) {
    const proto::MappingRecord& record = page.records(index);
    EXPECT_EQ(record.sequence(), index + 1);
    EXPECT_EQ(record.inside_port(), index % 600 + 1);
    EXPECT_EQ(record.age_s(), 3 - index / 600);
    EXPECT_EQ(record.former_shard_index(), index / 600);
    EXPECT_EQ(record.former_sequence(), std::max(index - 599, 0));
  }
  // The merge has not committed.
  group.find_mapping_log("")->read_records(1, 0, vswitch.clock, page, vswitch.clock);
  EXPECT_EQ(page.end_sequence(), 601);
}

TEST_F(TransferredStateTest, SubscribersKeepThePoolAddressesThatTheyHadWithoutShards) {
  const auto make_config = [](const char* pool) {
    return fmt::format(
        "functions {{id: 1 {0}}} functions {{id: 2 nat {{pool: '{1}'}}}} functions {{id: 3 {0}}}",
        "firewall {rules {action: ACTION_ALLOW from: 'inside'}}", pool);
  };
  ASSERT_EQ(group.get_shard(0).apply_config(parse_config(make_config("203.0.113.1"))),
            absl::OkStatus());
  std::vector<std::pair<FrameSpec, FrameSpec>> flows;
  const auto open_flows = [&](uint16_t port) {
    for (int index = 0; index < kHostCount; ++index) {
      const ByteVector frame = forward_packet(kInside, make_request(index, port));
      const FrameSpec translated{.source = format_ip_address(Bytes(frame).subspan(26, 4)),
                                 .source_port = load_be16(&frame[34])};
      EXPECT_EQ(translated.source, "203.0.113.1");
      flows.emplace_back(make_request(index, port), translated);
    }
  };
  open_flows(1);
  add_sharding(make_config("203.0.113.0/30"));
  for (const auto& [target, buckets] : {std::pair(1, 0b1100), {2, 0b0010}}) {
    transfer_buckets(0, target, buckets);
    EXPECT_TRUE(group.get_buckets(target).none());
    EXPECT_GT(group.apply_steering_exceptions(), 0);
    transfer_buckets(0, target, buckets);
    EXPECT_EQ(group.get_buckets(target), buckets);
    open_flows(1 + target);
    for (const auto& [request, translated] : flows) {
      EXPECT_EQ(forward_packet(kOutside, translated.make_reply()),
                build_frame(request.make_reply()));
    }
  }
}

class TransferredBalancerTest : public TransferredStateTest {
 protected:
  static std::string make_config(std::string_view settings) {
    return fmt::format("functions {{id: 1 load_balancer {{services {{{} {}}}}}}}",
                       "address: '192.0.2.1' port: 80 backends {address: '10.1.0.1'}", settings);
  }
  // Returns the last byte of each client's backend.
  std::vector<int> send_requests(uint32_t port = kOutside, uint16_t source_port = 1000) {
    std::vector<int> backends(kHostCount);
    for (int index = 0; index < kHostCount; ++index) {
      backends[index] = forward_packet(port, make_request(index + 100 * port, source_port))[33];
    }
    return backends;
  }
};

TEST_F(TransferredBalancerTest, ANewShardContinuesTheDrainOfARemovedBackend) {
  add_sharding(make_config("protocol: 'udp' drain_timeout_s: 20 backends {address: '10.1.0.2'}"));
  const std::vector<int> backends = send_requests();
  ASSERT_EQ(vswitch.configure(make_config("protocol: 'udp' drain_timeout_s: 20")),
            absl::OkStatus());
  group.run_timers(vswitch.clock);
  group.run_timers(vswitch.clock += 10s);
  transfer_buckets(0, 1);
  vswitch.advance_clock(9s);
  EXPECT_EQ(send_requests(), backends);
  const proto::FunctionStatistics statistics = read_statistics();
  ASSERT_THAT(statistics.backends(), SizeIs(2));
  for (const proto::BackendStatistics& backend : statistics.backends()) {
    const auto count = std::ranges::count(backends, backend.draining() ? 2 : 1);
    EXPECT_EQ(backend.flow_count(), count);
    EXPECT_EQ(backend.packets(), 2 * count);
  }
  vswitch.advance_clock(2s);
  EXPECT_THAT(send_requests(), Each(1));
}

TEST_F(TransferredBalancerTest, ClientsOnBothSidesKeepTheirAffinity) {
  add_sharding(
      make_config("protocol: 'udp' affinity_timeout_s: 60 backends {address: '10.1.0.2'}"));
  const std::array backends = {send_requests(kOutside), send_requests(kInside)};
  for (const uint32_t target : {1, 2}) {
    transfer_buckets(0, target, target == 1 ? kAllBuckets << 128 : kAllBuckets);
    EXPECT_THAT(backends,
                ElementsAre(send_requests(kOutside, target), send_requests(kInside, target)));
  }
}

TEST_F(TransferredBalancerTest, TheTargetTakesTheReplyToACheckAndSendsTheNextOne) {
  add_sharding(make_config("protocol: 'udp' health_check {interval_s: 1 fall: 1}"));
  for (uint32_t round = 0; round < 6; ++round, vswitch.clock += 1s) {
    std::vector<SentFrame> checks;
    while (group.get_next_timer(vswitch.clock) <= vswitch.clock) {
      std::ranges::move(copy_outputs(group.run_timers(vswitch.clock)), std::back_inserter(checks));
    }
    ASSERT_THAT(checks, SizeIs(1));
    transfer_buckets(round % 3, (round + 1) % 3);
    process_frame(vswitch, kInside, make_echo_reply(parse_view(checks[0].second)));
  }
  EXPECT_EQ(vswitch.drops.get_total(), 0);
  EXPECT_EQ(read_statistics().backends(0).health(), "healthy");
}

TEST_F(TransferredBalancerTest, TransfersAddNoCheckToAnInterval) {
  add_sharding(make_config("protocol: 'udp' health_check {interval_s: 1}"));
  const auto run_timers = [&] {
    std::vector<SentFrame> checks;
    while (group.get_next_timer(vswitch.clock) <= vswitch.clock) {
      std::ranges::move(copy_outputs(group.run_timers(vswitch.clock)), std::back_inserter(checks));
    }
    return checks;
  };
  std::vector<SentFrame> checks = run_timers();
  ASSERT_THAT(checks, SizeIs(1));
  transfer_buckets(0, 1);
  process_frame(vswitch, kInside, make_echo_reply(parse_view(checks[0].second)));
  EXPECT_THAT(run_timers(), IsEmpty());
  transfer_buckets(1, 2);
  EXPECT_THAT(run_timers(), IsEmpty());
  vswitch.clock += 1s;
  EXPECT_THAT(run_timers(), SizeIs(1));
}

TEST_F(TransferredBalancerTest, AFlowKeepsTheMacAddressesOfItsClient) {
  add_sharding(make_config("protocol: 'tcp' drain_timeout_s: 1"));
  const ByteVector client = {10, 0, 0, 1};
  const ByteVector service = {192, 0, 2, 1};
  const ByteVector backend = {10, 1, 0, 1};
  ByteVector syn = make_tcp_segment({client, service}, {1000, 80, 100, 0, kTcpSyn});
  syn[11] = 0x77;
  process_frame(vswitch, kOutside, syn);
  process_frame(vswitch, kInside,
                make_tcp_segment({backend, client}, {80, 1000, 500, 101, kTcpSyn | kTcpAck}));
  process_frame(vswitch, kOutside,
                make_tcp_segment({client, service}, {1000, 80, 101, 501, kTcpAck}));
  transfer_buckets(0, 1);
  ASSERT_EQ(vswitch.configure(make_config("protocol: 'udp'")), absl::OkStatus());
  std::vector<SentFrame> keep_alives;
  while ((vswitch.clock += 10ms) < 3s) {
    std::ranges::move(copy_outputs(group.run_timers(vswitch.clock)),
                      std::back_inserter(keep_alives));
  }
  ASSERT_THAT(keep_alives, SizeIs(1));
  EXPECT_EQ(keep_alives[0].second[5], 0x77);
}

}  // namespace
}  // namespace zinnia::transferred_state_test
