#include "gateway/core/lane.h"

#include "base/narrow_path.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

using proto::LaneMap;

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
      reset_link_state(index);
    }
    // A new primary knows no confirmation.
    if (const View view = slice_.forwarding.get_location(end.peer_id).view;
        std::exchange(shard.view, view) != view) {
      schedule_report(shard);
    }
  }
}

void Lane::set_state(Status::State state) {
  state_ = state;
  has_status_change_ = true;
}

void Lane::begin_session() {
  ++session_;
  slice_.forwarding.update_location(id_, {{session_, 0}, session_, slice_.local.address});
  set_state(Status::STATE_JOINING);
}

void Lane::record_marker(size_t index, const MapMarker& marker) {
  Shard& shard = shards_[index];
  shard.marker_version = marker.version;
  shard.wait_version = marker.wait_version;
  if (!shard.is_marker_released()) {
    shard.retry = {};
    slice_.moves.report_move();
  }
}

void Lane::confirm_marker(Shard& shard) {
  if (std::exchange(shard.confirmed_version, shard.marker_version) != shard.marker_version) {
    schedule_report(shard);
  }
}

void Lane::handle_assignment(const Assignment& assignment, Time now) {
  const size_t index = links_.find_index(assignment.vswitch_id());
  if (index == links_.size() ||
      assignment.vswitch_generation() != links_[index].get_end().peer_generation ||
      !accept_assignment(index, assignment, now)) {
    return;
  }
  Shard& shard = shards_[index];
  shard.released_version = std::max(shard.released_version, assignment.released_version());
  if (assignment.map_version() < shard.map_version) {
    return;
  }
  shard.group_version = std::max(shard.group_version, assignment.group_version());
  has_map_change_ |= shard.map_version != assignment.map_version();
  shard.map_version = assignment.map_version();
  const bool was_admitted = shard.is_admitted();
  shard.state = assignment.session() == session_ ? assignment.state() : LaneMap::STATE_EVICTED;
  shard.has_evicted_session = assignment.session() >= session_ && !shard.is_admitted();
  has_status_change_ |= shard.narrow_path.has_value() != assignment.has_narrow_path();
  shard.narrow_path =
      assignment.has_narrow_path() ? std::optional(assignment.narrow_path()) : std::nullopt;
  shard.needs_report = assignment.confirmed_version() < shard.confirmed_version;
  if (!was_admitted && shard.is_admitted()) {
    // The lane needs a lease at once, and its former reports have had `lacks_admission`.
    std::ranges::for_each(shards_, schedule_report);
  }
  if (assignment.poll_time_ns() != 0) {
    shard.needs_report = true;
    if (std::exchange(shard.poll_time_ns, assignment.poll_time_ns()) != assignment.poll_time_ns()) {
      schedule_report(shard);
    }
  }
  if (shard.has_evicted_session && get_generation() != 0) {
    handle_eviction();
  }
}

void Lane::share_usage(const IngressUsage& usage, IngressPolicer& policer) {
  const std::optional<IngressUsage> due_usage = policer.collect_usage(usage);
  if (!due_usage.has_value()) {
    return;
  }
  proto::GatewayMessage message;
  message.mutable_lane_usage()->set_packet_count(due_usage->packet_count);
  message.mutable_lane_usage()->set_byte_count(due_usage->byte_count);
  for (const proto::EndpointGroup::Member& lane : group_.members()) {
    send_gateway_message(slice_, id_, {lane.endpoint_id(), Address{lane.address()}}, message);
  }
}

// A shard with an older group may yet learn of the end of an earlier drain. The release proves
// that the other lanes work, and have taken the flows.
bool Lane::has_followed_drain(const Shard& shard) const {
  return shard.state == LaneMap::STATE_IDLE && shard.group_version >= group_.version() &&
         shard.released_version >= shard.map_version;
}

bool Lane::has_ended_egress(const Shard& shard) const {
  return has_followed_drain(shard) && shard.confirmed_version >= shard.map_version;
}

bool Lane::has_ended_egress() const {
  return std::ranges::all_of(shards_, [&](const Shard& shard) { return has_ended_egress(shard); });
}

void Lane::schedule_report(Shard& shard) {
  shard.needs_report = true;
  shard.retry = {};
}

