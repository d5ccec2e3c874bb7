#include "gateway/core/stream_lane.h"

#include <bit>
#include <ranges>

#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

using Type = LaneRecord::Type;
using proto::LaneMap;

constexpr size_t kMaxUnansweredRequestCount = 4096;
// A fence delays all of a lane's ingress by a round trip, so it is used only if one shard answers
// this much later than another.
constexpr Duration kFenceDelay = 50ms;

}  // namespace

void StreamLane::follow_links() {
  Lane::follow_links();
  apply_fences();
}

void StreamLane::reset_link_state(size_t index) {
  link_states_[index] = {};
  for (LostSession& lost : std::views::values(lost_sessions_)) {
    lost.evictions.reset(index);
  }
}

void StreamLane::send_record(const LaneRecord& record) {
  append_bytes(connection_.output, encode_lane_record(record));
}

uint32_t StreamLane::send_barrier() {
  send_record({Type::kBarrier, id_, ++connection_.sent_barrier_number});
  return connection_.sent_barrier_number;
}

void StreamLane::set_client(uint64_t client_serial) {
  if (!connection_.serial.has_value() && client_serial != 0) {
    connection_.serial = client_serial;
  }
  if (connection_.serial == client_serial) {
    return;
  }
  has_status_change_ |= !connection_.error.empty();
  connection_ = {.serial = client_serial};
  // The frames behind a fence outlast their connection.
  std::erase_if(lost_sessions_,
                [](const auto& entry) { return entry.second.request.type != Type::kFence; });
  if (is_serving()) {
    set_state(Status::STATE_CLOSING);
  }
}

void StreamLane::refuse_client(std::string_view error) {
  if (is_serving()) {
    set_state(Status::STATE_CLOSING);
  }
  connection_.stage = Connection::Stage::kOpened;
  connection_.error = error;
  has_status_change_ = true;
  send_record({Type::kClose, id_, session_});
}

// A client without lanes would take a lane record for a frame, so it gets none.
void StreamLane::report_dropped_ingress() {
  if (connection_.stage == Connection::Stage::kUnopened && connection_.error.empty()) {
    connection_.error = "the client of an all-active attachment sent frames without an open record";
    has_status_change_ = true;
  }
}

void StreamLane::handle_client_record(Bytes body) {
  const std::optional<LaneRecord> record = parse_lane_record(body);
  if (!record.has_value()) {
    return;
  }
  if (connection_.stage != Connection::Stage::kUnopened) {
    if (connection_.error.empty()) {
      handle_request(*record);
    }
    return;
  }
  // The error of report_dropped_ingress() ends with the first record.
  has_status_change_ |= !std::exchange(connection_.error, {}).empty();
  if (record->type != Type::kOpen || record->number != kLaneProtocolVersion) {
    refuse_client("the client's first lane record is not an open record of version 1");
  } else if (is_closing() || is_draining_) {
    connection_.stage = Connection::Stage::kAwaitingSession;
  } else {
    start_session();
  }
}

void StreamLane::handle_request(const LaneRecord& record) {
  if (connection_.queued_flushes.size() + lost_sessions_.size() +
          connection_.output.size() / sizeof(EncodedLaneRecord) >=
      kMaxUnansweredRequestCount) {
    refuse_client("the client has too many lane records whose answers it has not read");
  } else if (record.type == Type::kBarrier && record.number <= connection_.sent_barrier_number) {
    connection_.answered_barrier_number =
        std::max(connection_.answered_barrier_number, record.number);
  } else if (record.type == Type::kFlush) {
    connection_.queued_flushes.push_back(record);
  } else if (record.type == Type::kLost || record.type == Type::kFence) {
    add_lost_session(record);
  }
}

void StreamLane::add_lost_session(const LaneRecord& request) {
  const auto [entry, is_new] =
      lost_sessions_.try_emplace({request.lane_id, request.number}, LostSession{request});
  if (is_new) {
    std::ranges::for_each(shards_, schedule_report);
  }
  if (request.type != Type::kFence) {
    return;
  }
  // A client can repeat its records without limit, so none of them scans `lost_sessions_`.
  LostSession& lost = entry->second;
  lost.request = request;
  for (size_t index = 0; index < links_.size(); ++index) {
    if (!lost.evictions[index]) {
      links_[index].get_sender().set_suspended(true);
    }
  }
}

void StreamLane::apply_fences() {
  std::bitset<kMaxGroupSize> fenced_links;
  for (const LostSession& lost : std::views::values(lost_sessions_)) {
    if (lost.request.type == Type::kFence) {
      fenced_links |= ~lost.evictions;
    }
  }
  for (size_t index = 0; index < links_.size(); ++index) {
    links_[index].get_sender().set_suspended(fenced_links[index]);
  }
}

