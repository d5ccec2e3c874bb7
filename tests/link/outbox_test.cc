#include "tunnel/outbox.h"

#include <gtest/gtest.h>

#include <optional>

namespace zinnia::outbox_test {
namespace {

// Fills several datagrams with the messages of two slices, and then destroys their ciphers.
void send_messages(Outbox& outbox) {
  std::array<std::optional<SliceCipher>, 2> ciphers;
  for (size_t index = 0; index < ciphers.size(); ++index) {
    proto::SliceKeys keys;
    keys.add_keys()->set_secret("secret " + std::to_string(index));
    ciphers[index].emplace(index + 1, Incarnation{}).update_keys(keys);
  }
  for (uint8_t index = 0; index < 12; ++index) {
    MessageWriter(outbox, *ciphers[index / 2 % 2], Address::from_parts(2, 2))
        .send_message(MessageType::kLinkData, ByteVector(500, index));
  }
  outbox.flush();
}

TEST(OutboxTest, DeferredDatagramsEncryptToTheSameBytesAfterTheirSlicesAreDeleted) {
  HeapPageAllocator allocator;
  ByteVector expected;
  Outbox direct({}, allocator,
                [&](Address, Bytes datagrams, size_t) { append_bytes(expected, datagrams); });
  send_messages(direct);
  ASSERT_GT(expected.size(), 4 * kMinDatagramSize);

  DetachedDatagrams detached;
  Outbox deferring(
      {}, allocator,
      [](Address, Bytes, size_t) { ADD_FAILURE() << "deferred datagrams were also sent"; },
      [&](const PlaintextDatagrams& datagrams) {
        detached.copy_datagrams(datagrams);
        return true;
      });
  send_messages(deferring);
  // Reuses the memory of any key that was freed too early.
  const std::vector<ByteVector> allocations(64, ByteVector(1024, 0xff));
  EXPECT_TRUE(std::ranges::equal(detached.encrypt_frames(), expected));
}

// A switch of level 4 reads the bits of `batch_time` as part of `stall_us`.
TEST(OutboxTest, WritesTheBatchTimeOnlyFromItsFeatureLevelOn) {
  for (const auto& [level, expected] : {std::pair(4U, 700U), std::pair(5U, 700U | 50U << 24)}) {
    HeapPageAllocator allocator;
    uint32_t word = 0;
    Outbox outbox({.feature_level = level}, allocator, [&](Address, Bytes datagrams, size_t) {
      word = load<uint32_t>(&datagrams[offsetof(DatagramHeader, number) + sizeof(uint32_t)]);
    });
    outbox.set_stall(700us);
    outbox.set_batch_time(400us);
    send_messages(outbox);
    EXPECT_EQ(word, expected) << "level " << level;
  }
}

TEST(OutboxTest, UnsentFramesOwnTheirKeys) {
  HeapPageAllocator allocator;
  Outbox outbox({}, allocator, [](Address, Bytes, size_t) {});
  proto::SliceKeys keys;
  keys.add_keys()->set_secret("secret");
  auto cipher = std::make_unique<SliceCipher>(1, Incarnation{});
  cipher->update_keys(keys);
  outbox.append_offer(Address::from_parts(2, 2), *cipher);
  const std::weak_ptr<const FrameKey> key = share_frame_key(cipher->get_send_keys().select_key(0));
  cipher.reset();
  ASSERT_FALSE(key.expired());
  outbox.flush();
  EXPECT_TRUE(key.expired());
}

}  // namespace
}  // namespace zinnia::outbox_test
