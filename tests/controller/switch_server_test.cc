#include "controller/switch_server.h"

#include <gmock/gmock.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <list>
#include <thread>

#include "base/protocol.h"

namespace zinnia::switch_server_test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The server and its clients share one loop, which runs only inside run_until().
class SwitchServerTest : public testing::Test {
 protected:
  struct Client {
    std::unique_ptr<Connection> connection;
    std::vector<proto::ControllerMessage> messages;
    bool is_closed = false;
  };

  void start_server(SwitchServerOptions options = {.silence_timeout_ticks = 1'000'000}) {
    server_.emplace(
        loop_,
        SwitchServerHandlers{
            .on_report = [this](ConnectionId id, const auto&) { reporting_ids_.push_back(id); },
            .on_blocked = [this](ConnectionId, bool is_blocked) { blocks_.push_back(is_blocked); },
            .on_disconnect = [this](ConnectionId id) { disconnected_ids_.push_back(id); }},
        options);
    ASSERT_TRUE(server_->start({"127.0.0.1", 0}).ok());
  }

  Client& connect_client() {
    Client& client = clients_.emplace_back();
    client.connection = create_connection(loop_, {"127.0.0.1", server_->get_port()});
    client.connection->start(
        {.on_message =
             [&client](Bytes bytes) {
               ASSERT_TRUE(parse_message(bytes, client.messages.emplace_back()));
             },
         .on_closed = [&client](const absl::Status&) { client.is_closed = true; }});
    return client;
  }

  Client& connect_switch() {
    Client& client = connect_client();
    proto::SwitchEnvelope envelope;
    envelope.mutable_report()->mutable_hello()->set_name("s1");
    client.connection->send_message(envelope);
    run_until([&] { return !reporting_ids_.empty(); });
    return client;
  }

  void run_until(const std::function<bool()>& condition) {
    const Time deadline = read_clock() + 60s;
    Timer timer(loop_);
    while (!condition()) {
      ASSERT_LT(read_clock(), deadline);
      timer.start(1ms, [this] { loop_.stop(); });
      loop_.run();
    }
  }

  // Sends a query and returns where its result will be.
  std::optional<absl::StatusOr<proto::QueryReply>>& send_query() {
    auto& result = results_.emplace_back();
    server_->send_query(reporting_ids_.at(0), {}, [&result](const auto& reply) { result = reply; });
    return result;
  }

  EventLoop loop_;
  std::optional<SwitchServer> server_;
  std::list<Client> clients_;
  std::list<std::optional<absl::StatusOr<proto::QueryReply>>> results_;
  std::vector<ConnectionId> reporting_ids_;
  std::vector<ConnectionId> disconnected_ids_;
  std::vector<bool> blocks_;
};

TEST_F(SwitchServerTest, RefusesAReportBeforeTheHello) {
  start_server();
  Client& client = connect_client();
  proto::SwitchEnvelope envelope;
  envelope.mutable_report()->mutable_load();
  client.connection->send_message(envelope);
  run_until([&] { return client.is_closed; });
  ASSERT_EQ(client.messages.size(), 1);
  EXPECT_THAT(client.messages[0].refusal(), HasSubstr("must carry a Hello"));
  EXPECT_TRUE(reporting_ids_.empty());
}

TEST_F(SwitchServerTest, BlocksAConnectionUntilItHasDrained) {
  start_server();
  Client& client = connect_switch();
  proto::ControllerMessage update;
  update.add_attachments()->set_incarnation(std::string(1 << 20, 'x'));
  server_->send_message(reporting_ids_[0], update);
  EXPECT_THAT(blocks_, ElementsAre(true));
  run_until([&] { return client.messages.size() == 1 && blocks_.size() > 1; });
  EXPECT_THAT(blocks_, ElementsAre(true, false));
}

TEST_F(SwitchServerTest, FailsQueriesAfterATimeoutAndADisconnection) {
  start_server({.tick_interval = 1ms, .silence_timeout_ticks = 1'000'000});
  Client& client = connect_switch();
  auto& unanswered = send_query();
  run_until([&] { return unanswered.has_value(); });
  EXPECT_THAT(unanswered->status().ToString(), HasSubstr("query to switch s1 failed: no answer"));

  auto& interrupted = send_query();
  client.connection.reset();
  run_until([&] { return !disconnected_ids_.empty(); });
  EXPECT_TRUE(absl::IsUnavailable(interrupted.value().status()));
  EXPECT_TRUE(absl::IsUnavailable(send_query().value().status()));
}

TEST_F(SwitchServerTest, ClosesASilentConnectionButNotAfterItsOwnPause) {
  constexpr int kTimeoutTicks = 50;
  start_server({.tick_interval = 2ms, .silence_timeout_ticks = kTimeoutTicks});
  Client& client = connect_switch();
  // The loop does not run during twice the timeout. Afterwards it runs a few ticks.
  std::this_thread::sleep_for(2 * kTimeoutTicks * 2ms);
  auto& result = send_query();
  run_until([&] { return result.has_value(); });
  EXPECT_TRUE(disconnected_ids_.empty());

  run_until([&] { return client.is_closed; });
  EXPECT_EQ(disconnected_ids_, reporting_ids_);
}

TEST_F(SwitchServerTest, KeepsAConnectionWhileALongHelloArrives) {
  start_server({.tick_interval = 2ms, .silence_timeout_ticks = 100});
  proto::SwitchEnvelope envelope;
  envelope.mutable_report()->mutable_hello()->set_name("s1");
  envelope.mutable_report()->mutable_hello()->set_site(std::string(1000, 'x'));
  ByteVector record(kRecordHeaderSize + envelope.ByteSizeLong());
  store_be32(record.data(), envelope.GetCachedSize());
  envelope.SerializeWithCachedSizesToArray(&record[kRecordHeaderSize]);

  boost::asio::io_context context;
  boost::asio::ip::tcp::socket socket(context);
  socket.connect({boost::asio::ip::address_v4::loopback(), server_->get_port()});
  socket.set_option(boost::asio::ip::tcp::no_delay(true));
  boost::system::error_code error;
  for (size_t offset = 0; offset < record.size() && !error; ++offset) {
    socket.send(boost::asio::buffer(&record[offset], 1), 0, error);
    bool has_run = false;
    run_until([&] { return std::exchange(has_run, true); });
  }
  EXPECT_FALSE(error);
}

}  // namespace
}  // namespace zinnia::switch_server_test
