#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace zinnia {

class Stream;

// Unless a route has its own limit.
inline constexpr size_t kMaxRequestBodySize = size_t{4} << 20;

// A complete request, with its target percent-decoded.
struct HttpMessage {
  // Returns an empty string if the header is absent.
  std::string get_header(const std::string& lowercase_name) const;

  std::string method;
  std::string path;
  std::vector<std::pair<std::string, std::string>> query_parameters;
  std::map<std::string, std::string> headers;
  std::string body;
  // Whether the client has closed its side. May be called on any thread, until the reply.
  std::function<bool()> is_abandoned;
};

struct HttpReply {
  int status = 200;
  std::string body;
  std::string content_type = "application/json";
  std::map<std::string, std::string> headers;
};

// A reply whose body is a proto::ApiError.
HttpReply create_error_reply(int status, std::string_view message);

// May be called on any thread, once.
using HttpReplyCallback = std::function<void(HttpReply)>;
using HttpMessageHandler = std::function<void(HttpMessage, HttpReplyCallback)>;
// Returns the maximum body size of a request, of which only the method and the path are set.
using HttpBodyLimitSelector = std::function<size_t(const HttpMessage&)>;

// Passes the requests of an HTTP/1.1 connection to `handler`, one at a time, on the stream's loop.
// Answers malformed and oversized requests itself. `handler` is destroyed with the connection.
void serve_http_connection(
    std::unique_ptr<Stream> stream, HttpMessageHandler handler,
    HttpBodyLimitSelector select_body_limit = [](const HttpMessage&) {
      return kMaxRequestBodySize;
    });

// Sends `reply` without reading a request, and closes the connection.
void refuse_http_connection(std::unique_ptr<Stream> stream, HttpReply reply);

}  // namespace zinnia
