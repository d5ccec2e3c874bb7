// An attachment's part of a restart in place.
#include "gateway/core/attachment.h"
#include "gateway/core/attachment_role.h"
#include "gateway/protocol/records.h"
#include "zinnia/restart.pb.h"

namespace zinnia {

bool AttachmentRole::save_state(proto::SavedAttachment& saved) const {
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
  return true;
}

void AttachmentRole::restore_progress(const proto::SavedAttachment& saved, Time /*now*/) {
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
  context_.host.save_learned_state(context_.id, saved);
  // A queue that is not full discards the value.
  for (const auto& link : context_.links) {
    saved.set_reserve_extension_use(std::max(
        saved.reserve_extension_use(), link->get_sender().get_reserve().estimate_extension_use()));
  }
  if (context_.interface.has_value()) {
    context_.interface->get_neighbors().save_state(saved, context_.kind->shares_neighbors());
    saved.mutable_routed_output()->assign(context_.interface->get_output().begin(),
                                          context_.interface->get_output().end());
  }
}

void Attachment::restore_tenant_state(const proto::SavedAttachment& saved, Time now) {
  context_.kind->restore_learned_state(saved);
  for (const auto& link : context_.links) {
    link->get_sender().get_reserve().inherit_extension_use(saved.reserve_extension_use());
  }
  if (!context_.interface.has_value() && !saved.routed_output().empty()) {
    context_.interface.emplace(RoutingConfig{}, context_.counters.drops);
  }
  if (context_.interface.has_value()) {
    append_bytes(context_.interface->get_output(),
                 get_whole_frames(view_string(saved.routed_output())));
    context_.interface->get_neighbors().restore_state(saved, now);
  }
}

bool Attachment::announce_restart(Time now) {
  // Nothing replaces the gateway of a fixed attachment.
  if (context_.kind->get_type() == AttachmentKind::Type::kFixed) {
    return true;
  }
  task_.wake();
  return restart_announcement_.request_pause(context_.slice, context_.links, now);
}

bool Attachment::save_state(proto::SavedAttachment& saved) {
  ingress_.flush_scheduled_frames();
  context_.links.release_cursors();
  if (has_peer_change_ || drain_.has_local_state() || context_.kind->is_moving() ||
      (context_.is_active() && !context_.links[0].get_sender().get_queue().get_holes().empty())) {
    return false;
  }
  proto::AttachmentUpdate& update = *saved.mutable_update();
  update = last_update_;
  *update.mutable_keys() = context_.slice.cipher.get_keys();
  update.mutable_port()->set_link_id(end_.link_id);
  update.mutable_port()->set_peer_id(end_.peer_id);
  saved.set_port_version(port_version_);
  update.clear_neighbors();
  for (const EndpointId endpoint_id : {context_.id, end_.peer_id}) {
    *update.add_neighbors() = context_.slice.forwarding.build_entry(endpoint_id);
  }
  for (const auto& link : context_.links) {
    if (link->get_end().peer_id != end_.peer_id) {
      *update.add_neighbors() = context_.slice.forwarding.build_entry(link->get_end().peer_id);
    }
  }
  saved.set_epoch(end_.view.epoch);
  saved.set_term(end_.view.term);
  saved.set_generation(end_.generation);
  if (!context_.kind->save_state(saved)) {
    return false;
  }
  context_.links.save_state(saved);
  ingress_.get_policer().save_state(saved);
  save_tenant_state(saved);
  return true;
}

void Attachment::restore_state(const proto::SavedAttachment& saved, Time now) {
  // apply_update() may have started the controller's view, which this gateway has since left.
  take_links();
  port_version_ = saved.port_version();
  end_.view = {saved.epoch(), saved.term()};
  end_.generation = saved.generation();
  context_.kind->restore_session(saved);
  if (saved.has_link()) {
    context_.links.restore_state(saved, build_link_end(), get_shards());
    start_view(end_.view, end_.generation);
  }
  context_.kind->restore_progress(saved, now);
  restore_tenant_state(saved, now);
  ingress_.get_policer().restore_state(saved, now);
  // The pause lasts until the first poll, however long the rest of the state takes to load.
  context_.slice.local.pauses.record_poll(now - kMaxTakeoverWait, Time::min());
  if (context_.kind->get_type() != AttachmentKind::Type::kFixed) {
    restart_announcement_.end_pause();
  }
  needs_close_ = saved.has_port();
}

}  // namespace zinnia
