#include "store/http_client.h"

#include <fmt/format.h>

#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <vector>

#include "store/connection.h"
#include "store/etcd_json.h"

namespace zinnia::kv {
namespace {

namespace http = boost::beast::http;
using boost::system::error_code;

constexpr size_t kMaxIdleConnections = 64;
// Beast reads at most the buffer's free capacity at a time, and 512 bytes if there is none.
constexpr size_t kReadBufferSize = 65536;
constexpr char kConnectErrorPayload[] = "zinnia.connect_error";

std::string format_request(const HostPort& address, std::string_view path, const Json& body,
                           std::string_view extra_headers) {
  const std::string text = body.dump();
  return fmt::format("POST {} HTTP/1.1\r\nHost: {}\r\n{}Content-Length: {}\r\n\r\n{}", path,
                     format_host_port(address), extra_headers, text.size(), text);
}

absl::StatusOr<Json> parse_response(bool is_success, std::string_view text) {
  Json response = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!response.is_object()) {
    return absl::UnknownError(fmt::format("expected a JSON object, got '{:.200}'", text));
  }
  if (is_success && !response.contains("error")) {
    return response;
  }
  const int64_t code = get_integer(response, "code");
  return absl::Status(code > 0 ? static_cast<absl::StatusCode>(code) : absl::StatusCode::kUnknown,
                      response.contains("message") ? get_string(response, "message")
                                                   : fmt::format("{:.200}", text));
}

}  // namespace

struct HttpClient::Pool {
  boost::asio::io_context& io_context;
  HostPort address;
  TlsIdentityPointer tls;
  std::vector<std::shared_ptr<Stream>> idle_streams;
};

// One request and its response. Pending operations keep it alive.
class HttpClient::Exchange : public std::enable_shared_from_this<Exchange> {
 public:
  Exchange(const std::shared_ptr<Pool>& pool, std::string request, bool is_streaming,
           JsonCallback callback)
      : pool_(pool),
        address_(pool->address),
        timer_(pool->io_context),
        request_(std::move(request)),
        is_streaming_(is_streaming),
        callback_(std::move(callback)) {
    parser_.body_limit(boost::none);
    buffer_.reserve(kReadBufferSize);
  }

  void start_timer(Duration timeout) {
    timer_.expires_after(timeout);
    timer_.async_wait([self = shared_from_this(), timeout](error_code error) {
      if (!error) {
        self->fail_exchange(fmt::format("no response within {} ms", timeout / 1ms));
      }
    });
  }

  void start_request(Pool& pool) {
    while (!pool.idle_streams.empty()) {
      stream_ = std::move(pool.idle_streams.back());
      pool.idle_streams.pop_back();
      if (is_stream_reusable(*stream_)) {
        write_request();
        return;
      }
    }
    stream_ = std::make_shared<Stream>(Stream::Socket(pool.io_context), pool.tls);
    connect_stream(stream_, address_, bind_step(&Exchange::write_request));
  }

  void cancel_exchange() {
    is_finished_ = true;
    timer_.cancel();
    if (stream_) {
      close_stream(*stream_);
    }
  }

 private:
  // A completion handler that continues with `step` unless the exchange has ended.
  struct Step {
    void operator()(error_code error, size_t /*byte_count*/ = 0) const {
      if (error) {
        exchange->fail_exchange(error.message());
      } else if (exchange->is_active()) {
        (exchange.get()->*step)();
      }
    }
    std::shared_ptr<Exchange> exchange;
    void (Exchange::*step)();
  };

  Step bind_step(void (Exchange::*step)()) { return {shared_from_this(), step}; }
  bool is_active() const { return !is_finished_ && !pool_.expired(); }

  void write_request() {
    is_sent_ = true;
    boost::asio::async_write(*stream_, boost::asio::buffer(request_),
                             bind_step(&Exchange::read_response));
  }

  void read_response() {
    if (is_streaming_) {
      // The parser must not be eager, or it would wait for the next chunk before it returns.
      http::async_read_some(*stream_, buffer_, parser_, bind_step(&Exchange::deliver_lines));
    } else {
      http::async_read(*stream_, buffer_, parser_, bind_step(&Exchange::deliver_response));
    }
  }

