#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>

#include <deque>
#include <functional>
#include <optional>
#include <span>

#include "reconciler/interface.h"
#include "store/store.h"
#include "zinnia/monitoring.pb.h"
#include "zinnia/store.pb.h"

namespace zinnia {

struct EventCursor {
  // A position in the history of the store, which is the same on every replica.
  kv::Generation generation = 0;
  kv::Revision revision = 0;
  // Unix time of an observation that followed that position, or zero.
  int64_t observed_at_ms = 0;
  // The store's random offset of slice IDs, which tells it from a lost store. Zero in the stores of
  // releases up to 0.2.0, whose controllers cannot parse it.
  uint32_t store_id = 0;

  auto operator<=>(const EventCursor&) const = default;
};

// Parses GENERATION-REVISION[-OBSERVED_AT_MS][.STORE_ID].
absl::StatusOr<EventCursor> parse_event_cursor(const std::string& text);

// Derives events from the store's changes, and keeps the newest ones in memory.
class EventLog {
 public:
  // `on_move` runs once for each state that a move enters.
  explicit EventLog(std::function<void(const proto::MoveView&)> on_move)
      : on_move_(std::move(on_move)) {}

  // These three take what a StoreFeed delivers.
  void add_snapshot_entries(std::span<const StateEvent> entries);
  void finish_snapshot(kv::Generation generation, kv::Revision revision);
  void handle_changes(std::span<const StateEvent> changes);
  // Adds events that this replica has observed and that the store does not record.
  void add_observed_events(std::vector<proto::ClusterEvent> events);

  // In both functions, a nonempty `slice` selects only the events of that slice.
  bool has_events_after(EventCursor cursor, const std::string& slice) const;
  // Returns the first `limit` events after `cursor`, or without one the last `limit`. The result
  // is longer if the limit falls inside a transaction that it has begun. `omits_former_slices`
  // omits the events of deleted slices that had the name of the present one.
  proto::EventList read_events(std::optional<EventCursor> cursor, size_t limit,
                               const std::string& slice = "",
                               bool omits_former_slices = false) const;

 private:
  struct Entry {
    EventCursor position;
    proto::ClusterEvent event;
    // A reload has skipped changes between this event and the next.
    bool precedes_gap = false;
    // Of the slice that had the event's slice name then, or zero.
    uint64_t slice_id = 0;
  };

  // Adds `events` at `position_`.
  void append_events(std::vector<proto::ClusterEvent> events);
  // Returns the events that `change` implies and the key's previous value did not.
  std::vector<proto::ClusterEvent> update_record(const StateEvent& change, bool is_reload);

  std::function<void(const proto::MoveView&)> on_move_;
  absl::flat_hash_map<std::string, std::vector<std::string>> identities_by_key_;
  // By the key of the vswitch's record, which does not hold the name.
  absl::flat_hash_map<std::string, std::string> vswitch_names_;
  // By name, for the slices that exist.
  absl::flat_hash_map<std::string, uint64_t> slice_ids_;
  std::deque<Entry> events_;
  // Of the last of `events_` with each slice name, and under the empty name of the last of all.
  absl::flat_hash_map<std::string, EventCursor> last_positions_;
  // The positions in this class have no `store_id`.
  uint32_t store_id_ = 0;
  // That of the snapshot that is being loaded, if any.
  std::optional<uint32_t> next_store_id_;
  // `events_` has every event after `horizon_`, up to `position_`.
  EventCursor horizon_;
  EventCursor position_;
  // Some events preceded `horizon_`: a snapshot has implied them, or they were discarded.
  bool has_unseen_events_ = false;
};

}  // namespace zinnia
