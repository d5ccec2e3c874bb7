#include "switch/stop_sequence.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace zinnia {
namespace {

constexpr Duration kPollInterval = 25ms;
// Covers an election in the store, and the first load measurement of a restarted controller.
constexpr Duration kAnswerTimeout = 5s;
constexpr Duration kTransferTimeout = 1s;

}  // namespace

void StopSequence::start_drain(Duration timeout) {
  spdlog::info("stopping after a drain; another signal stops at once");
  drain_deadline_ = read_clock() + timeout;
  answer_deadline_ = read_clock() + kAnswerTimeout;
  poll_drain();
}

void StopSequence::poll_drain() {
  if (read_clock() >= drain_deadline_) {
    abandon_drain("--stop-timeout-s has passed");
  } else if (read_clock() >= answer_deadline_) {
    abandon_drain("no controller has started it");
  } else if (!handlers_.request_drain()) {
    abandon_drain("no controller is connected");
  } else {
    timer_.start(kPollInterval, [this] { poll_drain(); });
  }
}

void StopSequence::handle_progress(const proto::StopProgress& progress) {
  if (!drain_deadline_.has_value()) {
    return;
  }
  if (std::exchange(answer_deadline_, kNever) != kNever) {
    spdlog::info("operation {} drains this switch", progress.operation_id());
  }
  if (!progress.error().empty()) {
    abandon_drain(fmt::format("{:?}", progress.error()));
  } else if (progress.is_finished()) {
    start_transfers();
  }
}

void StopSequence::abandon_drain(const std::string& cause) {
  spdlog::warn("stopping without a complete drain: {}", cause);
  start_transfers();
}

void StopSequence::start_transfers() {
  drain_deadline_.reset();
  timer_.cancel();
  transfer_deadline_ = read_clock() + kTransferTimeout;
  handlers_.transfer_primaries();
}

void StopSequence::handle_transfer_result(size_t pending_count) {
  if (pending_count != 0 && read_clock() < transfer_deadline_) {
    timer_.start(kPollInterval, handlers_.transfer_primaries);
    return;
  }
  if (pending_count != 0) {
    spdlog::warn("no backup has taken over {} primaries", pending_count);
  }
  handlers_.on_finished();
}

}  // namespace zinnia
