#include "traffic/engine.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <atomic>
#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "traffic/delay_analysis.h"
#include "traffic/frame.h"
#include "traffic/reference_firewall.h"
#include "traffic/relay.h"
#include "traffic/verdict.h"
#include "traffic/worker.h"

namespace zinnia::traffic::engine_test {
namespace {

using ::testing::HasSubstr;

constexpr Duration kTimeout = 60s;
constexpr char kBasicProfile[] = "packets_per_s: 4000 persistent_flows: 50 idle_flows: 10";
constexpr char kFullProfile[] = R"(
    packets_per_s: 10000 persistent_flows: 300 idle_flows: 40 new_flows_per_s: 500
    short_flow_lifetime_s: 0.2 short_flow_packet_share: 0.2 reset_share: 0.3 keepalive_s: 0.5
    zipf_exponent: 1 heavy_flows: 2 heavy_flow_share: 0.3 ipv6_share: 0.3
    protocols {tcp: 5 udp: 3 icmp: 2} bursts {period_s: 0.1 duration_s: 0.02 factor: 3}
    unsolicited_per_s: 200 malformed_per_s: 200)";

std::map<std::string, uint64_t> list_violations(const Verdict& verdict) {
  std::map<std::string, uint64_t> counts = {{"lost", verdict.lost},
                                            {"duplicated", verdict.duplicated},
                                            {"reordered", verdict.reordered},
                                            {"corrupted", verdict.corrupted},
                                            {"cross_tenant", verdict.cross_tenant},
                                            {"denied_delivered", verdict.denied_delivered},
                                            {"state_lost", verdict.state_lost},
                                            {"mapping_changed", verdict.mapping_changed}};
  std::erase_if(counts, [](const auto& entry) { return entry.second == 0; });
  return counts;
}

using Violations = std::map<std::string, uint64_t>;

// Tenant N has its client on attachment 2N and its server on attachment 2N + 1.
class EngineTest : public ::testing::Test {
 protected:
  struct Arrival {
    size_t attachment;
    ByteVector frame;
    Packet packet;
  };
  // Returns true if it has dealt with the frame, and false to have it forwarded.
  using Tamper = std::function<bool(Arrival&)>;

  void start_relay(const std::string& profile, const Tamper& tamper, size_t tenant_count = 1,
                   bool use_tcp = false) {
    relay_.emplace(2 * tenant_count, use_tcp, [this, tamper](size_t attachment, ByteVector frame) {
      Arrival arrival = {attachment, std::move(frame)};
      parse_frame(arrival.frame, arrival.packet);
      if (!tamper || !tamper(arrival)) {
        forward_frame(arrival);
      }
    });
    tenants_.resize(tenant_count);
    for (size_t index = 0; index < tenant_count; ++index) {
      tenants_[index].set_id(index);
      ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(profile,
                                                                tenants_[index].mutable_profile()));
      proto::TrafficPath& path = *tenants_[index].add_paths();
      path.set_client(relay_->get_address(2 * index));
      path.set_server(relay_->get_address(2 * index + 1));
    }
  }

  void forward_frame(const Arrival& arrival) {
    if (!arrival.frame.empty()) {
      relay_->send_frame(arrival.attachment ^ 1, arrival.frame);
    }
  }

  Tamper make_firewall() {
    return [this](Arrival& arrival) {
      return !firewall_.allow_frame(arrival.frame, arrival.attachment % 2 == 1);
    };
  }

  // Applies `tamper` to data packets of tenant 0's client after the warm-up, until it returns true.
  Tamper tamper_once(const Tamper& tamper) {
    return [this, tamper](Arrival& arrival) {
      if (!is_running_ || has_tampered_ || arrival.attachment != 0 ||
          arrival.packet.tag.kind != PacketKind::kData) {
        return false;
      }
      has_tampered_ = tamper(arrival);
      return has_tampered_.load();
    };
  }

  static void wait_until(const std::function<bool()>& condition) {
    const Time deadline = read_clock() + kTimeout;
    while (!condition()) {
      ASSERT_LT(read_clock(), deadline);
      std::this_thread::sleep_for(1ms);
    }
  }