void StreamLane::start_session() {
  begin_session();
  connection_.stage = Connection::Stage::kOpened;
  send_record({Type::kOpen, id_, session_});
}

void StreamLane::handle_marker(size_t index, Bytes body) {
  // Without a connection, only the eviction proves that the client reads no earlier frame.
  if (!is_serving()) {
    return;
  }
  if (const std::optional<MapMarker> marker = parse_marker<MapMarker>(body)) {
    record_marker(index, *marker);
    link_states_[index].barrier_number = send_barrier();
  } else if (const std::optional<EvictionMarker> eviction = parse_marker<EvictionMarker>(body)) {
    send_record({Type::kClose, eviction->lane_id, eviction->session});
  }
}

bool StreamLane::accept_assignment(size_t index, const Assignment& assignment, Time now) {
  const bool is_new_release = assignment.released_version() > shards_[index].released_version;
  for (const proto::LaneSession& evicted : assignment.evicted_sessions()) {
    // The release may rest on an eviction whose marker is behind the released packets.
    if (is_new_release && is_serving()) {
      send_record({Type::kClose, evicted.lane_id(), evicted.session()});
    }
    if (const auto entry = lost_sessions_.find({evicted.lane_id(), evicted.session()});
        entry != lost_sessions_.end()) {
      LostSession& lost = entry->second;
      lost.fence_time = lost.evictions.none() ? now + kFenceDelay : lost.fence_time;
      lost.evictions.set(index);
    }
  }
  apply_fences();
  return true;
}

void StreamLane::handle_eviction() {
  if (is_serving()) {
    send_record({Type::kClose, id_, session_});
  }
  set_state(Status::STATE_LEAVING);
}

bool StreamLane::has_open_request(size_t index, Time /*now*/) const {
  return std::ranges::any_of(std::views::values(lost_sessions_),
                             [&](const LostSession& lost) { return !lost.evictions[index]; });
}

void StreamLane::extend_report(size_t index, Report& report, Time /*now*/) const {
  for (const LostSession& lost : std::views::values(lost_sessions_)) {
    if (!lost.evictions[index] && std::cmp_less(report.lost_sessions_size(), kMaxGroupSize)) {
      proto::LaneSession& entry = *report.add_lost_sessions();
      entry.set_lane_id(lost.request.lane_id);
      entry.set_session(lost.request.number);
    }
  }
}

void StreamLane::advance_state(bool has_held_ingress) {
  // A draining lane without a session has reported that it is drained. A controller may act on that
  // at any later time, so only the end of the drain allows another session.
  const bool may_start_session =
      connection_.stage == Connection::Stage::kAwaitingSession && !is_draining_;
  switch (state_) {
    case Status::STATE_JOINING:
    case Status::STATE_STARTED:
    case Status::STATE_STOPPED:
      // A shard that has never admitted the session could not answer for its loss.
      if (std::ranges::all_of(shards_, &Shard::is_admitted)) {
        follow_drain();
      }
      if (has_finished_drain(has_held_ingress)) {
        answer_flushes(false);
        send_record({Type::kClose, id_, session_});
        set_state(Status::STATE_LEAVING);
      }
      break;
    case Status::STATE_CLOSING:
      if (has_held_ingress || links_.count_uncommitted_bytes() != 0) {
        break;
      }
      // The ingress may be freed only after the new client has read its results.
      if (may_start_session) {
        start_session();
      } else if (links_.is_ingress_freed()) {
        set_state(Status::STATE_LEAVING);
      }
      break;
    case Status::STATE_LEAVING:
      if (may_start_session) {
        start_session();
      } else if (std::ranges::all_of(shards_, &Shard::has_evicted_session)) {
        set_state(Status::STATE_IDLE);
      }
      break;
    default:
      if (may_start_session) {
        start_session();
      }
  }
}

// A shard keeps a draining lane active while it has no other.
void StreamLane::follow_drain() {
  const bool should_stop =
      is_draining_ && std::ranges::count(shards_, LaneMap::STATE_ACTIVE, &Shard::state) == 0;
  if (should_stop && state_ != Status::STATE_STOPPED) {
    send_record({Type::kStop, id_, session_});
    send_barrier();
    set_state(Status::STATE_STOPPED);
  } else if (!should_stop && state_ != Status::STATE_STARTED) {
    send_record({Type::kStart, id_, session_});
    set_state(Status::STATE_STARTED);
  }
}

bool StreamLane::has_finished_drain(bool has_held_ingress) const {
  return state_ == Status::STATE_STOPPED &&
         connection_.answered_barrier_number == connection_.sent_barrier_number &&
         connection_.output.empty() && has_ended_egress() && !has_held_ingress &&
         links_.is_ingress_freed();
}