  void deliver_response() {
    if (parser_.keep_alive()) {
      auto& idle_streams = pool_.lock()->idle_streams;
      if (idle_streams.size() < kMaxIdleConnections) {
        idle_streams.push_back(std::move(stream_));
      }
    }
    cancel_exchange();
    callback_(parse_response(parser_.get().result() == http::status::ok, parser_.get().body()));
  }

  // Each asynchronous read yields one chunk per turn of the event loop, which lets a watch fall
  // seconds behind on a busy controller. Errors recur in the next asynchronous read.
  void parse_available_input() {
    for (size_t byte_count = 1; byte_count > 0 && buffer_.size() < kReadBufferSize;) {
      byte_count = stream_->read_available(buffer_.prepare(kReadBufferSize - buffer_.size()));
      buffer_.commit(byte_count);
    }
    for (error_code error; !error && buffer_.size() > 0 && !parser_.is_done();) {
      buffer_.consume(parser_.put(buffer_.data(), error));
    }
  }

  void deliver_lines() {
    parse_available_input();
    std::string& body = parser_.get().body();
    size_t line_start = 0;
    for (size_t line_end = body.find('\n', scanned_size_); line_end != std::string::npos;
         line_end = body.find('\n', line_start)) {
      auto message = parse_response(true, {body.data() + line_start, line_end - line_start});
      if (!message.ok()) {
        cancel_exchange();
      }
      callback_(std::move(message));
      if (!is_active()) {
        return;
      }
      line_start = line_end + 1;
    }
    body.erase(0, line_start);
    scanned_size_ = body.size();
    if (parser_.is_done()) {
      fail_exchange(fmt::format("the stream ended {:.200}", body));
    } else {
      read_response();
    }
  }

  void fail_exchange(std::string_view cause) {
    const bool was_active = is_active();
    cancel_exchange();
    if (was_active) {
      auto status =
          absl::UnavailableError(fmt::format("{}: {}", format_host_port(address_), cause));
      if (!is_sent_) {
        status.SetPayload(kConnectErrorPayload, {});
      }
      callback_(std::move(status));
    }
  }

  std::weak_ptr<Pool> pool_;
  HostPort address_;
  boost::asio::steady_timer timer_;
  std::string request_;
  bool is_streaming_;
  JsonCallback callback_;
  std::shared_ptr<Stream> stream_;
  boost::beast::flat_buffer buffer_;
  http::response_parser<http::string_body> parser_;
  size_t scanned_size_ = 0;
  bool is_sent_ = false;
  bool is_finished_ = false;
};

bool is_connect_error(const absl::Status& status) {
  return status.GetPayload(kConnectErrorPayload).has_value();
}

HttpClient::HttpClient(boost::asio::io_context& io_context, HostPort address,
                       TlsIdentityPointer tls)
    : pool_(std::make_shared<Pool>(Pool{io_context, std::move(address), std::move(tls), {}})) {}

void HttpClient::post_request(std::string_view path, const Json& body, Duration timeout,
                              JsonCallback callback) {
  auto exchange = std::make_shared<Exchange>(pool_, format_request(pool_->address, path, body, ""),
                                             /*is_streaming=*/false, std::move(callback));
  exchange->start_request(*pool_);
  exchange->start_timer(timeout);
}

std::unique_ptr<Subscription> HttpClient::open_stream(std::string_view path, const Json& body,
                                                      JsonCallback callback) {
  struct StreamSubscription : Subscription {
    // NOLINTNEXTLINE(bugprone-exception-escape): cancelling a timer does not fail.
    ~StreamSubscription() override { exchange->cancel_exchange(); }
    std::shared_ptr<Exchange> exchange;
  };
  auto subscription = std::make_unique<StreamSubscription>();
  subscription->exchange = std::make_shared<Exchange>(
      pool_, format_request(pool_->address, path, body, "Grpc-Metadata-hasleader: true\r\n"),
      /*is_streaming=*/true, std::move(callback));
  subscription->exchange->start_request(*pool_);
  return subscription;
}

}  // namespace zinnia::kv
