#include "gateway/lane.h"

#include <bit>

#include "base/gateway_timeouts.h"
#include "link/lane_marker.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

using Type = LaneRecord::Type;
using proto::LaneMap;

constexpr size_t kMaxUnansweredRequestCount = 4096;
// A lane shares its usage once it amounts to this time at the contracted rate. The unshared usage
// of kMaxGroupSize lanes stays below half of the policer's burst.
constexpr Duration kMaxUnsharedUsage = 10ms;
// A fence delays all of a lane's ingress by a round trip, so it is used only if one shard answers
// this much later than another.
constexpr Duration kFenceDelay = 50ms;

}  // namespace

const proto::EndpointGroup::Member* find_lane(const proto::AttachmentUpdate& update,
                                              const Incarnation& incarnation) {
  const auto& members = update.lanes().members();
  const auto lane = std::ranges::find_if(members, [&](const auto& member) {
    return std::ranges::equal(view_string(member.incarnation()), incarnation);
  });
  return update.spec().all_active() && lane != members.end() ? &*lane : nullptr;
}

void Lane::set_group(const proto::EndpointGroup& group) {
  if (group.version() != group_.version()) {
    std::ranges::for_each(shards_, schedule_report);
  }
  group_ = group;
  is_draining_ = std::ranges::find(group.members(), id_, &proto::EndpointGroup::Member::endpoint_id)
                     ->is_draining();
}

LinkEnd Lane::build_link_end(const LinkEnd& port) const {
  return {.link_id = derive_link_id(port.link_id, index_),
          .id = id_,
          .peer_id = port.peer_id,
          .generation = get_generation(),
          .view = {get_generation(), 0}};
}

void Lane::follow_links() {
  shards_.resize(links_.size());
  for (size_t index = 0; index < links_.size(); ++index) {
    const LinkEnd& end = links_[index].get_end();
    Shard& shard = shards_[index];
    if (shard.stream != end.get_input_id()) {
      shard = {.stream = end.get_input_id()};
      for (LostSession& lost : lost_sessions_) {
        lost.evictions.reset(index);
      }
    }
    // A new primary knows no confirmation.
    if (const View view = slice_.forwarding.get_location(end.peer_id).view;
        std::exchange(shard.view, view) != view) {
      schedule_report(shard);
    }
  }
  apply_fences();
}

void Lane::set_state(Status::State state) {
  state_ = state;
  has_status_change_ = true;
}

void Lane::send_record(const LaneRecord& record) {
  append_bytes(connection_.output, encode_lane_record(record));
}

uint32_t Lane::send_barrier() {
  send_record({Type::kBarrier, id_, ++connection_.sent_barrier_number});
  return connection_.sent_barrier_number;
}

void Lane::set_client(uint64_t client_serial) {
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
                [](const LostSession& lost) { return lost.request.type != Type::kFence; });
  if (is_serving()) {
    set_state(Status::STATE_CLOSING);
  }
}

void Lane::refuse_client(std::string_view error) {
  if (is_serving()) {
    set_state(Status::STATE_CLOSING);
  }
  connection_.stage = Connection::Stage::kOpened;
  connection_.error = error;
  has_status_change_ = true;
  send_record({Type::kClose, id_, session_});
}

// A client without lanes would take a lane record for a frame, so it gets none.
void Lane::report_dropped_ingress() {
  if (connection_.stage == Connection::Stage::kUnopened && connection_.error.empty()) {
    connection_.error = "the client of an all-active attachment sent frames without an open record";
    has_status_change_ = true;
  }
}

void Lane::handle_client_record(Bytes body) {
  const std::optional<LaneRecord> record = parse_lane_record(body);
  if (!record.has_value() || !connection_.error.empty()) {
    return;
  }
  if (connection_.stage != Connection::Stage::kUnopened) {
    handle_request(*record);
  } else if (record->type != Type::kOpen || record->number != kLaneProtocolVersion) {
    refuse_client("the client's first lane record is not an open record of version 1");
  } else if (is_closing() || is_draining_) {
    connection_.stage = Connection::Stage::kAwaitingSession;
  } else {
    start_session();
  }
}