  static void wait_for_deliveries(Engine& engine, uint64_t count) {
    const uint64_t target = engine.get_progress().delivered + count;
    wait_until([&] { return engine.get_progress().delivered >= target; });
  }

  static std::unique_ptr<Engine> connect_engine(const std::vector<proto::TenantTraffic>& tenants,
                                                const EngineOptions& options) {
    std::unique_ptr<Engine> engine = Engine::create(tenants, options).value();
    EXPECT_EQ(engine->wait_until_connected(kTimeout), absl::OkStatus());
    return engine;
  }

  void start_engine() {
    engine_ = connect_engine(tenants_, {.thread_count = thread_count_});
    ASSERT_EQ(engine_->warm_up(kTimeout), absl::OkStatus());
    is_running_ = true;
    engine_->start_traffic();
  }

  // The waits end with their timeout only if a packet is lost.
  Verdict finish_run(Duration idle_timeout = 2s) {
    engine_->stop_traffic();
    engine_->wait_until_drained(idle_timeout);
    engine_->probe_flows(idle_timeout);
    results_ = engine_->collect_results();
    return compute_verdict(results_);
  }

  Verdict run_engine(uint64_t packet_count = 2000) {
    start_engine();
    wait_for_deliveries(*engine_, packet_count);
    return finish_run();
  }

  // The relay's threads use the members of derived fixtures, so they end first.
  void TearDown() override {
    engine_.reset();
    relay_.reset();
  }

  size_t thread_count_ = 2;
  ReferenceFirewall firewall_;
  std::atomic<bool> is_running_ = false;
  std::atomic<bool> has_tampered_ = false;
  std::vector<proto::TenantTraffic> tenants_;
  proto::TrafficResults results_;
  std::optional<Relay> relay_;
  std::unique_ptr<Engine> engine_;
};

TEST_F(EngineTest, CleanRelayOverTcpHasNoViolation) {
  start_relay(kBasicProfile, nullptr, 3, true);
  const Verdict verdict = run_engine();
  EXPECT_EQ(list_violations(verdict), Violations{});
  EXPECT_EQ(verdict.generator_dropped, 0);
  EXPECT_GE(verdict.sent, 2000);
  EXPECT_EQ(verdict.delivered, verdict.sent);
  EXPECT_EQ(verdict.probed, 3 * 60);
  EXPECT_EQ(summarize_delay(results_, {{0s, kNever}}).packet_count, verdict.sent);
  EXPECT_EQ(count_sent_packets(results_, {0s, kNever}), verdict.sent);
}

TEST_F(EngineTest, StrictFirewallDeniesOnlyWhatItMustAndCountsTheSameTotals) {
  start_relay(kFullProfile, make_firewall());
  const Verdict verdict = run_engine(15000);
  EXPECT_EQ(list_violations(verdict), Violations{});
  EXPECT_GT(verdict.new_flows, 100);
  EXPECT_EQ(verdict.probed, 300 + 40 + 100);
  EXPECT_GT(verdict.denied_sent, 0);
  EXPECT_EQ(firewall_.get_denied_count(), verdict.denied_sent);

  google::protobuf::RepeatedPtrField<proto::Flow> flows;
  std::vector<FlowTotals> counted;
  FlowTotals sum;
  for (const auto& [key, entry] : firewall_.get_entries()) {
    *flows.Add() = entry.flow;
    counted.push_back(entry.totals);
    sum = {sum.packets + entry.totals.packets, sum.bytes + entry.totals.bytes};
  }
  EXPECT_EQ(sum, (FlowTotals{verdict.sent + verdict.probed, verdict.flow_bytes}));
  const std::vector<std::optional<FlowTotals>> expected = engine_->get_flow_totals(0, flows);
  size_t known_count = 0;
  for (size_t index = 0; index < counted.size(); ++index) {
    known_count += expected[index] ? 1 : 0;
    counted[index].is_permanent = expected[index].value_or(FlowTotals{}).is_permanent;
    EXPECT_EQ(expected[index].value_or(counted[index]), counted[index]);
  }
  EXPECT_GT(known_count, verdict.probed);
  EXPECT_EQ(std::ranges::count(counted, true, &FlowTotals::is_permanent), 300 + 40);
}

