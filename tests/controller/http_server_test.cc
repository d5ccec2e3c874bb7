#include "controller/http_server.h"

#include <gmock/gmock.h>
#include <httplib.h>

namespace zinnia {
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

  HttpServer server_{{{"PUT",
                       "/items/*",
                       {"limit"},
                       [](const HttpRequest& request) {
                         return HttpReply{.body = request.path_parameter + ":" +
                                                  std::to_string(request.body.size())};
                       }},
                      {"GET", "/unavailable", {}, [](const HttpRequest&) {
                         return absl::UnavailableError("no \"quorum\"");
                       }}}};
  std::optional<httplib::Client> client_;
};

TEST_F(HttpServerTest, ReportsEveryFailureAsJson) {
  expect_reply(client_->Get("/unavailable"), 503, R"({"error":"no \"quorum\""})");
  expect_reply(client_->Get("/absent"), 404, "unknown path '/absent'");
  expect_reply(client_->Get("/items/a"), 405, "accepts PUT, not GET");
  expect_reply(client_->Put("/items/a/b"), 404, "unknown path");
  expect_reply(client_->Put("/items/a?limt=1"), 400, "unknown query parameter 'limt'");
  expect_reply(client_->Put("/items/a?limit=1&limit=2"), 400, "'limit' is repeated");
  expect_reply(client_->Get("/" + std::string(9000, 'a')), 414, R"({"error":)");
}

TEST_F(HttpServerTest, EscapesBytesOfThePath) {
  expect_reply(client_->Put("/items/a%FF%1B"), 200, R"(a\xff\x1b:0)");
}

// `curl -d` sends this content type, for which httplib has a limit of 8 KiB.
TEST_F(HttpServerTest, AcceptsTheLargestBodyWithAnyContentType) {
  expect_reply(client_->Put("/items/a", std::string(kMaxRequestBodySize, ' '),
                            "application/x-www-form-urlencoded"),
               200, "a:4194304");
}

TEST_F(HttpServerTest, RefusesALargerBodyAlsoWhenCompressed) {
  const std::string body(kMaxRequestBodySize + 1, ' ');
  expect_reply(client_->Put("/items/a", body, "application/json"), 413, "limit of 4194304 bytes");
  client_->set_compress(true);
  expect_reply(client_->Put("/items/a", body, "application/json"), 413, "limit of 4194304 bytes");
}

TEST_F(HttpServerTest, RefusesAPortInUse) {
  HttpServer second({});
  EXPECT_THAT(std::string(second.bind({"127.0.0.1", server_.get_port()}).message()),
              HasSubstr("Address already in use"));
}

}  // namespace
}  // namespace zinnia