void Lane::handle_request(const LaneRecord& record) {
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

void Lane::add_lost_session(const LaneRecord& request) {
  const auto lost = std::ranges::find_if(lost_sessions_, [&](const LostSession& other) {
    return other.request.lane_id == request.lane_id && other.request.number == request.number;
  });
  if (lost == lost_sessions_.end()) {
    lost_sessions_.push_back({request});
    std::ranges::for_each(shards_, schedule_report);
  } else if (request.type == Type::kFence) {
    lost->request = request;
  }
  apply_fences();
}

void Lane::apply_fences() {
  for (size_t index = 0; index < links_.size(); ++index) {
    links_[index].get_sender().set_suspended(
        std::ranges::any_of(lost_sessions_, [&](const LostSession& lost) {
          return lost.request.type == Type::kFence && !lost.evictions[index];
        }));
  }
}

void Lane::start_session() {
  ++session_;
  slice_.forwarding.update_location(id_, {{session_, 0}, session_, slice_.local.address});
  connection_.stage = Connection::Stage::kOpened;
  send_record({Type::kOpen, id_, session_});
  set_state(Status::STATE_JOINING);
}

void Lane::handle_marker(size_t index, Bytes body) {
  // Without a connection, only the eviction proves that the client reads no earlier frame.
  if (!is_serving()) {
    return;
  }
  if (const std::optional<MapMarker> marker = parse_marker<MapMarker>(body)) {
    Shard& shard = shards_[index];
    shard.marker_version = marker->version;
    shard.wait_version = marker->wait_version;
    shard.barrier_number = send_barrier();
    if (!may_read_link(index)) {
      shard.retry = {};
      slice_.moves.report_move();
    }
  } else if (const std::optional<EvictionMarker> eviction = parse_marker<EvictionMarker>(body)) {
    send_record({Type::kClose, eviction->lane_id, eviction->session});
  }
}

void Lane::handle_assignment(const proto::GatewayMessage::LaneAssignment& assignment, Time now) {
  const size_t index = links_.find_index(assignment.vswitch_id());
  if (index == links_.size() ||
      assignment.vswitch_generation() != links_[index].get_end().peer_generation) {
    return;
  }
  Shard& shard = shards_[index];
  const bool is_new_release = assignment.released_version() > shard.released_version;
  shard.released_version = std::max(shard.released_version, assignment.released_version());
  for (const proto::LaneSession& evicted : assignment.evicted_sessions()) {
    // The release may rest on an eviction whose marker is behind the released packets.
    if (is_new_release && is_serving()) {
      send_record({Type::kClose, evicted.lane_id(), evicted.session()});
    }
    for (LostSession& lost : lost_sessions_) {
      if (lost.request.lane_id == evicted.lane_id() && lost.request.number == evicted.session()) {
        lost.fence_time = lost.evictions.none() ? now + kFenceDelay : lost.fence_time;
        lost.evictions.set(index);
      }
    }
  }
  apply_fences();
  if (assignment.map_version() < shard.map_version) {
    return;
  }
  shard.group_version = std::max(shard.group_version, assignment.group_version());
  shard.map_version = assignment.map_version();
  shard.state = assignment.session() == session_ ? assignment.state() : LaneMap::STATE_EVICTED;
  shard.has_evicted_session = assignment.session() >= session_ && !shard.is_admitted();
  shard.needs_report = assignment.confirmed_version() < shard.confirmed_version;
  if (assignment.poll_time_ns() != 0) {
    shard.needs_report = true;
    if (std::exchange(shard.poll_time_ns, assignment.poll_time_ns()) != assignment.poll_time_ns()) {
      schedule_report(shard);
    }
  }
  if (shard.has_evicted_session && get_generation() != 0) {
    if (is_serving()) {
      send_record({Type::kClose, id_, session_});
    }
    set_state(Status::STATE_LEAVING);
  }
}

void Lane::share_usage(const IngressUsage& usage, const IngressPolicer& policer) {
  unshared_usage_.packet_count += usage.packet_count;
  unshared_usage_.byte_count += usage.byte_count;
  if (!policer.exceeds_allowance(unshared_usage_, kMaxUnsharedUsage)) {
    return;
  }
  proto::GatewayMessage message;
  message.mutable_lane_usage()->set_packet_count(unshared_usage_.packet_count);
  message.mutable_lane_usage()->set_byte_count(unshared_usage_.byte_count);
  unshared_usage_ = {};
  for (const proto::EndpointGroup::Member& lane : group_.members()) {
    send_gateway_message(slice_, id_, {lane.endpoint_id(), Address{lane.address()}}, message);
  }
}

void Lane::advance_state(bool has_held_ingress) {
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
void Lane::follow_drain() {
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

// A shard with an older group may yet learn of the end of an earlier drain. The release proves
// that the other lanes work, and have taken the flows.
bool Lane::has_followed_drain(const Shard& shard) const {
  return shard.state == LaneMap::STATE_IDLE && shard.group_version >= group_.version() &&
         shard.released_version >= shard.map_version;
}

bool Lane::has_finished_drain(bool has_held_ingress) const {
  const auto has_ended_egress = [&](const Shard& shard) {
    return has_followed_drain(shard) && shard.confirmed_version >= shard.map_version;
  };
  return state_ == Status::STATE_STOPPED &&
         connection_.answered_barrier_number == connection_.sent_barrier_number &&
         connection_.output.empty() && std::ranges::all_of(shards_, has_ended_egress) &&
         !has_held_ingress && links_.is_ingress_freed();
}

void Lane::answer_flushes(bool has_held_ingress) {
  while (!connection_.started_flushes.empty() ||
         (!connection_.queued_flushes.empty() && !has_held_ingress)) {
    if (connection_.started_flushes.empty()) {
      std::swap(connection_.started_flushes, connection_.queued_flushes);
      for (size_t index = 0; index < links_.size(); ++index) {
        shards_[index].flush_end = links_[index].get_sender().get_cursor();
      }
    }
    for (size_t index = 0; index < links_.size(); ++index) {
      if (links_[index].get_sender().get_peer_committed() < shards_[index].flush_end) {
        return;
      }
    }
    for (const LaneRecord& request : std::exchange(connection_.started_flushes, {})) {
      send_record(request);
    }
  }
}

Time Lane::answer_lost_sessions(Time now) {
  Time deadline = kNever;
  std::erase_if(lost_sessions_, [&](LostSession& lost) {
    const bool is_evicted =
        std::cmp_greater_equal(std::countr_one(lost.evictions.to_ulong()), shards_.size());
    if (is_evicted || (now >= lost.fence_time && lost.request.type == Type::kLost)) {
      send_record(
          {is_evicted ? Type::kLost : Type::kFence, lost.request.lane_id, lost.request.number});
    }
    lost.fence_time = is_evicted || now >= lost.fence_time ? kNever : lost.fence_time;
    deadline = std::min(deadline, lost.fence_time);
    return is_evicted;
  });
  return deadline;
}

void Lane::schedule_report(Shard& shard) {
  shard.needs_report = true;
  shard.retry = {};
}

bool Lane::awaits_shard(size_t index) const {
  const Shard& shard = shards_[index];
  if (state_ == Status::STATE_LEAVING) {
    return !shard.has_evicted_session;
  }
  return shard.needs_report || !shard.is_admitted() || !may_read_link(index) ||
         (is_draining_ && !has_followed_drain(shard)) ||
         std::ranges::any_of(lost_sessions_,
                             [&](const LostSession& lost) { return !lost.evictions[index]; });
}

void Lane::send_report(size_t index) const {
  const LinkEnd& end = links_[index].get_end();
  proto::GatewayMessage message;
  proto::GatewayMessage::LaneReport& report = *message.mutable_lane_report();
  report.set_session(session_);
  report.set_group_version(group_.version());
  report.set_shard_map_version(links_.get_shard_map_version());
  report.set_has_ended(state_ == Status::STATE_LEAVING);
  report.set_confirmed_version(shards_[index].confirmed_version);
  report.set_vswitch_generation(end.peer_generation);
  report.set_poll_time_ns(shards_[index].poll_time_ns);
  for (const LostSession& lost : lost_sessions_) {
    if (!lost.evictions[index] && std::cmp_less(report.lost_sessions_size(), kMaxGroupSize)) {
      proto::LaneSession& entry = *report.add_lost_sessions();
      entry.set_lane_id(lost.request.lane_id);
      entry.set_session(lost.request.number);
    }
  }
  if (shards_[index].retry.get_attempt_count() > 1) {
    send_to_members(slice_, id_, end.peer_id, message);
  } else {
    send_gateway_message(
        slice_, id_, {end.peer_id, slice_.forwarding.get_location(end.peer_id).address}, message);
  }
}

Time Lane::send_due_reports(Time now) {
  const auto get_due_time = [&](size_t index) {
    if (!awaits_shard(index)) {
      return shards_[index].report_time + kLocationCheckInterval;
    }
    const Location primary = slice_.forwarding.get_location(links_[index].get_end().peer_id);
    return shards_[index].retry.get_deadline(slice_.estimate_rtt(primary.address));
  };
  Time deadline = kNever;
  for (size_t index = 0; index < shards_.size(); ++index) {
    if (now >= get_due_time(index)) {
      send_report(index);
      shards_[index].needs_report = true;
      shards_[index].retry.record_attempt(now);
      shards_[index].report_time = now;
    } else if (!awaits_shard(index)) {
      shards_[index].retry = {};
    }
    deadline = std::min(deadline, get_due_time(index));
  }
  return deadline;
}

Time Lane::run_session(bool has_held_ingress, Time now) {
  const uint32_t generation = get_generation();
  advance_state(has_held_ingress);
  if (get_generation() != generation) {
    // The links are still those of the former generation.
    return now;
  }
  Time deadline = kNever;
  if (is_serving()) {
    for (Shard& shard : shards_) {
      if (shard.confirmed_version != shard.marker_version &&
          connection_.answered_barrier_number >= shard.barrier_number) {
        shard.confirmed_version = shard.marker_version;
        schedule_report(shard);
      }
    }
    answer_flushes(has_held_ingress);
    deadline = answer_lost_sessions(now);
  }
  return state_ == Status::STATE_IDLE ? kNever : std::min(deadline, send_due_reports(now));
}

void Lane::add_status(proto::AttachmentStatus& status) const {
  Status& lane = *status.mutable_lane();
  lane.set_lane_id(id_);
  lane.set_state(state_);
  lane.set_session(session_);
  lane.set_is_drained(is_draining_ && get_generation() == 0);
  *lane.mutable_group() = group_;
  if (!connection_.error.empty()) {
    status.set_error(std::string(connection_.error));
  }
}

bool Lane::save_state(proto::SavedLane& saved) const {
  if (std::ranges::any_of(links_, [](const auto& link) {
        return link->get_sender().is_suspended() && link->get_sender().count_unsent_bytes() != 0;
      })) {
    return false;
  }
  saved.mutable_status()->set_state(state_);
  saved.mutable_status()->set_session(session_);
  for (const Shard& shard : shards_) {
    proto::SavedLane::Shard& entry = *saved.add_shards();
    entry.set_map_version(shard.map_version);
    entry.set_state(shard.state);
    entry.set_marker_version(shard.marker_version);
    entry.set_wait_version(shard.wait_version);
    entry.set_confirmed_version(shard.confirmed_version);
    entry.set_released_version(shard.released_version);
  }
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
  std::ranges::for_each(lost_sessions_, save_request, &LostSession::request);
  return true;
}

void Lane::restore_session(const proto::SavedLane& saved) {
  set_state(saved.status().state());
  session_ = saved.status().session();
  slice_.forwarding.update_location(id_, {{session_, 0}, session_, slice_.local.address});
  connection_ = {.serial = std::nullopt,
                 .stage = is_serving() ? Connection::Stage::kOpened : Connection::Stage::kUnopened,
                 .sent_barrier_number = saved.barrier_number()};
  append_bytes(connection_.output, view_string(saved.output()));
}

void Lane::restore_progress(const proto::SavedLane& saved) {
  // Its answer stands for those of all earlier barriers.
  const uint32_t barrier_number = is_serving() ? send_barrier() : 0;
  for (int index = 0; index < saved.shards_size() && std::cmp_less(index, shards_.size());
       ++index) {
    const proto::SavedLane::Shard& entry = saved.shards(index);
    Shard& shard = shards_[index];
    shard.map_version = entry.map_version();
    shard.state = entry.state();
    shard.marker_version = entry.marker_version();
    shard.wait_version = entry.wait_version();
    shard.barrier_number = barrier_number;
    shard.confirmed_version = entry.confirmed_version();
    shard.released_version = entry.released_version();
  }
  for (Bytes requests = view_string(saved.requests()); requests.size() >= sizeof(EncodedLaneRecord);
       requests = requests.subspan(sizeof(EncodedLaneRecord))) {
    handle_client_record(requests.subspan(kRecordHeaderSize, kLaneRecordSize));
  }
}

}  // namespace zinnia