TEST_F(EngineTest, OneWayTcpFlowStaysWithinItsWindow) {
  start_relay(R"(packets_per_s: 5000 persistent_flows: 1 reverse_share: 0 protocols {tcp: 1}
                 sizes {bytes: 9001})",
              make_firewall());
  EXPECT_EQ(list_violations(run_engine(8000)), Violations{});
}

TEST_F(EngineTest, KeepalivesReachEveryFlowExceptIdleOnes) {
  std::set<uint32_t> flows;
  start_relay(R"(persistent_flows: 40 idle_flows: 10 new_flows_per_s: 0.001
                 short_flow_lifetime_s: 20000 keepalive_s: 0.05 protocols {udp: 1})",
              [&](Arrival& arrival) {
                if (arrival.packet.tag.kind == PacketKind::kData) {
                  flows.insert(arrival.packet.tag.flow);
                }
                return false;
              });
  EXPECT_EQ(list_violations(run_engine(60)), Violations{});
  EXPECT_EQ(flows.size(), 40 + 20);
  EXPECT_EQ(flows.lower_bound(40), flows.find(50));
}

TEST_F(EngineTest, CatchesLostPacketAndReportsItsSendTime) {
  std::atomic<Time> send_time;
  start_relay(kBasicProfile, tamper_once([&](Arrival& arrival) {
                send_time = arrival.packet.tag.time * kTick;
                return true;
              }));
  const Verdict verdict = run_engine();
  EXPECT_EQ(list_violations(verdict), (Violations{{"lost", 1}}));
  const Time time = send_time;
  EXPECT_EQ(count_lost_outside(verdict, {{time, time + kTick + 1ns}}), 0);
  EXPECT_EQ(count_lost_outside(verdict, {{time + 200us, kNever}, {0s, time - 200us}}), 1);
  EXPECT_EQ(count_lost_outside(verdict, {{0s, kNever, {7}}}), 1);
}

TEST_F(EngineTest, CatchesLossOfTheLastPackets) {
  std::atomic<uint64_t> dropped_count = 0;
  start_relay(kBasicProfile, [&](Arrival& arrival) {
    return is_running_ && arrival.attachment == 0 && ++dropped_count > 0;
  });
  const Verdict verdict = run_engine(500);
  EXPECT_GT(dropped_count, 0);
  EXPECT_EQ(list_violations(verdict), (Violations{{"lost", dropped_count}}));
}

TEST_F(EngineTest, CatchesDuplicatedPacket) {
  start_relay(kBasicProfile, tamper_once([&](Arrival& arrival) {
                forward_frame(arrival);
                forward_frame(arrival);
                return true;
              }));
  EXPECT_EQ(list_violations(run_engine()), (Violations{{"duplicated", 1}}));
}

// One tenant with two lanes and three paths, and so three threads, on each side.
class ParallelPortTest : public EngineTest {
 protected:
  void start_lanes(const std::string& profile, const Tamper& tamper) {
    const auto serve_lane = [this, tamper](Arrival& arrival) {
      const std::optional<LaneRecord> request = parse_lane_record(arrival.frame);
      if (!request) {
        return tamper(arrival);
      }
      if (request->type == LaneRecord::Type::kFlush) {
        relay_->send_frame(arrival.attachment, arrival.frame);
        return true;
      }
      for (const LaneRecord::Type type : {LaneRecord::Type::kOpen, LaneRecord::Type::kStart}) {
        const EncodedLaneRecord record = encode_lane_record({type, arrival.attachment + 1, 1});
        relay_->send_frame(arrival.attachment, Bytes(record).subspan(kRecordHeaderSize));
      }
      return true;
    };
    start_relay(profile, serve_lane, 2);
    proto::TrafficPath path = tenants_[0].paths(0);
    path.set_client("lanes:" + path.client() + "," + tenants_[1].paths(0).client());
    path.set_server("lanes:" + path.server() + "," + tenants_[1].paths(0).server());
    tenants_.resize(1);
    tenants_[0].clear_paths();
    for (int count = 0; count < 3; ++count) {
      *tenants_[0].add_paths() = path;
    }
    thread_count_ = 6;
  }
};

