#include "controller/http_server.h"

#include <gmock/gmock.h>
#include <httplib.h>

namespace zinnia::http_server_test {
namespace {

using testing::HasSubstr;

class HttpServerTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(server_.bind({"127.0.0.1", 0}).ok());
    server_.start();
    client_.emplace("127.0.0.1", server_.get_port());
  }

  static void expect_reply(const httplib::Result& reply, int status, const std::string& text) {
    ASSERT_TRUE(reply) << reply.error();
    EXPECT_EQ(reply->status, status);
    EXPECT_THAT(reply->body, HasSubstr(text));
  }

  HttpServer server_{
      {{"PUT",
        "/items/*",
        {"limit"},
        [](const HttpRequest& request) {
          return HttpReply{.body =
                               request.path_parameter + ":" + std::to_string(request.body.size())};
        }},
       {"GET",
        "/exception",
        {},
        [](const HttpRequest&) -> HttpReply { throw std::runtime_error("no memory"); }},
       {"GET", "/unavailable", {}, [](const HttpRequest&) {
          return absl::UnavailableError("no \"quorum\"");
        }}}};
  std::optional<httplib::Client> client_;
};

TEST_F(HttpServerTest, ReportsEveryFailureAsJson) {
  expect_reply(client_->Get("/unavailable"), 503, R"({"error":"no \"quorum\""})");
  expect_reply(client_->Get("/exception"), 500, "internal error: no memory");
  expect_reply(client_->Get("/absent"), 404, "unknown path '/absent'");
  expect_reply(client_->Get("/items/a"), 405, "accepts PUT, not GET");
  expect_reply(client_->Put("/items/a/b"), 404, "unknown path");
  expect_reply(client_->Put("/items/a?limt=1"), 400, "unknown query parameter 'limt'");
  expect_reply(client_->Put("/items/a?limit=1&limit=2"), 400, "'limit' is repeated");
  expect_reply(client_->Get("/" + std::string(17000, 'a')), 431, "limit of 16384 bytes");
  client_->set_url_encode(false);
  expect_reply(client_->Get("/%zz"), 400, "not a percent-encoded path");
}

TEST_F(HttpServerTest, EscapesBytesOfThePath) {
  expect_reply(client_->Put("/items/a%FF%1B"), 200, R"(a\xff\x1b:0)");
}

// `curl -d` sends this content type.
TEST_F(HttpServerTest, AcceptsTheLargestBodyWithAnyContentType) {
  expect_reply(client_->Put("/items/a", std::string(kMaxRequestBodySize, ' '),
                            "application/x-www-form-urlencoded"),
               200, "a:4194304");
}

TEST_F(HttpServerTest, RefusesALargerOrCompressedBody) {
  const std::string body(kMaxRequestBodySize + 1, ' ');
  expect_reply(client_->Put("/items/a", body, "application/json"), 413, "limit of 4194304 bytes");
  const auto send_chunked = [&](size_t /*offset*/, httplib::DataSink& sink) {
    sink.write(body.data(), body.size());
    sink.done();
    return true;
  };
  expect_reply(client_->Put("/items/a", send_chunked, "application/json"), 413, "limit of 4194304");
  client_->set_compress(true);
  expect_reply(client_->Put("/items/a", body, "application/json"), 415, "Content-Encoding");
}

TEST_F(HttpServerTest, ServesSeveralRequestsOnOneConnection) {
  int connection_count = 0;
  client_->set_socket_options([&](socket_t /*socket*/) { ++connection_count; });
  client_->set_keep_alive(true);
  expect_reply(client_->Put("/items/a", "12", "application/json"), 200, "a:2");
  expect_reply(client_->Put("/absent", "GET /unavailable HTTP/1.1\r\n\r\n", "text/plain"), 404, "");
  expect_reply(client_->Head("/unavailable"), 503, "");
  expect_reply(client_->Put("/items/b", "123", "application/json"), 200, "b:3");
  EXPECT_EQ(connection_count, 1);
}

TEST_F(HttpServerTest, RefusesAPortInUse) {
  HttpServer second({});
  EXPECT_THAT(std::string(second.bind({"127.0.0.1", server_.get_port()}).message()),
              HasSubstr("Address already in use"));
}

}  // namespace
}  // namespace zinnia::http_server_test
