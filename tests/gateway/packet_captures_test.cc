#include "gateway/core/packet_captures.h"

#include <gtest/gtest.h>

namespace zinnia::packet_captures_test {
namespace {

using proto::CaptureRequest;

// A client repeats the stop at every attachment until it has read the buffers of all.
TEST(PacketCapturesTest, AFinishedCaptureAnswersWhileOthersStartAndFinish) {
  Scheduler scheduler;
  PacketCaptures captures(scheduler);
  const auto send_query = [&](uint64_t id, CaptureRequest::Action action) {
    proto::CaptureQuery query;
    query.mutable_request()->set_id(id);
    query.mutable_request()->set_action(action);
    proto::CapturePage page;
    return captures.answer_query(query, 1s, page);
  };
  for (uint64_t id = 1; id <= 100; ++id) {
    ASSERT_EQ(send_query(id, CaptureRequest::ACTION_START), absl::OkStatus()) << id;
    ASSERT_EQ(send_query(id, CaptureRequest::ACTION_STOP), absl::OkStatus()) << id;
    ASSERT_EQ(send_query(1, CaptureRequest::ACTION_STOP), absl::OkStatus()) << id;
  }
  scheduler.run_tasks(Priority::kForeground, 1s);
  scheduler.run_tasks(Priority::kForeground, 122s);
  EXPECT_TRUE(absl::IsNotFound(send_query(1, CaptureRequest::ACTION_STOP)));
}

}  // namespace
}  // namespace zinnia::packet_captures_test