TEST_F(ParallelPortTest, StrictFirewallSeesEveryPacket) {
  start_lanes(kFullProfile, make_firewall());
  const Verdict verdict = run_engine(5000);
  EXPECT_EQ(list_violations(verdict), Violations{});
  EXPECT_EQ(verdict.delivered, verdict.sent);
  EXPECT_EQ(firewall_.get_denied_count(), verdict.denied_sent);
  EXPECT_EQ(std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/task"),
                                  [](const std::filesystem::path& task) {
                                    std::string name;
                                    std::ifstream(task / "comm") >> name;
                                    return name == "traffic";
                                  }),
            6);
}

TEST_F(ParallelPortTest, CatchesALostADuplicatedAndACorruptedPacketOfEachPath) {
  std::array<int, 3> counts{};
  start_lanes(kBasicProfile, [&](Arrival& arrival) {
    if (!is_running_ || arrival.packet.tag.kind != PacketKind::kData) {
      return false;
    }
    const int count = ++counts.at(arrival.packet.tag.flow % 3);
    if (count == 2) {
      forward_frame(arrival);
    } else if (count == 3) {
      arrival.frame[0] ^= 1;
    }
    return count == 1;
  });
  EXPECT_EQ(list_violations(run_engine()),
            (Violations{{"lost", 6}, {"duplicated", 3}, {"corrupted", 3}}));
}

class ReorderTest : public EngineTest {
 protected:
  // Swaps two consecutive packets of one stream that are, or are not, of the same flow.
  Verdict run_with_swap(bool is_same_flow) {
    start_relay("packets_per_s: 4000 persistent_flows: 3",
                tamper_once([this, is_same_flow](Arrival& arrival) {
                  return hold_or_swap(arrival, is_same_flow);
                }));
    return run_engine();
  }

 private:
  bool hold_or_swap(Arrival& arrival, bool is_same_flow) {
    if (held_ && (held_->packet.tag.flow == arrival.packet.tag.flow) == is_same_flow) {
      forward_frame(arrival);
      forward_frame(*held_);
      return true;
    }
    // The caller forwards the previously held packet instead of this one.
    if (held_) {
      std::swap(arrival, *held_);
    } else {
      held_ = arrival;
      arrival.frame.clear();
    }
    return false;
  }

  std::optional<Arrival> held_;
};

TEST_F(ReorderTest, CatchesReorderingWithinAFlow) {
  EXPECT_EQ(list_violations(run_with_swap(true)), (Violations{{"reordered", 1}}));
}

TEST_F(ReorderTest, AllowsReorderingBetweenFlows) {
  EXPECT_EQ(list_violations(run_with_swap(false)), Violations{});
  EXPECT_TRUE(has_tampered_);
}

TEST_F(EngineTest, CatchesCorruptedPacket) {
  start_relay(kBasicProfile, tamper_once([&](Arrival& arrival) {
                arrival.frame.back() ^= 0x10;
                forward_frame(arrival);
                return true;
              }));
  EXPECT_EQ(list_violations(run_engine()), (Violations{{"corrupted", 1}, {"lost", 1}}));
}

TEST_F(EngineTest, CatchesCrossTenantPacketWithAnIdenticalTuple) {
  const Tamper copy_to_other_tenant = tamper_once([&](Arrival& arrival) {
    forward_frame(arrival);
    relay_->send_frame(3, arrival.frame);
    return true;
  });
  start_relay(kBasicProfile, copy_to_other_tenant, 2);
  EXPECT_EQ(list_violations(run_engine()), (Violations{{"cross_tenant", 1}}));
  EXPECT_EQ(compute_verdict(results_, 1).cross_tenant, 1);
}

