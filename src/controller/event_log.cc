#include "controller/event_log.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/clock.h"
#include "config/scalar_text.h"
#include "reconciler/attachments/takeovers.h"
#include "reconciler/interface.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/records.h"
#include "spec/request_text.h"

namespace zinnia {
namespace {

constexpr size_t kMaxEventCount = 20'000;

// An event that a record implies. It is published when its identity is new for the record's key.
struct ImpliedEvent {
  std::string identity;
  proto::ClusterEvent event;
};

std::string format_cursor(EventCursor cursor, uint32_t store_id) {
  return fmt::format("{}-{}", cursor.generation, cursor.revision) +
         (cursor.observed_at_ms == 0 ? "" : fmt::format("-{}", cursor.observed_at_ms)) +
         (store_id == 0 ? "" : fmt::format(".{}", store_id));
}

std::string capitalize_word(std::string word) {
  word[0] = absl::ascii_toupper(word[0]);
  return word;
}

std::string append_detail(const std::string& message, const std::string& detail) {
  return detail.empty() ? message : fmt::format("{}: {}", message, detail);
}

// `occurrence` distinguishes events of one type and record.
template <typename Occurrence>
proto::ClusterEvent& add_event(std::vector<ImpliedEvent>& events, const std::string& type,
                               const Occurrence& occurrence, const std::string& message) {
  ImpliedEvent& implied = events.emplace_back(ImpliedEvent{fmt::format("{} {}", type, occurrence)});
  implied.event.set_type(type);
  implied.event.set_message(message);
  return implied.event;
}

void add_vswitch_events(const proto::VSwitchRecord& vswitch, const std::string& name,
                        std::vector<ImpliedEvent>& events) {
  const proto::Placement& placement = vswitch.placement();
  if (placement.deleted() || placement.current().members().empty()) {
    return;
  }
  const std::string path = fmt::format("{}/{}", vswitch.slice_name(), name);
  const std::string& primary = placement.current().members(0).switch_name();
  if (reconciler::is_recovering(placement)) {
    const bool has_new_primary = vswitch.last_failover().epoch() == placement.fence_epoch();
    add_event(events, "RecoveryStarted", placement.fence_epoch(),
              fmt::format("{} has no majority and is fenced; its primary was {}", path,
                          has_new_primary ? vswitch.last_failover().source() : primary));
  }
  auto failovers = vswitch.unobserved_failovers();
  if (vswitch.has_last_failover()) {
    *failovers.Add() = vswitch.last_failover();
  }
  for (const proto::VSwitchRecord::Failover& failover : failovers) {
    add_event(events, failover.is_failback() ? "Failback" : "Failover",
              fmt::format("{} {}", failover.epoch(), failover.term()),
              fmt::format("the primary of {} changed from {} to {}", path, failover.source(),
                          failover.target()))
        .set_former_switch_name(failover.source());
  }
  for (const std::string& stalled_path : vswitch.stalled_paths()) {
    add_event(events, "LinkStalled", stalled_path, append_detail(path, stalled_path));
  }
  if (vswitch.acknowledged_state_lost_at_s() != 0) {
    add_event(events, "StateLossAcknowledged", vswitch.acknowledged_state_lost_at_s(),
              "an operator acknowledged the state loss of " + path);
  }
  if (vswitch.state_lost_at_s() != 0) {
    add_event(events, "StateLost", vswitch.state_lost_at_s(),
              fmt::format("{} lost committed state and continues on {}{}", path, primary,
                          reconciler::describe_lost_copy(vswitch)));
  }
  if (placement.survivor_id() != 0) {
    add_event(events, "Recovered", placement.fence_epoch(),
              fmt::format("{} has the primary {}", path, primary));
  }
  for (ImpliedEvent& implied : events) {
    implied.event.set_slice(vswitch.slice_name());
    implied.event.set_vswitch(name);
    implied.event.set_switch_name(primary);
  }
}

void add_attachment_events(const proto::AttachmentRecord& attachment,
                           std::vector<ImpliedEvent>& events) {
  const proto::AttachmentSpec& spec = attachment.update().spec();
  for (const std::string& stalled_path : attachment.stalled_paths()) {
    add_event(events, "LinkStalled", stalled_path,
              fmt::format("{}/{}: {}", attachment.slice_name(), spec.name(), stalled_path))
        .set_switch_name(spec.gateway());
  }
  auto takeovers = attachment.last_takeovers();
  // A record that release 0.2 has written lacks its last takeover in that list.
  if (attachment.takeover_count() > (takeovers.empty() ? 0 : takeovers.rbegin()->sequence())) {
    proto::AttachmentRecord::Takeover& last = *takeovers.Add();
    last.set_sequence(attachment.takeover_count());
    last.set_gateway(spec.gateway());
    last.set_replaced_gateway(attachment.replaced_gateway());
  }
  for (const proto::AttachmentRecord::Takeover& takeover : takeovers) {
    add_event(events, "GatewayTakeover", takeover.sequence(),
              fmt::format("{}/{}: {}", attachment.slice_name(), spec.name(),
                          reconciler::describe_takeover(takeover)))
        .set_switch_name(takeover.gateway());
  }
  for (ImpliedEvent& implied : events) {
    implied.event.set_slice(attachment.slice_name());
  }
}

void add_move_event(const proto::MoveRecord& record, std::vector<ImpliedEvent>& events) {
  const proto::MoveView& move = record.view();
  std::string message =
      fmt::format("{} {} of {}/{}", get_move_kind(move), move.id(), move.slice(), move.vswitch());
  if (move.has_resharding()) {
    message += " " + describe_shard_change(move);
  } else if (!move.target().empty()) {
    message += move.source() == move.target()
                   ? fmt::format(" changes the backups of {}", move.source())
                   : fmt::format(" from {} to {}", move.source(), move.target());
  }
  if (move.pause_s() != 0) {
    message += fmt::format(", pause {:.3f} ms", move.pause_s() * 1000);
  }
  proto::ClusterEvent& event = add_event(
      events, capitalize_word(get_move_kind(move)) + capitalize_word(format_enum(move.state())),
      record.attempt_count(), append_detail(message, move.detail()));
  event.set_slice(move.slice());
  event.set_vswitch(move.vswitch());
  event.set_switch_name(move.target());
  event.set_move_id(move.id());
  event.set_operation_id(move.operation_id());
}

std::vector<ImpliedEvent> list_implied_events(const proto::StoreRecord& record,
                                              const std::string& vswitch_name) {
  std::vector<ImpliedEvent> events;
  if (record.has_switch_record()) {
    const proto::Hello& identity = record.switch_record().identity();
    const bool is_new = record.switch_record().former_incarnations().empty();
    add_event(events, is_new ? "SwitchRegistered" : "SwitchRestarted", identity.incarnation(),
              fmt::format("switch {} on machine {} in site {}", identity.name(), identity.machine(),
                          identity.site()))
        .set_switch_name(identity.name());
  } else if (record.has_slice()) {
    const proto::SliceRecord& slice = record.slice();
    const bool is_new = slice.generation() == 1;
    add_event(events, is_new ? "SliceCreated" : "SliceUpdated", slice.generation(),
              fmt::format("slice {} has generation {}", slice.spec().name(), slice.generation()))
        .set_slice(slice.spec().name());
  } else if (record.has_vswitch()) {
    add_vswitch_events(record.vswitch(), vswitch_name, events);
  } else if (record.has_attachment()) {
    add_attachment_events(record.attachment(), events);
  } else if (record.has_move()) {
    add_move_event(record.move(), events);
  } else if (record.has_operation()) {
    const proto::OperationView& view = record.operation().view();
    add_event(
        events, "Operation" + capitalize_word(format_enum(view.state())), view.id(),
        append_detail(fmt::format("operation {} ({})", view.id(), format_request(view.request())),
                      view.detail()))
        .set_operation_id(view.id());
  }
  return events;
}

// `slice_names` are those of the record's former value, and are replaced.
std::vector<proto::ClusterEvent> list_ended_reservations(const proto::ReservationRecord& record,
                                                         std::vector<std::string>& slice_names) {
  std::set<std::string> remaining_names;
  for (const proto::ReservationRecord::Entry& entry : record.entries()) {
    remaining_names.insert(entry.slice_name());
  }
  std::vector<proto::ClusterEvent> events;
  for (const std::string& name : slice_names) {
    if (!remaining_names.contains(name)) {
      proto::ClusterEvent& event = events.emplace_back();
      event.set_type("ReservationEnded");
      event.set_slice(name);
      event.set_message(
          fmt::format("slice {} has released its reserved addresses, or uses them again", name));
    }
  }
  slice_names.assign(remaining_names.begin(), remaining_names.end());
  return events;
}

}  // namespace

absl::StatusOr<EventCursor> parse_event_cursor(const std::string& text) {
  const std::vector<std::string> halves = absl::StrSplit(text, absl::MaxSplits('.', 1));
  const std::vector<std::string> parts = absl::StrSplit(halves[0], absl::MaxSplits('-', 2));
  EventCursor cursor;
  if (parts.size() < 2 || !absl::SimpleAtoi(parts[0], &cursor.generation) ||
      !absl::SimpleAtoi(parts[1], &cursor.revision) ||
      (halves.size() == 2 && !absl::SimpleAtoi(halves[1], &cursor.store_id)) ||
      (parts.size() == 3 && !absl::SimpleAtoi(parts[2], &cursor.observed_at_ms))) {
    return absl::InvalidArgumentError(
        fmt::format("cursor must come from an earlier reply, such as 1-42, not '{}'", text));
  }
  return cursor;
}

void EventLog::add_snapshot_entries(std::span<const StateEvent> entries) {
  if (!next_store_id_) {
    next_store_id_ = 0;
    identities_by_key_.clear();
    vswitch_names_.clear();
    slice_ids_.clear();
  }
  // A slice's key sorts before those of its vswitches.
  for (const StateEvent& entry : entries) {
    update_record(entry, true);
  }
}

void EventLog::finish_snapshot(kv::Generation generation, kv::Revision revision) {
  const uint32_t store_id = std::exchange(next_store_id_, std::nullopt).value_or(0);
  if (std::exchange(store_id_, store_id) != store_id) {
    events_.clear();
    last_positions_.clear();
  }
  if (!events_.empty() && (generation != position_.generation || revision != position_.revision)) {
    events_.back().precedes_gap = true;
  }
  horizon_ = position_ = {generation, revision};
}

void EventLog::handle_changes(std::span<const StateEvent> changes) {
  for (const StateEvent& change : changes) {
    position_ = {position_.generation, change.mod_revision};
    append_events(update_record(change, false));
  }
}

void EventLog::add_observed_events(std::vector<proto::ClusterEvent> events) {
  if (!events.empty()) {
    position_.observed_at_ms = std::max(position_.observed_at_ms + 1, read_unix_time() / 1ms);
    append_events(std::move(events));
  }
}

void EventLog::append_events(std::vector<proto::ClusterEvent> events) {
  for (proto::ClusterEvent& event : events) {
    event.set_time_s(read_unix_time() / 1.0s);
    last_positions_[""] = position_;
    last_positions_[event.slice()] = position_;
    const auto slice_id = slice_ids_.find(event.slice());
    events_.push_back(
        {position_, std::move(event), false, slice_id != slice_ids_.end() ? slice_id->second : 0});
  }
  for (; events_.size() > kMaxEventCount; events_.pop_front()) {
    const std::string& slice = events_.front().event.slice();
    if (last_positions_[slice] <= events_.front().position) {
      last_positions_.erase(slice);
    }
    horizon_ = std::max(horizon_, events_.front().position);
    has_unseen_events_ = true;
  }
}

bool EventLog::has_events_after(EventCursor cursor, const std::string& slice) const {
  const auto last = last_positions_.find(slice);
  return cursor.store_id != store_id_ || (last != last_positions_.end() && last->second > cursor);
}

proto::EventList EventLog::read_events(std::optional<EventCursor> cursor, size_t limit,
                                       const std::string& slice, bool omits_former_slices) const {
  const auto slice_id = omits_former_slices ? slice_ids_.find(slice) : slice_ids_.end();
  const auto is_selected = [&](const Entry& entry) {
    return (slice.empty() || entry.event.slice() == slice) &&
           (slice_id == slice_ids_.end() || entry.slice_id == slice_id->second);
  };
  const bool starts_at_first_event = cursor == EventCursor();
  // The position of another store's cursor precedes all events of this one.
  if (cursor && std::exchange(cursor->store_id, 0) != store_id_) {
    cursor = EventCursor();
  }
  auto entry =
      cursor ? std::ranges::upper_bound(events_, *cursor, {}, &Entry::position) : events_.end();
  size_t missing_count = limit;
  while (!cursor && missing_count > 0 && entry != events_.begin()) {
    missing_count -= is_selected(*--entry) ? 1 : 0;
  }
  proto::EventList list;
  list.set_incomplete(cursor ? *cursor < horizon_ && (has_unseen_events_ || !starts_at_first_event)
                             : has_unseen_events_ &&
                                   (missing_count > 0 || entry->position < horizon_));
  EventCursor last;
  for (; entry != events_.end() &&
         (std::cmp_less(list.events_size(), limit) || entry->position == last);
       ++entry) {
    if (is_selected(*entry)) {
      (*list.add_events() = entry->event).set_cursor(format_cursor(entry->position, store_id_));
    }
    if (entry->precedes_gap && !list.events().empty()) {
      list.add_gap_indexes(list.events_size() - 1);
    }
    last = entry->position;
  }
  list.set_next_cursor(format_cursor(
      entry != events_.end() ? last : std::max(position_, cursor.value_or(last)), store_id_));
  return list;
}

std::vector<proto::ClusterEvent> EventLog::update_record(const StateEvent& change, bool is_reload) {
  std::vector<proto::ClusterEvent> events;
  if (!change.key.starts_with(kStateKeyPrefix) || (change.value && !change.record)) {
    return events;
  }
  const std::string name = change.key.substr(kStateKeyPrefix.size());
  const proto::StoreRecord& record =
      change.record ? *change.record : proto::StoreRecord::default_instance();
  if (name.starts_with(reconciler::kReservationPrefix)) {
    events = list_ended_reservations(record.reservation(), identities_by_key_[name]);
    if (change.value) {
      return events;
    }
  }
  if (!change.value) {
    identities_by_key_.erase(name);
    vswitch_names_.erase(name);
    if (name.starts_with(reconciler::kSlicePrefix)) {
      proto::ClusterEvent& event = events.emplace_back();
      event.set_type("SliceDeleted");
      event.set_slice(name.substr(reconciler::kSlicePrefix.size()));
      event.set_message(fmt::format("slice {} no longer exists", event.slice()));
      slice_ids_.erase(event.slice());
    }
    return events;
  }
  if (name == reconciler::kMetaKey) {
    (is_reload ? next_store_id_.emplace() : store_id_) = record.meta().slice_id_offset();
    const std::string level = std::to_string(record.meta().feature_level());
    const std::vector<std::string> former = std::exchange(identities_by_key_[name], {level});
    if (!former.empty() && former.front() != level) {
      proto::ClusterEvent& event = events.emplace_back();
      event.set_type("FeatureLevelActivated");
      event.set_message(fmt::format("feature level {} is active", level));
    }
  }
  // The large records of the planner have no slash in their keys, and imply no event.
  if (name.find('/') == std::string::npos) {
    return events;
  }
  if (record.has_slice()) {
    slice_ids_[record.slice().spec().name()] = record.slice().id();
  }
  for (const EndpointId id : reconciler::list_shard_ids(record.slice())) {
    vswitch_names_[reconciler::make_key(reconciler::kVSwitchPrefix, id)] =
        reconciler::get_shard_name(record.slice(), id);
  }
  std::vector<std::string>& identities = identities_by_key_[name];
  const std::vector<std::string> former_identities = std::exchange(identities, {});
  for (ImpliedEvent& implied :
       list_implied_events(record, record.has_vswitch() ? vswitch_names_[name] : "")) {
    if (!is_reload && std::ranges::count(former_identities, implied.identity) == 0) {
      events.push_back(std::move(implied.event));
    }
    has_unseen_events_ |= is_reload;
    identities.push_back(std::move(implied.identity));
  }
  if (record.has_move() && !events.empty()) {
    on_move_(record.move().view());
  }
  return events;
}

}  // namespace zinnia
