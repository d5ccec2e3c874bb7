#include "transport/connection.h"

#include <gmock/gmock.h>

#include "transport/loop_runner.h"
#include "zinnia/control.pb.h"

namespace zinnia::connection_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// One end of a connection and everything that its handlers saw.
struct Peer {
  void start() {
    connection->start({
        .on_message =
            [this](Bytes bytes) {
              proto::ControllerMessage message;
              ASSERT_TRUE(parse_message(bytes, message));
              texts.push_back(message.refusal());
              if (destroys_on_message) {
                connection.reset();
              }
            },
        .on_drained = [this] { ++drain_count; },
        .on_closed = [this](const absl::Status& cause) { close_cause = cause.ToString(); },
    });
  }

  void send_text(const std::string& text) const {
    proto::ControllerMessage message;
    message.set_refusal(text);
    connection->send_message(message);
  }

  std::unique_ptr<Connection> connection;
  bool destroys_on_message = false;
  std::vector<std::string> texts;
  int drain_count = 0;
  std::string close_cause;
};

class ConnectionTest : public testing::Test {
 protected:
  // Starts the client. The server reads nothing until it is started.
  void connect_peers(ConnectionLimits limits = {}, const std::string& host = "127.0.0.1") {
    const auto on_accepted = [this](std::unique_ptr<Connection> connection) {
      server.connection = std::move(connection);
    };
    listener = create_listener(loop, {"127.0.0.1", 0}, on_accepted, limits).value();
    client.connection = create_connection(loop, {host, listener->get_port()}, limits);
    client.start();
    ASSERT_TRUE(run_until(loop, [this] { return server.connection != nullptr; }));
  }

  void wait_for_close(const Peer& peer) {
    ASSERT_TRUE(run_until(loop, [&] { return !peer.close_cause.empty(); }));
  }

  EventLoop loop;
  std::unique_ptr<Listener> listener;
  Peer client;
  Peer server;
};

TEST_F(ConnectionTest, DeliversMessagesOfAllSizesInOrder) {
  connect_peers();
  server.start();
  std::vector<std::string> expected;
  for (const size_t size : {0, 1, 16'377, 16'384, 5'000'000, 0, 3}) {
    client.send_text(expected.emplace_back(size, static_cast<char>('a' + expected.size())));
  }
  EXPECT_GT(client.connection->get_queued_bytes(), 5'000'000);
  ASSERT_TRUE(run_until(
      loop, [&] { return server.texts.size() == expected.size() && client.drain_count > 0; }));
  EXPECT_TRUE(server.texts == expected);
  EXPECT_EQ(client.connection->get_queued_bytes(), 0);
}

TEST_F(ConnectionTest, FlushesBeforeClosing) {
  connect_peers({}, "localhost");
  server.start();
  server.send_text("refused");
  server.connection->close_after_flush();
  wait_for_close(client);
  EXPECT_THAT(client.texts, ElementsAre("refused"));
}

TEST_F(ConnectionTest, ClosesOnOversizedMessage) {
  connect_peers({.max_message_bytes = 100});
  server.start();
  client.send_text("short");
  client.send_text(std::string(101, 'x'));
  wait_for_close(server);
  EXPECT_THAT(server.texts, ElementsAre("short"));
  EXPECT_THAT(server.close_cause, HasSubstr("the limit is 100"));
}

TEST_F(ConnectionTest, ClosesWhenPeerDoesNotRead) {
  connect_peers({.max_queued_bytes = 1 << 20});
  ASSERT_TRUE(run_until(loop, [&] {
    client.send_text(std::string(100'000, 'x'));
    return !client.close_cause.empty();
  }));
  EXPECT_THAT(client.close_cause, HasSubstr("the peer does not read"));
}

TEST_F(ConnectionTest, RunsNoHandlerAfterHandlerDestroysConnection) {
  connect_peers();
  server.destroys_on_message = true;
  server.start();
  client.send_text("first");
  client.send_text("second");
  wait_for_close(client);
  EXPECT_THAT(server.texts, ElementsAre("first"));
  EXPECT_EQ(server.close_cause, "");
}

TEST_F(ConnectionTest, ReportsPortInUse) {
  connect_peers();
  EXPECT_THAT(create_listener(loop, {"127.0.0.1", listener->get_port()}, {}).status().ToString(),
              HasSubstr("Address already in use"));
}

}  // namespace
}  // namespace zinnia::connection_test
