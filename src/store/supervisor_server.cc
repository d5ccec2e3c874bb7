#include "store/supervisor_server.h"

#include "config/json_message.h"
#include "http/http_connection.h"

namespace zinnia::kv {
namespace {

HttpReply create_reply(const absl::StatusOr<Json>& result) {
  const Json body = result.ok() ? *result
                                : Json{{"code", result.status().raw_code()},
                                       {"message", std::string(result.status().message())}};
  return {.status = result.ok() ? 200 : 503,
          .body = body.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

}  // namespace

absl::StatusOr<std::unique_ptr<Acceptor>> start_supervisor_server(
    EventLoop& loop, const HostPort& address, const TlsIdentityPointer& tls,
    const SupervisorHandler& handler) {
  const HttpMessageHandler handle_message = [handler](const HttpMessage& message,
                                                      HttpReplyCallback callback) {
    if (const absl::Status status = check_json_depth(message.body); !status.ok()) {
      callback(create_reply(status));
      return;
    }
    handler(message.path, Json::parse(message.body, nullptr, /*allow_exceptions=*/false),
            [callback = std::move(callback)](const absl::StatusOr<Json>& result) {
              callback(create_reply(result));
            });
  };
  return Acceptor::create(loop, address, tls, TlsPurpose::kStoreServer,
                          [handle_message](std::unique_ptr<Stream> stream, const HostPort&) {
                            serve_http_connection(std::move(stream), handle_message);
                          });
}

}  // namespace zinnia::kv
