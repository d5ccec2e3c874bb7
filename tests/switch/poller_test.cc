#include "io/poller.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

namespace zinnia::poller_test {
namespace {

class PollerTest : public testing::Test {
 protected:
  // Leaves `descriptor_` readable, and its event retained.
  void SetUp() override {
    ASSERT_TRUE(poller_.watch_descriptor(descriptor_, EPOLLIN, handler_).ok());
    ASSERT_TRUE(poller_.wait_for_events(0s));
    poller_.dispatch_events();
    ASSERT_EQ(call_count_, 1);
  }

  Poller poller_;
  int call_count_ = 0;
  Poller::Handler handler_{[this](uint32_t /*events*/) {
    if (++call_count_ == 1) {
      poller_.retain_event(false);
      poller_.retain_event(true);
    }
  }};
  FileDescriptor descriptor_{eventfd(1, EFD_CLOEXEC)};
};

TEST_F(PollerTest, ARetainedEventIsDispatchedOnceWithoutAWait) {
  EXPECT_TRUE(poller_.has_remaining_input());
  poller_.dispatch_events();
  EXPECT_FALSE(poller_.has_remaining_input());
  poller_.dispatch_events();
  EXPECT_EQ(call_count_, 2);
}

TEST_F(PollerTest, AWaitReplacesRetainedEvents) {
  eventfd_t value = 0;
  ASSERT_EQ(eventfd_read(descriptor_.get_value(), &value), 0);
  EXPECT_FALSE(poller_.wait_for_events(0s));
  poller_.dispatch_events();
  EXPECT_EQ(call_count_, 1);
}

TEST_F(PollerTest, AnUnwatchedHandlerIsNotDispatched) {
  poller_.unwatch_descriptor(descriptor_);
  poller_.dispatch_events();
  EXPECT_EQ(call_count_, 1);
}

// The successor has the address of the destroyed handler, so a dangling pointer would call it.
TEST_F(PollerTest, AHandlerThatRetainsAfterUnwatchingMayBeDestroyed) {
  std::optional<Poller::Handler> handler;
  handler.emplace([&](uint32_t /*events*/) {
    poller_.unwatch_descriptor(descriptor_);
    poller_.retain_event(false);
  });
  ASSERT_TRUE(poller_.watch_descriptor(descriptor_, EPOLLIN, *handler).ok());
  ASSERT_TRUE(poller_.wait_for_events(0s));
  poller_.dispatch_events();
  handler.emplace([](uint32_t /*events*/) { ADD_FAILURE() << "dispatched a retained event"; });
  poller_.dispatch_events();
}

TEST_F(PollerTest, AHandlerMayBeDestroyedBetweenAWaitAndItsDispatch) {
  std::optional<Poller::Handler> handler;
  handler.emplace([](uint32_t /*events*/) {});
  ASSERT_TRUE(poller_.watch_descriptor(descriptor_, EPOLLIN, *handler).ok());
  ASSERT_TRUE(poller_.wait_for_events(0s));
  handler.emplace([](uint32_t /*events*/) { ADD_FAILURE() << "dispatched a pending event"; });
  poller_.dispatch_events();
}

TEST_F(PollerTest, ReportsThatAWaitLeftEvents) {
  EXPECT_FALSE(poller_.has_remaining_events());
  std::vector<FileDescriptor> descriptors(200);
  for (FileDescriptor& descriptor : descriptors) {
    descriptor = FileDescriptor(eventfd(1, EFD_CLOEXEC));
    ASSERT_TRUE(poller_.watch_descriptor(descriptor, EPOLLIN, handler_).ok());
  }
  poller_.wait_for_events(0s);
  EXPECT_TRUE(poller_.has_remaining_events());
}

}  // namespace
}  // namespace zinnia::poller_test