void StreamLane::answer_flushes(bool has_held_ingress) {
  while (!connection_.started_flushes.empty() ||
         (!connection_.queued_flushes.empty() && !has_held_ingress)) {
    if (connection_.started_flushes.empty()) {
      std::swap(connection_.started_flushes, connection_.queued_flushes);
      for (size_t index = 0; index < links_.size(); ++index) {
        link_states_[index].flush_end = links_[index].get_sender().get_cursor();
      }
    }
    for (size_t index = 0; index < links_.size(); ++index) {
      if (links_[index].get_sender().get_peer_committed() < link_states_[index].flush_end) {
        return;
      }
    }
    for (const LaneRecord& request : std::exchange(connection_.started_flushes, {})) {
      send_record(request);
    }
  }
}

Time StreamLane::answer_lost_sessions(Time now) {
  Time deadline = kNever;
  for (auto entry = lost_sessions_.begin(); entry != lost_sessions_.end();) {
    LostSession& lost = entry->second;
    const bool is_evicted =
        std::cmp_greater_equal(std::countr_one(lost.evictions.to_ulong()), shards_.size());
    if (is_evicted || (now >= lost.fence_time && lost.request.type == Type::kLost)) {
      send_record(
          {is_evicted ? Type::kLost : Type::kFence, lost.request.lane_id, lost.request.number});
    }
    lost.fence_time = is_evicted || now >= lost.fence_time ? kNever : lost.fence_time;
    deadline = std::min(deadline, lost.fence_time);
    entry = is_evicted ? lost_sessions_.erase(entry) : std::next(entry);
  }
  return deadline;
}

Time StreamLane::run_session(bool has_held_ingress, Time now) {
  const uint32_t generation = get_generation();
  advance_state(has_held_ingress);
  if (get_generation() != generation) {
    // The links are still those of the former generation.
    return now;
  }
  Time deadline = kNever;
  if (is_serving()) {
    for (size_t index = 0; index < shards_.size(); ++index) {
      if (connection_.answered_barrier_number >= link_states_[index].barrier_number) {
        confirm_marker(shards_[index]);
      }
    }
    answer_flushes(has_held_ingress);
    deadline = answer_lost_sessions(now);
  }
  return std::min(deadline, send_due_reports(now));
}

void StreamLane::add_status(proto::AttachmentStatus& status) const {
  Lane::add_status(status);
  if (!connection_.error.empty()) {
    status.set_error(std::string(connection_.error));
  }
}

bool StreamLane::save_state(proto::SavedLane& saved) const {
  // A restored link would transmit the frames behind a fence.
  if (std::ranges::any_of(links_, [](const auto& link) {
        return link->get_sender().is_suspended() && link->get_sender().count_unsent_bytes() != 0;
      })) {
    return false;
  }
  Lane::save_state(saved);
  saved.set_barrier_number(connection_.sent_barrier_number);
  saved.mutable_output()->assign(connection_.output.begin(), connection_.output.end());
  const auto save_request = [&](const LaneRecord& request) {
    const EncodedLaneRecord bytes = encode_lane_record(request);
    saved.mutable_requests()->append(bytes.begin(), bytes.end());
  };
  if (connection_.stage == Connection::Stage::kAwaitingSession) {
    save_request({Type::kOpen, 0, kLaneProtocolVersion});
  } else if (!is_serving()) {
    return true;
  }
  std::ranges::for_each(connection_.started_flushes, save_request);
  std::ranges::for_each(connection_.queued_flushes, save_request);
  std::ranges::for_each(std::views::values(lost_sessions_), save_request, &LostSession::request);
  return true;
}

void StreamLane::restore_session(const proto::SavedLane& saved) {
  Lane::restore_session(saved);
  connection_ = {.serial = std::nullopt,
                 .stage = is_serving() ? Connection::Stage::kOpened : Connection::Stage::kUnopened,
                 .sent_barrier_number = saved.barrier_number()};
  append_bytes(connection_.output, view_string(saved.output()));
}

void StreamLane::restore_progress(const proto::SavedLane& saved, Time now) {
  Lane::restore_progress(saved, now);
  // Its answer stands for those of all earlier barriers.
  link_states_.fill({.barrier_number = is_serving() ? send_barrier() : 0});
  for (Bytes requests = view_string(saved.requests()); requests.size() >= sizeof(EncodedLaneRecord);
       requests = requests.subspan(sizeof(EncodedLaneRecord))) {
    handle_client_record(requests.subspan(kRecordHeaderSize, kLaneRecordSize));
  }
}

}  // namespace zinnia
