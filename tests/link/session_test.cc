#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "link/test_network.h"

namespace zinnia::session_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr SliceId kSession = 0;

class SessionTest : public testing::Test {
 protected:
  SessionTest() {
    network[0].add_slice(2);
    network[1].add_slice(2);
  }

  // Sends a message of each slice to switch 1. Returns the datagram's FrameHeader::slice_id values.
  std::vector<SliceId> send_messages(const std::vector<SliceId>& slice_ids) {
    for (const SliceId slice_id : slice_ids) {
      network[0].send_message(1, slice_id);
    }
    network[0].outbox.flush();
    datagram = network.directions[0].last_datagram;
    network.run_for(5ms);
    std::vector<SliceId> frame_ids;
    for (ByteReader reader(Bytes(datagram).subspan(sizeof(DatagramHeader))); !reader.is_empty();) {
      const FrameHeader frame = read_frame_header(reader);
      reader.read_bytes(frame.size + kTagSize);
      frame_ids.push_back(frame.slice_id);
    }
    return frame_ids;
  }

  // Makes switch 0 use its session for `slice_id` without a proof.
  void skip_proof(SliceId slice_id) {
    SliceBinding& binding =
        network[0].outbox.get_binding(TestNetwork::get_address(1), network[0].ciphers.at(slice_id));
    binding.session_id = binding.tunnel->session->id;
    binding.is_confirmed = true;
  }

  TestNetwork network;
  ByteVector datagram;
};

TEST_F(SessionTest, FirstMessageArrivesWithoutARoundTrip) {
  network.set_rtt(20ms);
  network[0].send_message(1, 1, kMaxUnsplitMessageSize);
  network.run_for(11ms);
  EXPECT_EQ(network[1].message_counts[1], 1);
}

TEST_F(SessionTest, SlicesShareOneFrameAfterTheirFirstRoundTrip) {
  EXPECT_THAT(send_messages({1}), ElementsAre(1));
  EXPECT_THAT(send_messages({1, 2}), ElementsAre(kSession, 2));
  EXPECT_THAT(send_messages({1, 2, 1}), ElementsAre(kSession));
  EXPECT_THAT(network[1].message_counts, ElementsAre(Pair(1, 4), Pair(2, 2)));
  EXPECT_THAT(network[1].list_drops(), IsEmpty());
}

TEST_F(SessionTest, SessionOfOneSliceGivesNoAccessToAnother) {
  send_messages({1});
  skip_proof(2);
  EXPECT_THAT(send_messages({1, 2}), ElementsAre(kSession));
  EXPECT_THAT(network[1].message_counts, ElementsAre(Pair(1, 2)));
  EXPECT_THAT(network[1].list_drops(), ElementsAre(Pair("tunnel_unknown_key", 1)));
}

TEST_F(SessionTest, MessagesStayUnderTheSliceKeyForAPeerThatLacksIt) {
  network[1].ciphers.erase(2);
  send_messages({1, 2});
  EXPECT_THAT(send_messages({1, 2}), ElementsAre(kSession, 2));
}

TEST_F(SessionTest, ReplaysHaveNoEffect) {
  for (int round = 0; round < 2; ++round) {
    send_messages({1});
    network.send_datagram(0, 1, datagram);
    network.run_for(1ms);
  }
  EXPECT_EQ(network[1].message_counts[1], 2);
  EXPECT_THAT(network[1].list_drops(), ElementsAre(Pair("tunnel_replayed", 2)));
}

TEST_F(SessionTest, EveryByteIsAuthenticated) {
  send_messages({1});
  network.set_loss(1);
  send_messages({1});
  for (size_t index = 0; index < datagram.size(); ++index) {
    ByteVector altered = datagram;
    altered[index] ^= 1;
    network[1].inbox.handle_datagram(altered, network.now);
    ASSERT_EQ(network[1].message_counts[1], 1) << "byte " << index;
  }
  network[1].inbox.handle_datagram(datagram, network.now);
  EXPECT_EQ(network[1].message_counts[1], 2);
}