TEST_F(EngineTest, CatchesLostEntryOfAnIdleFlow) {
  start_relay("idle_flows: 30", [&, firewall = make_firewall()](Arrival& arrival) {
    if (is_running_ && !has_tampered_.exchange(true)) {
      firewall_.get_entries().erase(firewall_.get_entries().begin());
    }
    return firewall(arrival);
  });
  const Verdict verdict = run_engine(0);
  EXPECT_EQ(verdict.probed, 30);
  EXPECT_EQ(list_violations(verdict), (Violations{{"state_lost", 1}}));
}

TEST_F(EngineTest, CatchesPacketsThatMustBeDenied) {
  start_relay(kFullProfile, nullptr);
  const Verdict verdict = run_engine();
  EXPECT_EQ(list_violations(verdict), (Violations{{"denied_delivered", verdict.denied_sent}}));
}

TEST_F(EngineTest, FlowWithLostOpeningPacketIsNotLive) {
  std::atomic<uint64_t> dropped_count = 0;
  start_relay("new_flows_per_s: 1000 short_flow_lifetime_s: 0.05",
              [&, firewall = make_firewall()](Arrival& arrival) {
                const Tag& tag = arrival.packet.tag;
                const bool is_dropped =
                    is_running_ && tag.kind == PacketKind::kOpen && tag.flow % 2 == 0;
                dropped_count += is_dropped ? 1 : 0;
                return is_dropped || firewall(arrival);
              });
  const Verdict verdict = run_engine(1000);
  EXPECT_EQ(list_violations(verdict), (Violations{{"lost", dropped_count}}));
  EXPECT_EQ(verdict.probed, 25);
}

class TranslationTest : public EngineTest {
 protected:
  // A NAT that adds 10,000 to client ports, and drops replies to ports that it did not assign.
  Verdict run_with_nat(const std::string& profile, bool changes_one_mapping) {
    start_relay(profile, [this, changes_one_mapping](Arrival& arrival) {
      uint16_t& port = arrival.packet.tuple.client_port;
      if (!arrival.packet.is_reverse) {
        port += changes_one_mapping && is_running_ && arrival.packet.tag.flow == 5 ? 20000 : 10000;
      } else if (port < 10000) {
        return true;
      } else {
        port -= 10000;
      }
      build_frame(arrival.packet, arrival.frame.data());
      return false;
    });
    return run_engine();
  }
};

TEST_F(TranslationTest, RepliesUseTheObservedTuple) {
  EXPECT_EQ(list_violations(run_with_nat(kBasicProfile + std::string(" translated: true"), false)),
            Violations{});
}

TEST_F(TranslationTest, CatchesChangedMapping) {
  EXPECT_EQ(list_violations(run_with_nat(kBasicProfile + std::string(" translated: true"), true)),
            (Violations{{"mapping_changed", 1}}));
}

TEST_F(EngineTest, PathsShareAServerAttachment) {
  start_relay(
      kBasicProfile,
      [&](Arrival& arrival) {
        const size_t path = arrival.packet.tuple.client_address >> 16 & 0xff;
        relay_->send_frame(arrival.packet.is_reverse ? 2 * path : 1, arrival.frame);
        return true;
      },
      2);
  tenants_[0].add_paths()->set_client(tenants_[1].paths(0).client());
  tenants_[0].mutable_paths(1)->set_server(tenants_[0].paths(0).server());
  tenants_.pop_back();
  const Verdict verdict = run_engine();
  EXPECT_EQ(list_violations(verdict), Violations{});
  EXPECT_EQ(verdict.probed, 60);
  EXPECT_EQ(results_.receivers_size(), 4);
}

TEST_F(EngineTest, ReconnectsAndKeepsFrameBoundaries) {
  start_relay("packets_per_s: 4000 persistent_flows: 50 reverse_share: 0", nullptr);
  start_engine();
  for (size_t round = 0; round < 4; ++round) {
    relay_->close_connection(round % 2);
    wait_for_deliveries(*engine_, 500);
  }
  Violations violations = list_violations(finish_run());
  violations.erase("lost");
  EXPECT_EQ(violations, Violations{});
}

