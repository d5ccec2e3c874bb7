#include "controller/store_feed.h"

#include "reconciler/state/record_format.h"
#include "store/rebuild_history.h"

namespace zinnia {
namespace {

template <typename Source>
void append_events(std::vector<Source> sources, std::deque<StateEvent>& events) {
  for (Source& source : sources) {
    events.push_back({std::move(source.key), std::move(source.value), source.revision});
  }
}

SnapshotHeader take_header(kv::Snapshot& snapshot) {
  SnapshotHeader header{
      .generation = snapshot.generation,
      .revision = snapshot.revision,
      .former_revision = kv::get_former_revision(snapshot.entries, snapshot.generation)};
  // Releases up to 0.2.0 write no history. Their lossless rebuilds add one to the generation, and
  // their restores, like those of an external cluster, set it to the Unix time.
  header.lossless_rebuild_count =
      kv::take_lossless_rebuild_count(snapshot.entries, snapshot.generation).value_or(1);
  header.entry_count = snapshot.entries.size();
  return header;
}

}  // namespace

kv::WatchHandlers StoreFeed::create_watch_handlers() {
  return {.on_reload =
              [this](kv::Snapshot snapshot) {
                Batch& batch = add_batch();
                batch.header = take_header(snapshot);
                append_events(std::move(snapshot.entries), batch.events);
              },
          .on_changes =
              [this](std::vector<kv::Change> changes) {
                append_events(std::move(changes), add_batch().events);
              },
          .on_progress =
              [this](kv::Revision revision) {
                (batches_.empty() ? add_batch() : batches_.back()).progress = revision;
              }};
}

StoreFeed::Batch& StoreFeed::add_batch() {
  if (batches_.empty()) {
    loop_.post_task([this] { run_turn(); });
  }
  return batches_.emplace_back();
}

void StoreFeed::run_turn() {
  size_t byte_count = 0;
  size_t event_count = 0;
  const auto has_budget = [&] {
    return byte_count < kMaxTurnBytes && event_count < kMaxTurnEventCount;
  };
  while (!batches_.empty() && has_budget()) {
    Batch& batch = batches_.front();
    std::vector<StateEvent> events;
    while (!batch.events.empty() &&
           (has_budget() ||
            (!batch.header && batch.events.front().mod_revision == events.back().mod_revision))) {
      StateEvent& event = events.emplace_back(std::move(batch.events.front()));
      batch.events.pop_front();
      if (event.key.starts_with(kStateKeyPrefix)) {
        event.record = reconciler::parse_event(event);
      }
      byte_count += event.value ? event.value->size() : 0;
      ++event_count;
    }
    if (batch.header) {
      handlers_.on_snapshot_entries(*batch.header, events);
    } else if (!events.empty()) {
      handlers_.on_changes(events);
    }
    if (!batch.events.empty()) {
      break;
    }
    if (batch.header) {
      handlers_.on_snapshot_end(*batch.header);
    }
    if (batch.progress) {
      handlers_.on_progress(*batch.progress);
    }
    batches_.pop_front();
  }
  if (!batches_.empty()) {
    loop_.post_task([this] { run_turn(); });
  }
}

}  // namespace zinnia
