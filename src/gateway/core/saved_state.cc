// An attachment's part of a restart in place.
#include "gateway/core/attachment.h"
#include "gateway/core/attachment_role.h"
#include "gateway/core/vxlan_lane.h"
#include "gateway/protocol/records.h"
#include "zinnia/restart.pb.h"

namespace zinnia {

void AttachmentRole::save_state(proto::SavedAttachment& saved) const {
  saved.set_token(token_);
  if (announcement_.has_value() && !announcement_->held_records.empty()) {
    proto::SavedAttachment::RouteAnnouncement& announcement = *saved.mutable_announcement();
    announcement.set_move_id(announcement_->move_id);
    announcement.set_version(announcement_->version);
    announcement.set_source_epoch(announcement_->source_view.epoch);
    announcement.set_source_term(announcement_->source_view.term);
    announcement.set_first_arrival_ns(announcement_->first_arrival.count());
    announcement.set_held_records(announcement_->held_records.data(),
                                  announcement_->held_records.size());
  }
}

void AttachmentRole::restore_state(const proto::SavedAttachment& saved) {
  token_ = saved.token();
  has_inherited_address_ = saved.has_link() && saved.has_port();
  if (saved.has_announcement()) {
    const proto::SavedAttachment::RouteAnnouncement& announcement = saved.announcement();
    announcement_ = {
        .move_id = announcement.move_id(),
        .version = announcement.version(),
        .source_view = {announcement.source_epoch(), announcement.source_term()},
        .first_arrival = std::clamp(Time(announcement.first_arrival_ns()), Time{}, kMaxStreamClock),
        .is_expired = true};
    append_bytes(announcement_->held_records,
                 get_whole_frames(view_string(announcement.held_records())));
  }
}

void Attachment::save_tenant_state(proto::SavedAttachment& saved) {
  host_.save_learned_state(id_, saved);
  // A queue that is not full discards the value.
  for (const auto& link : links_) {
    saved.set_reserve_extension_use(std::max(
        saved.reserve_extension_use(), link->get_sender().get_reserve().estimate_extension_use()));
  }
  if (interface_.has_value()) {
    interface_->get_neighbors().save_state(saved, vxlan_lane_ != nullptr);
    saved.mutable_routed_output()->assign(interface_->get_output().begin(),
                                          interface_->get_output().end());
  }
}

void Attachment::restore_tenant_state(const proto::SavedAttachment& saved, Time now) {
  if (vxlan_lane_ != nullptr) {
    vxlan_lane_->get_tenant_state().merge_path_mtus(saved);
  } else {
    host_.restore_learned_state(id_, saved);
  }
  for (const auto& link : links_) {
    link->get_sender().get_reserve().inherit_extension_use(saved.reserve_extension_use());
  }
  if (!interface_.has_value() && !saved.routed_output().empty()) {
    interface_.emplace(RoutingConfig{}, counters_.drops);
  }
  if (interface_.has_value()) {
    append_bytes(interface_->get_output(), get_whole_frames(view_string(saved.routed_output())));
    interface_->get_neighbors().restore_state(saved, now);
  }
}

bool Attachment::announce_restart(Time now) {
  // Nothing replaces the gateway of a fixed attachment.
  if (role_ == nullptr && lane_ == nullptr) {
    return true;
  }
  task_.wake();
  return restart_announcement_.request_pause(slice_, links_, now);
}

bool Attachment::save_state(proto::SavedAttachment& saved) {
  flush_scheduled_ingress();
  if (has_peer_change_ || has_drain_state() || (role_ != nullptr && role_->is_moving()) ||
      (is_active() && !get_link().get_sender().get_queue().get_holes().empty())) {
    return false;
  }
  proto::AttachmentUpdate& update = *saved.mutable_update();
  update = last_update_;
  *update.mutable_keys() = slice_.cipher.get_keys();
  update.mutable_port()->set_link_id(end_.link_id);
  update.mutable_port()->set_peer_id(end_.peer_id);
  saved.set_port_version(port_version_);
  update.clear_neighbors();
  for (const EndpointId endpoint_id : {id_, end_.peer_id}) {
    *update.add_neighbors() = slice_.forwarding.build_entry(endpoint_id);
  }
  for (const auto& link : links_) {
    if (link->get_end().peer_id != end_.peer_id) {
      *update.add_neighbors() = slice_.forwarding.build_entry(link->get_end().peer_id);
    }
  }
  saved.set_epoch(end_.view.epoch);
  saved.set_term(end_.view.term);
  saved.set_generation(end_.generation);
  if (role_ != nullptr) {
    role_->save_state(saved);
  }
  if (lane_ != nullptr && !lane_->save_state(*saved.mutable_lane())) {
    return false;
  }
  links_.save_state(saved);
  policer_.save_state(saved);
  save_tenant_state(saved);
  return true;
}

void Attachment::restore_state(const proto::SavedAttachment& saved, Time now) {
  // apply_update() may have started the controller's view, which this gateway has since left.
  take_links();
  port_version_ = saved.port_version();
  end_.view = {saved.epoch(), saved.term()};
  end_.generation = saved.generation();
  if (lane_ != nullptr) {
    lane_->restore_session(saved.lane());
  }
  if (saved.has_link()) {
    links_.restore_state(saved, build_link_end(), get_shards());
    start_view(end_.view, end_.generation);
  }
  if (lane_ != nullptr) {
    lane_->restore_progress(saved.lane(), now);
    follow_lane_session();
  }
  if (role_ != nullptr) {
    role_->restore_state(saved);
  }
  restore_tenant_state(saved, now);
  policer_.restore_state(saved, now);
  // The pause lasts until the first poll, however long the rest of the state takes to load.
  slice_.local.pauses.record_poll(now - kMaxTakeoverWait, Time::min());
  if (role_ != nullptr || lane_ != nullptr) {
    restart_announcement_.end_pause();
  }
  needs_close_ = saved.has_port();
}

}  // namespace zinnia