TEST_F(EngineTest, SeparateSidesMergeTheirResults) {
  start_relay(kFullProfile, make_firewall());
  const Time origin = read_clock();
  const auto servers = connect_engine(tenants_, {.run_clients = false, .origin = origin});
  const auto clients = connect_engine(tenants_, {.run_servers = false, .origin = origin});
  ASSERT_EQ(clients->warm_up(kTimeout), absl::OkStatus());
  const auto wait_until_drained = [&] {
    wait_until([&] {
      const Progress client = clients->get_progress();
      const Progress server = servers->get_progress();
      return client.sent == server.delivered && server.sent == client.delivered &&
             server.probes_sent == client.probes_delivered;
    });
  };
  wait_until_drained();
  servers->start_traffic();
  clients->start_traffic();
  wait_for_deliveries(*clients, 2000);
  servers->stop_traffic();
  clients->stop_traffic();
  wait_until_drained();
  servers->probe_flows(100ms);
  wait_until_drained();

  proto::TrafficResults results = clients->collect_results();
  EXPECT_FALSE(compute_verdict(results).is_valid());
  results.MergeFrom(servers->collect_results());
  EXPECT_EQ(list_violations(compute_verdict(results)), Violations{});
  EXPECT_EQ(compute_verdict(results).probed, 440);
}

TEST_F(EngineTest, PacketsThatArriveAfterTheCollectionAreLostAndNotCorrupted) {
  start_relay(kBasicProfile, nullptr);
  const auto servers = connect_engine(tenants_, {.run_clients = false});
  const auto clients = connect_engine(tenants_, {.run_servers = false});
  proto::TrafficResults results = servers->collect_results();
  EXPECT_NE(clients->warm_up(500ms), absl::OkStatus());
  results.MergeFrom(clients->collect_results());
  const Verdict verdict = compute_verdict(results);
  EXPECT_EQ(list_violations(verdict), (Violations{{"lost", verdict.sent}}));
}

TEST_F(EngineTest, RunIsInvalidIfPacketsNeverReachTheSocket) {
  start_relay(kBasicProfile, nullptr);
  relay_.reset();
  engine_ = Engine::create(tenants_, {}).value();
  EXPECT_THAT(engine_->wait_until_connected(20ms).ToString(), HasSubstr("No such file"));
  EXPECT_THAT(engine_->warm_up(20ms).ToString(), HasSubstr("0 of 60 flows"));
  EXPECT_THAT(finish_run(20ms).invalid_reason, HasSubstr("could not write"));
}

TEST_F(EngineTest, RunIsInvalidIfTheGeneratorFallsBehind) {
  start_relay("packets_per_s: 1e9 persistent_flows: 1000 protocols {udp: 1} sizes {bytes: 64}",
              [&](Arrival& /*arrival*/) { return is_running_.load(); });
  start_engine();
  wait_until([&] { return engine_->get_progress().sent > 10000; });
  const Verdict verdict = finish_run(20ms);
  EXPECT_LT(verdict.scheduled_sent, verdict.scheduled / 2);
  EXPECT_FALSE(verdict.is_valid());
}

TEST_F(EngineTest, RejectsBadTenants) {
  start_relay(kBasicProfile, nullptr, 2);
  const auto get_error = [&](const std::function<void(proto::TenantTraffic&)>& edit) {
    std::vector<proto::TenantTraffic> tenants = tenants_;
    edit(tenants[1]);
    return Engine::create(tenants, {}).status().ToString();
  };
  EXPECT_THAT(get_error([](auto& tenant) { tenant.set_id(0); }), HasSubstr("used twice"));
  EXPECT_THAT(get_error([](auto& tenant) { tenant.clear_paths(); }), HasSubstr("paths"));
  EXPECT_THAT(get_error([](auto& tenant) { tenant.mutable_paths(0)->set_client("lan"); }),
              HasSubstr("HOST:PORT"));
  EXPECT_THAT(get_error([&](auto& tenant) { *tenant.mutable_paths(0) = tenants_[0].paths(0); }),
              HasSubstr("two tenants"));
  EXPECT_THAT(get_error([](auto& tenant) { tenant.mutable_profile()->set_ipv6_share(2); }),
              HasSubstr("tenant 1: ipv6_share: 2 is outside"));
}

}  // namespace
}  // namespace zinnia::traffic::engine_test