TEST_F(SessionTest, KeyRotationLosesNoMessage) {
  const std::vector<std::vector<uint32_t>> steps{{1, 2}, {2, 1}, {2}};
  send_messages({1});
  for (size_t step = 0; step < steps.size(); ++step) {
    for (const size_t index : {1, 0}) {
      network[index].ciphers.at(1).update_keys(create_slice_keys(1, step + 2, steps[step]));
      send_messages({1});
    }
  }
  EXPECT_THAT(send_messages({1}), ElementsAre(kSession));
  EXPECT_EQ(network[1].message_counts[1], 8);
}

TEST_F(SessionTest, KeyRotationRevokesASwitchThatMissedIt) {
  send_messages({1, 2});
  network[1].ciphers.at(1).update_keys(create_slice_keys(1, 2, {2}));
  send_messages({1, 2});
  send_messages({1, 2});
  EXPECT_THAT(network[1].message_counts, ElementsAre(Pair(1, 1), Pair(2, 3)));
}

TEST_F(SessionTest, ProofIsRepeatedForAPeerThatServesTheSliceAgain) {
  send_messages({1});
  network[1].ciphers.erase(1);
  network[1].add_slice(1);
  send_messages({1});
  EXPECT_THAT(send_messages({1}), ElementsAre(kSession));
  EXPECT_EQ(network[1].message_counts[1], 2);
}

TEST_F(SessionTest, OneOfferOfARestartedPeerEndsTheSessionForEverySlice) {
  send_messages({1, 2});
  network.restart_switch(1);
  network[1].add_slice(2);
  network[1].send_message(0, 1);
  network.run_for(1ms);
  send_messages({1, 2});
  EXPECT_THAT(network[1].message_counts, ElementsAre(Pair(1, 1), Pair(2, 1)));
}

TEST_F(SessionTest, ReplayedOfferOfAFormerProcessKeepsTheSession) {
  send_messages({1});
  ByteVector first_contact = datagram;
  network.restart_switch(0);
  network[0].add_slice(2);
  send_messages({1, 2});
  ASSERT_THAT(send_messages({2}), ElementsAre(kSession));
  // This discards the slice's replay windows.
  network[1].ciphers.erase(1);
  network[1].add_slice(1);
  const uint64_t session_id = network[1].outbox.find_session(TestNetwork::get_address(0))->id;
  network[1].inbox.handle_datagram(first_contact, network.now);
  EXPECT_THAT(send_messages({2}), ElementsAre(kSession));
  EXPECT_EQ(network[1].message_counts[2], 3);
  EXPECT_EQ(network[1].outbox.find_session(TestNetwork::get_address(0))->id, session_id);
}

TEST_F(SessionTest, LocalMessagesUseNoDatagram) {
  for (int index = 0; index < 1000; ++index) {
    network[0].send_message(0, 1 + index % 2, kMaxUnsplitMessageSize);
  }
  network.run_for(1ms);
  EXPECT_THAT(network[0].message_counts, ElementsAre(Pair(1, 500), Pair(2, 500)));
  EXPECT_EQ(network.directions[0].datagram_count, 0);
}

TEST(FrameKeysTest, KeyChangesAtItsUsageLimitAndReorderedFramesStillDecrypt) {
  SendKeys send_keys({});
  ReceiveKeys receive_keys({});
  const auto transfer_frame = [&](const FrameKey& key, uint64_t nonce) {
    const FrameHeader header{nonce, FrameHeader::Type::kSlice};
    ByteVector frame(sizeof(header) + kTagSize);
    store(frame.data(), header);
    encrypt_frame(key, {}, {}, frame);
    return receive_keys.decrypt_frame({{}, {}, header, MutableBytes(frame).last(kTagSize)});
  };
  const auto first_key = share_frame_key(send_keys.select_key(kNoncesPerKey - 1));
  const FrameKey& second_key = send_keys.select_key(kNoncesPerKey);
  EXPECT_EQ(transfer_frame(*first_key, kNoncesPerKey), proto::DROP_REASON_TUNNEL_UNAUTHENTICATED);
  EXPECT_EQ(transfer_frame(second_key, kNoncesPerKey), proto::DROP_REASON_UNSPECIFIED);
  EXPECT_EQ(transfer_frame(*first_key, kNoncesPerKey - 1), proto::DROP_REASON_UNSPECIFIED);
}

}  // namespace
}  // namespace zinnia::session_test
