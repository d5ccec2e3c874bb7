// The endpoints' part of a restart in place.
#include <fmt/format.h>

#include "attachment/records.h"
#include "node/attachment_role.h"
#include "node/endpoint_registry.h"
#include "zinnia/restart.pb.h"

namespace zinnia {
namespace {

constexpr std::array kSavedTotals{
    &EndpointCounters::packets_in,          &EndpointCounters::bytes_in,
    &EndpointCounters::packets_out,         &EndpointCounters::bytes_out,
    &EndpointCounters::retransmitted_bytes, &EndpointCounters::skipped_gaps,
    &EndpointCounters::skipped_bytes};

}  // namespace

void AttachmentRole::save_state(proto::SavedAttachment& saved) const {
  saved.set_token(token_);
  if (attraction_.has_value() && !attraction_->held_records.empty()) {
    proto::SavedAttachment::Attraction& attraction = *saved.mutable_attraction();
    attraction.set_move_id(attraction_->move_id);
    attraction.set_version(attraction_->version);
    attraction.set_source_epoch(attraction_->source_view.epoch);
    attraction.set_source_term(attraction_->source_view.term);
    attraction.set_first_arrival_ns(attraction_->first_arrival.count());
    attraction.set_held_records(attraction_->held_records.data(), attraction_->held_records.size());
  }
}

void AttachmentRole::restore_state(const proto::SavedAttachment& saved) {
  token_ = saved.token();
  has_inherited_address_ = saved.has_link() && saved.has_port();
  if (saved.has_attraction()) {
    const proto::SavedAttachment::Attraction& attraction = saved.attraction();
    attraction_ = {
        .move_id = attraction.move_id(),
        .version = attraction.version(),
        .source_view = {attraction.source_epoch(), attraction.source_term()},
        .first_arrival = std::clamp(Time(attraction.first_arrival_ns()), Time{}, kMaxStreamClock),
        .is_expired = true};
    append_bytes(attraction_->held_records,
                 get_whole_frames(view_string(attraction.held_records())));
  }
}

void Attachment::save_tenant_state(proto::SavedAttachment& saved) {
  host_.save_learned_state(id_, saved);
  if (link_ != nullptr) {
    saved.set_reserve_extension_use(link_->get_sender().get_reserve().estimate_extension_use());
  }
  if (interface_.has_value()) {
    interface_->get_neighbors().save_state(saved);
    saved.mutable_routed_output()->assign(interface_->get_output().begin(),
                                          interface_->get_output().end());
  }
}

void Attachment::restore_tenant_state(const proto::SavedAttachment& saved, Time now) {
  host_.restore_learned_state(id_, saved);
  if (link_ != nullptr) {
    link_->get_sender().get_reserve().inherit_extension_use(saved.reserve_extension_use());
  }
  if (interface_.has_value()) {
    append_bytes(interface_->get_output(), get_whole_frames(view_string(saved.routed_output())));
    interface_->get_neighbors().restore_state(saved, now);
  }
}

bool Attachment::save_state(proto::SavedAttachment& saved) {
  if (has_peer_change_ || is_ingress_held() || (role_ != nullptr && role_->is_moving()) ||
      (link_ != nullptr && !link_->get_sender().get_queue().get_holes().empty())) {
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
  saved.set_epoch(end_.view.epoch);
  saved.set_term(end_.view.term);
  saved.set_generation(end_.generation);
  if (role_ != nullptr) {
    role_->save_state(saved);
  }
  if (link_ != nullptr) {
    link_->save_state(*saved.mutable_link());
  }
  save_tenant_state(saved);
  return true;
}

void Attachment::restore_state(const proto::SavedAttachment& saved, Time now) {
  // apply_update() may have started the controller's view, which this gateway has since left.
  take_link();
  port_version_ = saved.port_version();
  end_.view = {saved.epoch(), saved.term()};
  end_.generation = saved.generation();
  if (saved.has_link()) {
    link_ = LinkPort::restore_link(slice_, counters_, end_, saved.link());
    start_view(end_.view, end_.generation);
  }
  if (role_ != nullptr) {
    role_->restore_state(saved);
  }
  restore_tenant_state(saved, now);
  // The pause lasts until the first poll, however long the rest of the state takes to load.
  slice_.local.pauses.record_poll(now - kMaxTakeoverWait, Time::min());
  needs_close_ = saved.has_port();
}

absl::Status EndpointRegistry::save_state(proto::SavedGateway& saved) const {
  saved.mutable_versions()->insert(versions_.begin(), versions_.end());
  for (const auto& [id, record] : records_) {
    proto::SavedGateway::Counters& counters = *saved.add_counters();
    counters.set_endpoint_id(id);
    counters.set_slice_id(record.slice_id);
    for (const auto total : kSavedTotals) {
      counters.add_totals(record.counters.*total);
    }
    for (int reason = 0; reason < proto::DropReason_ARRAYSIZE; ++reason) {
      counters.add_drops(record.counters.drops.get_count(static_cast<proto::DropReason>(reason)));
    }
    Attachment* attachment = find_attachment(id);
    if (attachment != nullptr && !attachment->save_state(*saved.add_attachments())) {
      return absl::FailedPreconditionError(fmt::format("attachment {} is moving", id));
    }
  }
  return absl::OkStatus();
}

void EndpointRegistry::restore_state(const proto::SavedGateway& saved, Time now) {
  for (const proto::SavedGateway::Counters& counters : saved.counters()) {
    CounterRecord& record = records_[counters.endpoint_id()];
    record.slice_id = counters.slice_id();
    former_ids_.push_back(counters.endpoint_id());
    for (int index = 0; index < std::min<int>(counters.totals_size(), kSavedTotals.size());
         ++index) {
      record.counters.*kSavedTotals[index] = counters.totals(index);
    }
    for (int reason = 0; reason < std::min(counters.drops_size(), proto::DropReason_ARRAYSIZE);
         ++reason) {
      record.counters.drops.count_drop(static_cast<proto::DropReason>(reason),
                                       counters.drops(reason));
    }
  }
  for (const proto::SavedAttachment& attachment : saved.attachments()) {
    apply_update(attachment.update());
    find_attachment(attachment.update().attachment_id())->restore_state(attachment, now);
  }
  // After the updates, because an ignored removal has a higher version than the saved update.
  for (const auto& [id, version] : saved.versions()) {
    versions_[id] = version;
  }
}

}  // namespace zinnia
