#pragma once

#include <functional>
#include <optional>
#include <string>

#include "transport/event_loop.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// What a switch does between SIGTERM and its exit, on the control thread. The controllers drain it.
// If they do not, it transfers its remaining primaries to their backups, which needs no controller.
class StopSequence {
 public:
  struct Handlers {
    // Sends SwitchMessage.is_stopping. Returns false if no controller is connected.
    std::function<bool()> request_drain;
    // Must arrange for handle_transfer_result() to be called.
    std::function<void()> transfer_primaries;
    std::function<void()> on_finished;
  };

  StopSequence(EventLoop& loop, Handlers handlers) : handlers_(std::move(handlers)), timer_(loop) {}

  // Either of these starts the sequence. The first calls the second within `timeout`.
  void start_drain(Duration timeout);
  void start_transfers();

  void handle_progress(const proto::StopProgress& progress);
  // Takes the result of Node::transfer_primaries().
  void handle_transfer_result(size_t pending_count);

 private:
  void poll_drain();
  void abandon_drain(const std::string& cause);

  Handlers handlers_;
  Timer timer_;
  // Absent unless the drain is awaited.
  std::optional<Time> drain_deadline_;
  // kNever once a controller has answered.
  Time answer_deadline_ = kNever;
  Time transfer_deadline_ = kNever;
};

}  // namespace zinnia
