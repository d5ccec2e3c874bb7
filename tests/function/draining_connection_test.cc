// TCP connections of a load balancer's backend that drains.
#include <fmt/format.h>

#include "function/forwarding_fixture.h"
#include "packet/reply.h"
#include "state/table.h"

namespace zinnia::draining_connection_test {
namespace {

class DrainingConnectionTest : public testing::Test {
 protected:
  static constexpr std::array<uint8_t, 4> kClient{198, 51, 100, 1};
  static constexpr std::array<uint8_t, 4> kService{192, 0, 2, 1};
  static constexpr std::array<uint8_t, 12> kMacAddresses{2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2};
  static constexpr uint32_t kNewSequence = 1U << 30;

  // Opens a connection to backend 1, which then drains for 300 s.
  void SetUp() override {
    configure_backends("backends {address: '10.0.0.1'}");
    ASSERT_EQ(send_request(kTcpSyn, 100, 0), 1);
    ASSERT_TRUE(send_response(1, kTcpSyn | kTcpAck, 500, 101));
    ASSERT_EQ(send_request(kTcpAck, 101, 501), 1);
    configure_backends("backends {address: '10.0.0.1' drain: true} backends {address: '10.0.0.2'}");
  }

  void configure_backends(const std::string& backends) {
    ASSERT_EQ(
        vswitch.configure(fmt::format("functions {{id: 1 load_balancer {{services {{"
                                      "protocol: 'tcp' address: '192.0.2.1' port: 80 {}}}}}}}",
                                      backends)),
        absl::OkStatus());
  }

  // Returns the last byte of the address of the backend that the segment reaches, or 0.
  int send_request(uint8_t flags, uint32_t sequence, uint32_t acknowledgement) {
    ByteVector frame =
        make_tcp_segment({kClient, kService, 0}, {1000, 80, sequence, acknowledgement, flags});
    std::ranges::copy(kMacAddresses, frame.begin());
    const auto outputs = process_frame(vswitch, kOutside, frame);
    return outputs.size() == 1 && outputs[0].first == kInside ? outputs[0].second[33] : 0;
  }

  // Returns true if the client gets the segment from the service's address.
  bool send_response(uint8_t host, uint8_t flags, uint32_t sequence, uint32_t acknowledgement) {
    const std::array<uint8_t, 4> backend{10, 0, 0, host};
    const auto outputs = process_frame(
        vswitch, kInside,
        make_tcp_segment({backend, kClient, 0}, {80, 1000, sequence, acknowledgement, flags}));
    return outputs.size() == 1 && outputs[0].first == kOutside &&
           std::ranges::equal(Bytes(outputs[0].second).subspan(26, 4), kService);
  }

  void start_handshake() {
    ASSERT_EQ(send_request(kTcpSyn, kNewSequence, 0), 2);
    ASSERT_TRUE(send_response(2, kTcpSyn | kTcpAck, kNewSequence, kNewSequence + 1));
  }

  void expect_keep_alive_to_client() {
    // Only the tables remain, as on another replica.
    vswitch.pipeline.recreate_functions(vswitch.drops);
    std::vector<SentFrame> outputs;
    while (outputs.empty() && vswitch.clock < 400s) {
      vswitch.clock = vswitch.pipeline.get_next_timer(vswitch.clock);
      outputs = copy_outputs(vswitch.pipeline.run_timers(vswitch.clock));
    }
    ASSERT_EQ(outputs.size(), 1);
    EXPECT_EQ((load<std::array<uint8_t, 12>>(outputs[0].second.data())),
              (std::array<uint8_t, 12>{2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1}));
  }

  TestVSwitch vswitch;
};

TEST_F(DrainingConnectionTest, SurvivesForgedSyns) {
  for (const Duration idle_time : {0s, 100s}) {
    start_handshake();
    start_handshake();
    vswitch.advance_clock(idle_time);
    EXPECT_TRUE(send_response(1, kTcpAck, 501, 101));
    EXPECT_EQ(send_request(kTcpAck, 101, 501), 1);
    EXPECT_TRUE(send_response(1, kTcpAck, 501, 101));
    EXPECT_EQ(vswitch.read_flows().size(), 1);
  }
}

TEST_F(DrainingConnectionTest, SurvivesAForgedSynAndItsReset) {
  start_handshake();
  EXPECT_EQ(send_request(kTcpRst, kNewSequence + 1, 0), 2);
  EXPECT_EQ(send_request(kTcpAck, 101, 501), 1);
}

TEST_F(DrainingConnectionTest, ACompleteHandshakeReplacesIt) {
  start_handshake();
  EXPECT_EQ(send_request(kTcpAck, kNewSequence + 1, kNewSequence + 1), 2);
  EXPECT_EQ(vswitch.read_flows().size(), 1);
  EXPECT_EQ(send_request(kTcpAck, 101, 501), 0);
}

TEST_F(DrainingConnectionTest, TheKeepAliveHasTheMacAddressesOfTheClient) {
  expect_keep_alive_to_client();
}

class Level2ConnectionTest : public DrainingConnectionTest {
 protected:
  // Moves the MAC addresses to the table in which level 2 stored them.
  void SetUp() override {
    DrainingConnectionTest::SetUp();
    using PairTable = Table<uint64_t, std::array<uint8_t, 12>>;
    PairTable level_2_pairs(vswitch.store, {1, kFirstAuxiliaryTableIndex + 3});
    PairTable pairs(vswitch.store, {1, kFirstAuxiliaryTableIndex + 4});
    pairs.scan_entries(0, 1, [&](const auto& entry) {
      level_2_pairs.write_entry({}, entry.key, entry.value, entry.deadline);
    });
    level_2_pairs.scan_entries(
        0, 1, [&](const auto& entry) { pairs.erase_entry(pairs.find_stored_entry(entry.key)); });
    ASSERT_EQ(count_address_pairs(), std::pair(1, 0));
  }

  // In the table of level 2, and in the present one.
  std::pair<int, int> count_address_pairs() const {
    return {vswitch.store.find_next_table({1, kFirstAuxiliaryTableIndex + 3})->get_entry_count(),
            vswitch.store.find_next_table({1, kFirstAuxiliaryTableIndex + 4})->get_entry_count()};
  }
};

TEST_F(Level2ConnectionTest, ItsMacAddressesAreRead) { expect_keep_alive_to_client(); }

TEST_F(Level2ConnectionTest, TheFirstWriteMovesItsMacAddresses) {
  ByteVector frame = make_tcp_segment({kClient, kService, 0}, {1001, 80, 1, 0, kTcpSyn});
  frame[0] = 4;
  process_frame(vswitch, kOutside, frame);
  EXPECT_EQ(count_address_pairs(), std::pair(0, 2));
  expect_keep_alive_to_client();
}

}  // namespace
}  // namespace zinnia::draining_connection_test
