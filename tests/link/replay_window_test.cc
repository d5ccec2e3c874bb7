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

}  // namespace
}  // namespace zinnia::replay_window_test
