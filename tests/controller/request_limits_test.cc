// Every part of a request is bounded before it is parsed, on the API's and the supervisors' port.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "controller/api_support.h"
#include "controller/http_server.h"
#include "controller/loop_call.h"
#include "store/supervisor_server.h"
#include "zinnia/slice.pb.h"

namespace zinnia::request_limits_test {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

// Returns the whole reply to a POST request whose header is followed by `chunks`.
std::string post_chunks(uint16_t port, const std::string& chunks, const std::string& path = "/") {
  boost::asio::ip::tcp::iostream stream("127.0.0.1", std::to_string(port));
  stream << "POST " + path + " HTTP/1.1\r\nConnection: close\r\n" +
                "Transfer-Encoding: chunked\r\n\r\n" + chunks
         << std::flush;
  return {std::istreambuf_iterator<char>(stream), {}};
}

std::string encode_chunks(const std::string& body, const std::string& trailer = "") {
  return fmt::format("{:x}\r\n{}\r\n0\r\n{}\r\n", body.size(), body, trailer);
}

std::string build_nested_lists(size_t depth) {
  return std::string(depth, '[') + std::string(depth, ']');
}

class RequestLimitsTest : public testing::Test {
 protected:
  void SetUp() override {
    auto acceptor = kv::start_supervisor_server(
        loop_, {"127.0.0.1", 0}, nullptr,
        [](const std::string&, const kv::Json& body, const auto& callback) { callback(body); });
    loop_thread_ = std::thread([this] { loop_.run(); });
    ASSERT_TRUE(acceptor.ok());
    supervisor_ = *std::move(acceptor);
    ASSERT_TRUE(api_.bind({"127.0.0.1", 0}).ok());
    api_.start();
  }

  void TearDown() override {
    loop_.post_task([this] { loop_.stop(); });
    loop_thread_.join();
  }

  static absl::StatusOr<HttpReply> parse_slice(const HttpRequest& request) {
    proto::SliceSpec spec;
    const absl::Status status = parse_body(request, spec);
    return status.ok() ? create_reply(spec) : status;
  }

  HttpReply throw_on_loop() {
    return run_on_loop(loop_, []() -> HttpReply { throw std::out_of_range("no such key"); });
  }

  EventLoop loop_;
  std::thread loop_thread_;
  std::unique_ptr<Acceptor> supervisor_;
  HttpServer api_{{{"POST", "/", {}, parse_slice},
                   {"POST", "/exception", {}, [this](const auto&) { return throw_on_loop(); }}}};
};

TEST_F(RequestLimitsTest, RefusesALongTrailer) {
  for (const uint16_t port : {api_.get_port(), supervisor_->get_port()}) {
    for (const size_t size : {100, 20'000, 70'000}) {
      EXPECT_THAT(
          post_chunks(port, encode_chunks("{}", "Note: " + std::string(size, 'a') + "\r\n")),
          StartsWith(size == 100 ? "HTTP/1.1 200" : "HTTP/1.1 431"));
    }
  }
}

TEST_F(RequestLimitsTest, RefusesALongChunkLine) {
  for (const uint16_t port : {api_.get_port(), supervisor_->get_port()}) {
    EXPECT_THAT(post_chunks(port, "2;" + std::string(20'000, 'a') + "\r\n{}\r\n0\r\n\r\n"),
                AllOf(StartsWith("HTTP/1.1 431"), HasSubstr("limit of 16384 bytes")));
  }
}

TEST_F(RequestLimitsTest, RefusesDeeplyNestedJson) {
  const std::string lists = build_nested_lists(1000);
  // Protobuf also accepts single quotes, within which a double quote starts no string.
  for (const std::string& body :
       {R"({"links":)" + lists + "}", R"({"description":"\\","links":)" + lists + "}",
        R"({"description":'"',"links":)" + lists + "}"}) {
    for (const uint16_t port : {api_.get_port(), supervisor_->get_port()}) {
      EXPECT_THAT(post_chunks(port, encode_chunks(body)), HasSubstr("depth limit of 32"));
    }
  }
}

TEST_F(RequestLimitsTest, AcceptsBracketsInAString) {
  const std::string body = R"({"description":"'\")" + build_nested_lists(1000) + R"("})";
  for (const uint16_t port : {api_.get_port(), supervisor_->get_port()}) {
    EXPECT_THAT(post_chunks(port, encode_chunks(body)), StartsWith("HTTP/1.1 200"));
  }
}

TEST_F(RequestLimitsTest, AnExceptionOnTheLoopFailsOnlyItsRequest) {
  EXPECT_THAT(post_chunks(api_.get_port(), encode_chunks("{}"), "/exception"),
              AllOf(StartsWith("HTTP/1.1 500"), HasSubstr("no such key")));
  EXPECT_TRUE(run_on_loop(loop_, [] { return true; }));
}

}  // namespace
}  // namespace zinnia::request_limits_test
