#include "switch/controller_session.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include "base/feature_level.h"
#include "base/refusals.h"

namespace zinnia {
namespace {

constexpr Duration kMinBackoff = 20ms;
constexpr Duration kMaxBackoff = 1s;
// Includes the TLS handshake, which may queue behind those of every other switch.
constexpr Duration kConnectTimeout = 6s;
// A connection that lasts this long resets the backoff.
constexpr Duration kStableConnectionAge = 2s;
// The full report of a new connection replaces whatever an overflow discards.
constexpr ConnectionLimits kLimits{.max_queued_bytes = size_t{8} << 20};

}  // namespace

ControllerSession::ControllerSession(EventLoop& loop, HostPort address, Handlers handlers,
                                     TlsIdentityPointer tls)
    : loop_(loop),
      address_(std::move(address)),
      handlers_(std::move(handlers)),
      tls_(std::move(tls)),
      timer_(loop),
      backoff_(kMinBackoff) {
  start_connection();
}

void ControllerSession::start_connection() {
  timer_.start(kConnectTimeout, [this] { schedule_reconnect("the connection attempt timed out"); });
  connection_ = create_connection(loop_, address_, kLimits, tls_);
  connection_->start({
      .on_connected =
          [this] {
            timer_.cancel();
            handlers_.on_connected(connection_id_);
          },
      .on_message = [this](Bytes bytes) { handle_message(bytes); },
      .on_closed =
          [this](const absl::Status& cause) { schedule_reconnect(std::string(cause.message())); },
  });
}

void ControllerSession::handle_message(Bytes bytes) {
  proto::ControllerMessage message;
  if (!parse_message(bytes, message)) {
    schedule_reconnect("it sent a malformed message");
  } else if (!message.refusal().empty()) {
    if (message.refusal().starts_with(kReplacedRefusalPrefix)) {
      handlers_.on_replaced();
    }
    schedule_reconnect(fmt::format("it refused this switch: {:?}", message.refusal()));
  } else if (message.feature_level() != 0 && message.feature_level() < kMinFeatureLevel) {
    // With a registration, the next Hello would make the controller adopt this switch's level.
    schedule_reconnect(describe_unsupported_level(message.feature_level()));
  } else {
    handlers_.on_message(connection_id_, std::move(message));
  }
}

void ControllerSession::schedule_reconnect(const std::string& cause) {
  if (read_clock() - kStableConnectionAge > hello_time_) {
    backoff_ = kMinBackoff;
    last_logged_cause_.clear();
  }
  if (std::exchange(last_logged_cause_, cause) != cause) {
    spdlog::warn("no connection to controller {}, retrying: {}", format_host_port(address_), cause);
  }
  connection_.reset();
  ++connection_id_;
  hello_time_ = kNever;
  // The jitter spreads out the switches that lost the same controller.
  const Duration delay(absl::Uniform(absl::BitGen(), backoff_.count() / 2, backoff_.count()));
  timer_.start(delay, [this] { start_connection(); });
  backoff_ = std::min(backoff_ * 2, kMaxBackoff);
}

void ControllerSession::send_hello(ConnectionId id, const proto::SwitchEnvelope& hello) {
  if (id == connection_id_) {
    spdlog::log(backoff_ < kMaxBackoff ? spdlog::level::info : spdlog::level::debug,
                "connected to controller {}", format_host_port(address_));
    hello_time_ = read_clock();
    connection_->send_message(hello);
  }
}

void ControllerSession::send_report(const proto::SwitchEnvelope& report) {
  if (hello_time_ != kNever) {
    connection_->send_message(report);
  }
}

void ControllerSession::send_reply(ConnectionId id, const proto::SwitchEnvelope& reply) {
  if (id == connection_id_) {
    connection_->send_message(reply);
  }
}

}  // namespace zinnia
