#pragma once

#include <functional>
#include <map>
#include <optional>
#include <utility>

#include "store/store.h"
#include "transport/event_loop.h"

namespace zinnia {

// Makes reads of a watched cache linearizable without a write to the store: it reads the store's
// revision from a quorum and waits until the watch has delivered it.
class ReadBarrier {
 public:
  using Callback = std::function<void(absl::Status)>;

  ReadBarrier(EventLoop& loop, kv::Store& store) : loop_(loop), store_(store) {}

  // The cache holds every write of `generation` up to `revision`.
  void handle_progress(kv::Generation generation, kv::Revision revision);

  // Runs `callback` once the cache holds every write that was committed before this call, or with
  // UNAVAILABLE after `timeout`.
  void synchronize_cache(Duration timeout, const Callback& callback);

 private:
  struct Request {
    Request(EventLoop& loop, Callback callback)
        : callback(std::move(callback)), timeout_timer(loop), retry_timer(loop) {}

    Callback callback;
    Timer timeout_timer;
    Timer retry_timer;
    // The generation and revision to wait for, once the store has answered.
    std::optional<std::pair<kv::Generation, kv::Revision>> target;
  };

  void read_revision(uint64_t id);
  void finish_reached_requests();

  EventLoop& loop_;
  kv::Store& store_;
  // Absent until the cache is loaded.
  std::optional<std::pair<kv::Generation, kv::Revision>> progress_;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, Request> requests_;
};

}  // namespace zinnia
