#include "api_client/api_client.h"

#include <gmock/gmock.h>

#include "api_client/mock_api_server.h"
#include "config/json_message.h"

namespace zinnia::api_client_test {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

// A loopback port that refuses connections or, if it listens, never replies.
class UnresponsivePort {
 public:
  explicit UnresponsivePort(bool is_listening) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    EXPECT_EQ(bind(socket_, reinterpret_cast<sockaddr*>(&address), size), 0);
    EXPECT_EQ(getsockname(socket_, reinterpret_cast<sockaddr*>(&address), &size), 0);
    EXPECT_TRUE(!is_listening || listen(socket_, 8) == 0);
    endpoint_ = "127.0.0.1:" + std::to_string(ntohs(address.sin_port));
  }
  ~UnresponsivePort() { close(socket_); }

  const std::string& get_endpoint() const { return endpoint_; }

 private:
  const int socket_ = socket(AF_INET, SOCK_STREAM, 0);
  std::string endpoint_;
};

class ApiClientTest : public testing::Test {
 protected:
  MockApiServer first_;
  MockApiServer second_;
  ApiClient client_{
      {.endpoints = {first_.get_endpoint(), second_.get_endpoint()}, .retry_timeout = 0s}};
};

TEST_F(ApiClientTest, FailsOverFromClosedAndSilentEndpoints) {
  const UnresponsivePort closed(false);
  const UnresponsivePort silent(true);
  first_.add_reply("GET /v1/status", R"({"controller":"c3","newer_field":1})");
  ApiClient client(
      {.endpoints = {closed.get_endpoint(), silent.get_endpoint(), first_.get_endpoint()},
       .request_timeout = 500ms,
       .retry_timeout = 60s});
  EXPECT_EQ(client.get_status().value().controller(), "c3");
}

TEST_F(ApiClientTest, StaysWithTheEndpointThatAnswered) {
  first_.add_reply("GET /v1/slices", R"({"error":"no quorum"})", 503);
  second_.add_reply("GET /v1/slices", "{}");
  EXPECT_TRUE(client_.list_slices().ok());
  EXPECT_TRUE(client_.list_slices().ok());
  EXPECT_THAT(first_.get_routes(), SizeIs(1));
  EXPECT_THAT(second_.get_routes(), SizeIs(2));
}

TEST_F(ApiClientTest, ReusesConnectionsAndReplacesThoseThatTheServerCloses) {
  constexpr size_t kRequestCount = 40;
  first_.add_reply("GET /v1/slices", "{}");
  for (size_t index = 0; index < kRequestCount; ++index) {
    ASSERT_TRUE(client_.list_slices().ok());
  }
  // The mock closes a connection after five requests.
  EXPECT_GT(first_.count_connections(), 1);
  EXPECT_LT(first_.count_connections(), kRequestCount / 2);
}

TEST_F(ApiClientTest, RetriesUntilAnEndpointRecovers) {
  first_.add_reply("GET /v1/moves", "", 503);
  first_.add_reply("GET /v1/moves", R"({"moves":[{"id":"7"}]})");
  ApiClient client({.endpoints = {first_.get_endpoint()}, .retry_timeout = 60s});
  EXPECT_EQ(client.list_moves().value().moves(0).id(), 7);
}

TEST_F(ApiClientTest, ReportsTheFailureOfEveryEndpoint) {
  const UnresponsivePort closed(false);
  first_.add_reply("DELETE /v1/slices/a", R"({"error":"no quorum"})", 503);
  ApiClient client(
      {.endpoints = {closed.get_endpoint(), first_.get_endpoint()}, .retry_timeout = 0s});
  EXPECT_THAT(
      client.delete_slice("a").ToString(),
      AllOf(HasSubstr("UNAVAILABLE"), HasSubstr(closed.get_endpoint() + ": cannot connect"),
            HasSubstr(first_.get_endpoint() + ": no quorum"), HasSubstr("may still take effect")));
}

