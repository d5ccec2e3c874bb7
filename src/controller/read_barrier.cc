#include "controller/read_barrier.h"

#include <fmt/format.h>

namespace zinnia {
namespace {

constexpr Duration kRetryInterval = 50ms;

}  // namespace

void ReadBarrier::handle_progress(kv::Generation generation, kv::Revision revision) {
  progress_ = {generation, revision};
  finish_reached_requests();
}

void ReadBarrier::synchronize_cache(Duration timeout, const Callback& callback) {
  const uint64_t id = ++last_request_id_;
  Request& request = requests_.try_emplace(id, loop_, callback).first->second;
  request.timeout_timer.start(timeout, [this, id, timeout] {
    requests_.extract(id).mapped().callback(absl::UnavailableError(
        fmt::format("no quorum: this controller reached no majority of the store within {} ms",
                    timeout / 1ms)));
  });
  read_revision(id);
}

// A transaction without writes is a linearizable read. Unlike Store::check_quorum(), it fails if
// the cache is of an earlier generation, whose revisions cannot be compared.
void ReadBarrier::read_revision(uint64_t id) {
  const kv::Generation generation = progress_ ? progress_->first : 0;
  store_.commit_transaction(
      {.generation = generation}, [this, id, generation](const kv::TransactionResult& result) {
        const auto found = requests_.find(id);
        if (found == requests_.end()) {
          return;
        }
        if (result.outcome == kv::Outcome::kSuccess) {
          found->second.target = {generation, result.revision};
          finish_reached_requests();
        } else {
          found->second.retry_timer.start(kRetryInterval, [this, id] { read_revision(id); });
        }
      });
}

void ReadBarrier::finish_reached_requests() {
  std::erase_if(requests_, [this](const auto& entry) {
    const Request& request = entry.second;
    const bool is_reached = request.target && progress_ >= request.target;
    if (is_reached) {
      request.callback(absl::OkStatus());
    }
    return is_reached;
  });
}

}  // namespace zinnia