bool Lane::awaits_shard(size_t index, Time now) const {
  const Shard& shard = shards_[index];
  if (state_ == Status::STATE_LEAVING) {
    return !shard.has_evicted_session;
  }
  return shard.needs_report || !shard.is_admitted() ||
         (is_serving() && !shard.is_marker_released()) ||
         (is_draining_ && !has_followed_drain(shard)) || has_open_request(index, now);
}

void Lane::send_report(size_t index, Time now) const {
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
  report.set_lacks_admission(std::ranges::any_of(shards_, [&](const Shard& other) {
    return &other != &shards_[index] && !other.is_admitted();
  }));
  report.set_has_failed_proof(std::ranges::none_of(shards_, &Shard::is_admitted) &&
                              std::ranges::any_of(shards_, [&](const Shard& other) {
                                return &other != &shards_[index] && other.narrow_path.has_value();
                              }));
  extend_report(index, report, now);
  if (shards_[index].retry.get_attempt_count() > 1) {
    send_to_members(slice_, id_, end.peer_id, message);
  } else {
    send_gateway_message(
        slice_, id_, {end.peer_id, slice_.forwarding.get_location(end.peer_id).address}, message);
  }
}

Time Lane::send_due_reports(Time now) {
  if (state_ == Status::STATE_IDLE) {
    return kNever;
  }
  const auto get_due_time = [&](size_t index) {
    const Time renewal_time = shards_[index].report_time + get_report_interval();
    if (!awaits_shard(index, now)) {
      return renewal_time;
    }
    const Location primary = slice_.forwarding.get_location(links_[index].get_end().peer_id);
    return std::min(renewal_time,
                    shards_[index].retry.get_deadline(slice_.estimate_rtt(primary.address)));
  };
  Time deadline = kNever;
  for (size_t index = 0; index < shards_.size(); ++index) {
    if (now >= get_due_time(index)) {
      // The packets behind the marker wait for the slowest client of any lane.
      if (is_serving() && !shards_[index].is_marker_released()) {
        slice_.moves.report_move();
      }
      send_report(index, now);
      shards_[index].needs_report = true;
      shards_[index].retry.record_attempt(now);
      shards_[index].report_time = now;
    } else if (!awaits_shard(index, now)) {
      shards_[index].retry = {};
    }
    deadline = std::min(deadline, get_due_time(index));
  }
  return deadline;
}

void Lane::add_status(proto::AttachmentStatus& status) const {
  Status& lane = *status.mutable_lane();
  lane.set_lane_id(id_);
  lane.set_state(state_);
  lane.set_session(session_);
  lane.set_is_drained(is_draining_ && get_generation() == 0);
  *lane.mutable_group() = group_;
  for (const Shard& shard : shards_) {
    add_narrow_path(shard.narrow_path, status);
  }
}

void Lane::add_narrow_path(const std::optional<proto::ReplicaStatus::NarrowPath>& path,
                           proto::AttachmentStatus& status) const {
  const auto describe_end = [&](uint64_t address) -> std::string_view {
    if (std::ranges::count(group_.members(), address, &proto::EndpointGroup::Member::address) ==
        0) {
      return "the vswitch";
    }
    return address == slice_.local.address.value ? "this gateway" : "another gateway";
  };
  if (path.has_value() && status.error().empty()) {
    status.set_error(
        describe_narrow_path(describe_end(path->from_address()), describe_end(path->to_address()),
                             path->measured_bytes_per_s(), path->required_bytes_per_s()));
  }
}

bool Lane::save_state(proto::SavedLane& saved) const {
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
  return true;
}

void Lane::restore_session(const proto::SavedLane& saved) {
  set_state(saved.status().state());
  session_ = saved.status().session();
  slice_.forwarding.update_location(id_, {{session_, 0}, session_, slice_.local.address});
}

void Lane::restore_progress(const proto::SavedLane& saved, Time /*now*/) {
  for (int index = 0; index < saved.shards_size() && std::cmp_less(index, shards_.size());
       ++index) {
    const proto::SavedLane::Shard& entry = saved.shards(index);
    Shard& shard = shards_[index];
    shard.map_version = entry.map_version();
    shard.state = entry.state();
    shard.marker_version = entry.marker_version();
    shard.wait_version = entry.wait_version();
    shard.confirmed_version = entry.confirmed_version();
    shard.released_version = entry.released_version();
  }
}

}  // namespace zinnia
