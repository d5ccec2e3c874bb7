#include "tunnel/cipher/replay_window.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace zinnia::replay_window_test {
namespace {

TEST(ReplayWindow, AcceptsEachReorderedNonceOnce) {
  std::mt19937 random(1);
  ReplayWindow window;
  std::set<uint64_t> seen;
  for (uint64_t base = 0; base < 100000; ++base) {
    const uint64_t nonce = base + random() % 64;
    ASSERT_EQ(window.accept_nonce(nonce), seen.insert(nonce).second) << nonce;
  }
  EXPECT_FALSE(window.accept_nonce(*seen.begin()));
}

// MOV-1603: 20 ms of jitter reorder that many datagrams at 300 Mbit/s.
TEST(ReplayWindow, AdaptsToDeepReorderingAndAcceptsNoNonceTwice) {
  std::mt19937 random(1);
  ReplayWindow window;
  std::set<uint64_t> accepted;
  size_t late_refusal_count = 0;
  for (uint64_t base = 0; base < 100000; ++base) {
    // The gaps stand for the nonces of other peers.
    const uint64_t nonce = 2 * (base + random() % 1000);
    if (window.accept_nonce(nonce)) {
      ASSERT_TRUE(accepted.insert(nonce).second) << nonce;
    } else if (base > 20000 && !accepted.contains(nonce)) {
      ++late_refusal_count;
    }
  }
  EXPECT_EQ(late_refusal_count, 0);
}

}  // namespace
}  // namespace zinnia::replay_window_test
