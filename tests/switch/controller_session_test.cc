#include "switch/controller_session.h"

#include "switch/fake_controller.h"
#include "transport/loop_runner.h"

namespace zinnia::controller_session_test {
namespace {

// The tests tell envelopes apart by this label; the session does not inspect them.
proto::SwitchEnvelope make_envelope(const std::string& label) {
  proto::SwitchEnvelope envelope;
  envelope.mutable_reply()->set_error(label);
  return envelope;
}

class ControllerSessionTest : public testing::Test {
 protected:
  void wait_for_connections(int count) {
    ASSERT_TRUE(run_until(loop, [&] {
      return controller.connection_count == count && std::ssize(connection_ids) == count;
    }));
  }

  void expect_labels(const std::vector<std::string>& expected) {
    ASSERT_TRUE(run_until(loop, [&] { return controller.envelopes.size() >= expected.size(); }));
    std::vector<std::string> labels(controller.envelopes.size());
    std::ranges::transform(controller.envelopes, labels.begin(),
                           [](const auto& envelope) { return envelope.reply().error(); });
    EXPECT_EQ(labels, expected);
  }

  EventLoop loop;
  FakeController controller{loop};
  std::vector<ControllerSession::ConnectionId> connection_ids;
  int message_count = 0;
  ControllerSession session{
      loop,
      controller.get_address(),
      {
          .on_connected = [this](auto id) { connection_ids.push_back(id); },
          .on_message = [this](auto /*id*/, const auto& /*message*/) { ++message_count; },
      }};
};

TEST_F(ControllerSessionTest, SendsNoReportBeforeHello) {
  wait_for_connections(1);
  session.send_report(make_envelope("early"));
  session.send_hello(connection_ids[0], make_envelope("hello"));
  session.send_report(make_envelope("late"));
  expect_labels({"hello", "late"});
}

TEST_F(ControllerSessionTest, ReconnectsAndDiscardsOutputForPreviousConnection) {
  wait_for_connections(1);
  controller.connection.reset();
  wait_for_connections(2);
  session.send_hello(connection_ids[0], make_envelope("stale hello"));
  session.send_hello(connection_ids[1], make_envelope("hello"));
  session.send_reply(connection_ids[0], make_envelope("stale reply"));
  session.send_reply(connection_ids[1], make_envelope("reply"));
  expect_labels({"hello", "reply"});
}
TEST_F(ControllerSessionTest, RetriesAfterRefusal) {
  wait_for_connections(1);
  proto::ControllerMessage message;
  controller.connection->send_message(message);
  message.set_refusal("the name is in use");
  controller.connection->send_message(message);
  wait_for_connections(2);
  EXPECT_EQ(message_count, 1);
}

TEST_F(ControllerSessionTest, ReconnectsWhenPausedControllerOverflowsQueue) {
  controller.is_paused = true;
  wait_for_connections(1);
  session.send_hello(connection_ids[0], make_envelope("hello"));
  EXPECT_TRUE(run_until(loop, [&] {
    session.send_report(make_envelope(std::string(500'000, 'x')));
    return controller.connection_count == 2;
  }));
}

}  // namespace
}  // namespace zinnia::controller_session_test
