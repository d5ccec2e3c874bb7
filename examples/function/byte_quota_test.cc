#include "byte_quota.h"

#include <gtest/gtest.h>

#include "function/function_chain.h"
#include "packet/frame_builder.h"

namespace zinnia {
namespace {

struct Replica {
  Replica() {
    quota.configure({}, {});
    chain.configure({&quota}, 0, 1);
  }

  // Sends a frame of 1,000 bytes from the inside, and returns whether it was forwarded.
  bool send_packet(const std::string& source, Time clock = 0s) {
    ByteVector frame = build_frame({.source = source, .payload_size = 958});
    const MutableBytes view = frame;
    return chain.process_frames(0, {&view, 1}, clock).size() == 1;
  }

  HeapPageAllocator allocator;
  StateStore store{allocator};
  DropCounters drops;
  ChainScratch scratch;
  FunctionChain chain{store, drops, scratch};
  ByteQuota quota{store, 1};
};

TEST(ByteQuotaTest, TheQuotaContinuesAfterAFailoverAndAMove) {
  Replica primary;
  Replica backup;
  EXPECT_TRUE(primary.send_packet("10.0.0.1"));
  ByteVector changes;
  primary.store.write_changes(changes);
  ASSERT_TRUE(backup.store.apply_changes(changes));
  EXPECT_TRUE(backup.send_packet("10.0.0.1"));
  EXPECT_FALSE(backup.send_packet("10.0.0.1"));

  Replica target;
  SnapshotCursor cursor;
  ByteVector chunk;
  ASSERT_TRUE(backup.store.read_snapshot(cursor, 4096, chunk));
  target.store.begin_learning();
  ASSERT_EQ(target.store.apply_snapshot(chunk), 1);
  target.store.finish_learning();
  EXPECT_FALSE(target.send_packet("10.0.0.1", 59min));
  EXPECT_TRUE(target.send_packet("10.0.0.2", 59min));
  EXPECT_TRUE(target.send_packet("10.0.0.1", 61min));
}

}  // namespace
}  // namespace zinnia
