#pragma once

#include <deque>
#include <span>

#include "reconciler/interface.h"
#include "store/store.h"
#include "transport/event_loop.h"

namespace zinnia {

struct SnapshotHeader {
  kv::Generation generation = 0;
  kv::Revision revision = 0;
  // See Reconciler::handle_store_snapshot().
  uint32_t lossless_rebuild_count = 0;
  kv::Revision former_revision = 0;
  size_t entry_count = 0;
};

// The events have their `record`, unless they are deletions or cannot be parsed.
struct StoreFeedHandlers {
  std::function<void(const SnapshotHeader&, std::span<const StateEvent>)> on_snapshot_entries;
  std::function<void(const SnapshotHeader&)> on_snapshot_end;
  // Whole transactions.
  std::function<void(std::span<const StateEvent>)> on_changes;
  std::function<void(kv::Revision)> on_progress;
};

// Parses what a watch delivers and passes it on in order, a bounded amount per turn of the loop.
class StoreFeed {
 public:
  // A turn exceeds these only to complete a record or a transaction.
  static constexpr size_t kMaxTurnBytes = size_t{1} << 20;
  static constexpr size_t kMaxTurnEventCount = 1024;

  StoreFeed(EventLoop& loop, StoreFeedHandlers handlers)
      : loop_(loop), handlers_(std::move(handlers)) {}

  // The result refers to this object.
  kv::WatchHandlers create_watch_handlers();

 private:
  struct Batch {
    // Absent for changes.
    std::optional<SnapshotHeader> header;
    std::deque<StateEvent> events;
    // The watch's progress after `events`.
    std::optional<kv::Revision> progress;
  };

  Batch& add_batch();
  void run_turn();

  EventLoop& loop_;
  const StoreFeedHandlers handlers_;
  std::deque<Batch> batches_;
};

}  // namespace zinnia
