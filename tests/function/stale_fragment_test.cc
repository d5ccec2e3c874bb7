// FN-1610: the fragment of an incomplete datagram joins no later one with its identification.
#include "function/forwarding_fixture.h"
#include "function/router/router_settings.h"
#include "packet/fragment.h"

namespace zinnia::stale_fragment_test {
namespace {

class StaleFragmentTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(vswitch.configure("functions {id: 1 meter {}}"), absl::OkStatus());
  }

  // The two fragments of a datagram without a UDP checksum, whose payload repeats `value`.
  static std::vector<ByteVector> make_fragments(uint16_t identification, uint8_t value = 0,
                                                const std::string& source = "10.0.0.1") {
    ByteVector datagram = build_frame({.source = source, .payload_size = 160});
    store_be16(&datagram[18], identification);
    store_be16(&datagram[24], 0);
    store_be16(&datagram[24], compute_reference_checksum(Bytes(datagram).subspan(14, 20)));
    store_be16(&datagram[40], 0);
    std::fill(datagram.begin() + 42, datagram.end(), value);
    PacketView view;
    EXPECT_EQ(view.parse_frame(datagram), ParseResult::kOk);
    std::vector<ByteVector> fragments;
    split_datagram(view, 116, 0, fragments);
    return fragments;
  }

  std::vector<ByteVector> send_fragments(const std::vector<ByteVector>& fragments) {
    std::vector<ByteVector> outputs;
    for (const ByteVector& fragment : fragments) {
      for (auto& [port, frame] : process_frame(vswitch, kInside, fragment)) {
        outputs.push_back(std::move(frame));
      }
    }
    return outputs;
  }
  void send_other_datagrams(int datagram_count, const std::string& source = "10.0.0.1") {
    for (int index = 1; index <= datagram_count; ++index) {
      ASSERT_EQ(send_fragments(make_fragments(index, 0, source)).size(), 2);
    }
  }
  uint64_t count_discarded_fragments() const {
    return vswitch.drops.get_count(proto::DROP_REASON_FRAGMENT_TIMEOUT);
  }

  const std::vector<ByteVector> stale = make_fragments(0, 1);
  const std::vector<ByteVector> current = make_fragments(0, 2);
  TestVSwitch vswitch;
};

TEST_F(StaleFragmentTest, AFragmentWithOtherBytesReplacesTheDatagram) {
  send_fragments({stale[0]});
  EXPECT_EQ(send_fragments(current), current);
  EXPECT_EQ(count_discarded_fragments(), 1);
}

TEST_F(StaleFragmentTest, ALastFragmentJoinsNoDatagramAfter64Others) {
  send_fragments({stale[1]});
  send_other_datagrams(64);
  // The distance is replicated.
  vswitch.pipeline.recreate_functions(vswitch.drops);
  EXPECT_EQ(send_fragments(current), current);
  EXPECT_EQ(count_discarded_fragments(), 1);
}

TEST_F(StaleFragmentTest, ALateDuplicateJoinsNoLaterDatagram) {
  EXPECT_EQ(send_fragments({stale[0], stale[1], stale[1]}), stale);
  send_other_datagrams(64);
  EXPECT_EQ(send_fragments(current), current);
}

TEST_F(StaleFragmentTest, AFirstFragmentJoinsNoDatagramAfter1024Others) {
  send_fragments({stale[0]});
  send_other_datagrams(1024);
  EXPECT_EQ(send_fragments({current[1], current[0]}), current);
}

TEST_F(StaleFragmentTest, DatagramsWithinTheLimitsCompleteAndLeaveNoEntry) {
  send_other_datagrams(1);
  const size_t entry_count = vswitch.store.get_entry_count();
  for (const auto& [index, datagram_count] : {std::pair(0, 1023), {1, 63}}) {
    send_fragments({current[index]});
    send_other_datagrams(datagram_count);
    EXPECT_EQ(send_fragments({current[1 - index]}), current);
  }
  if (vswitch.shard_count == 1) {
    EXPECT_EQ(vswitch.store.get_entry_count(), entry_count);
  }
}

TEST_F(StaleFragmentTest, TheDatagramsOfAnotherSenderDoNotCount) {
  send_fragments({current[1]});
  send_other_datagrams(2000, "10.0.0.2");
  EXPECT_EQ(send_fragments({current[0]}), current);
}

TEST_F(StaleFragmentTest, AddingARouterDoesNotResetTheDistance) {
  send_fragments({stale[1]});
  auto config = parse_message<proto::VSwitchConfig>(
      "ports {name: 'outside'} ports {name: 'inside'} functions {id: 2 router {ports {name: "
      "'outside' addresses: '192.0.2.254/24'} ports {name: 'inside'}}}");
  compile_routes(config);
  ASSERT_EQ(vswitch.pipeline.apply_config(config), absl::OkStatus());
  send_other_datagrams(64);
  EXPECT_TRUE(send_fragments({current[0]}).empty());
}

TEST_F(StaleFragmentTest, ALinkDrainReturnsNoStaleFragment) {
  TestVSwitch whole{.shard_count = 1};
  ASSERT_EQ(whole.configure("functions {id: 1 meter {}}"), absl::OkStatus());
  process_frame(whole, kInside, stale[1]);
  for (uint16_t identification = 1; identification <= 64; ++identification) {
    process_frame(whole, kInside, make_fragments(identification)[0]);
  }
  size_t fragment_count = 0;
  for (Slot cursor = 0; cursor != kNoSlot;) {
    fragment_count += whole.pipeline.get_shard(0).take_fragments(kInside, cursor).size();
  }
  EXPECT_EQ(fragment_count, 64);
}

}  // namespace
}  // namespace zinnia::stale_fragment_test