TEST_F(ApiClientTest, RepeatsAnOperationWithTheSameKeyAndUsesANewKeyForTheNext) {
  first_.add_reply("POST /v1/operations", "", 503);
  second_.add_reply("POST /v1/operations", R"({"id":"4"})", 202);
  EXPECT_EQ(client_.start_operation({}).value().id(), 4);
  EXPECT_TRUE(client_.start_operation({}).ok());
  proto::OperationRequest request;
  ASSERT_TRUE(parse_json_message(first_.get_request_body(0), request).ok());
  EXPECT_THAT(request.idempotency_key(), SizeIs(32));
  EXPECT_EQ(second_.get_request_body(0), first_.get_request_body(0));
  EXPECT_NE(second_.get_request_body(1), first_.get_request_body(0));
}

TEST_F(ApiClientTest, PrefersTheStatusOfAnEndpointWithAQuorum) {
  first_.add_reply("GET /v1/status", R"({"controller":"c1"})");
  second_.add_reply("GET /v1/status", R"({"controller":"c2"})");
  second_.add_reply("GET /v1/status", R"({"controller":"c2","quorum":true})");
  EXPECT_EQ(client_.get_status().value().controller(), "c1");
  EXPECT_EQ(client_.get_status().value().controller(), "c2");
}

TEST_F(ApiClientTest, ARefusalIsFinal) {
  first_.add_reply("POST /v1/operations", R"({"error":"s2 is full"})", 409);
  EXPECT_EQ(client_.start_operation({}).status(), absl::FailedPreconditionError("s2 is full"));
  EXPECT_THAT(second_.get_routes(), SizeIs(0));
}

TEST_F(ApiClientTest, MarksARetryAndLeavesItsResultToTheController) {
  first_.add_reply("DELETE /v1/slices/a", "", 504);
  second_.add_reply("DELETE /v1/slices/a", R"({"error":"absent"})", 404);
  EXPECT_EQ(client_.delete_slice("a"), absl::NotFoundError("absent"));
  EXPECT_EQ(client_.delete_slice("a"), absl::NotFoundError("absent"));
  const std::string id = first_.get_request_header(0, "Zinnia-Request-Id");
  EXPECT_THAT(id, SizeIs(32));
  EXPECT_EQ(second_.get_request_header(0, "Zinnia-Request-Id"), id);
  EXPECT_NE(second_.get_request_header(1, "Zinnia-Request-Id"), id);
  EXPECT_EQ(first_.get_request_header(0, "Zinnia-Retry"), "");
  EXPECT_EQ(second_.get_request_header(0, "Zinnia-Retry"), "true");
  EXPECT_EQ(second_.get_request_header(1, "Zinnia-Retry"), "");
}

TEST_F(ApiClientTest, EncodesNamesAndDistrustsAForeignNotFound) {
  EXPECT_TRUE(absl::IsUnimplemented(client_.list_flows("../a", "b&c", 5, 6).status()));
  EXPECT_THAT(first_.get_routes(),
              ElementsAre("GET /v1/slices/%2E%2E%2Fa/flows?vswitch=b%26c&limit=5&cursor=6"));
}

TEST_F(ApiClientTest, RejectsAMalformedReply) {
  first_.add_reply("GET /v1/switches", "<html>");
  EXPECT_THAT(client_.list_switches().status().ToString(), HasSubstr("malformed API reply"));
}

TEST(Backup, SkipsASilentEndpointAndOutlastsTheRequestTimeout) {
  const UnresponsivePort silent(true);
  MockApiServer server;
  server.add_reply("POST /v1/backup", R"({"controller":"c2"})");
  server.set_delay("POST /v1/backup", 1s);
  ApiClient client({.endpoints = {silent.get_endpoint(), server.get_endpoint()},
                    .request_timeout = 500ms,
                    .retry_timeout = 60s});
  EXPECT_EQ(client.write_backup().value().controller(), "c2");
}

TEST(Endpoint, MustBeHostAndPort) {
  EXPECT_TRUE(validate_endpoint("c1.example:7480").ok());
  for (const char* endpoint : {"", "c1", ":1", "c1:", "c1:0", "c1:65536", "c1:+1", "http://c1:1"}) {
    EXPECT_FALSE(validate_endpoint(endpoint).ok()) << endpoint;
  }
}

}  // namespace
}  // namespace zinnia::api_client_test
