// The part of Attachment that creates and runs the lane of an all-active one.
#include "gateway/core/attachment.h"
#include "gateway/core/stream_lane.h"
#include "gateway/core/vxlan_lane.h"
#include "spec/attachment_spec.h"

namespace zinnia {

void Attachment::update_lane(const proto::AttachmentUpdate& update) {
  const proto::EndpointGroup::Member* member = find_lane(update, slice_.local.incarnation);
  if (member != nullptr ? !has_lane(member->endpoint_id()) : lane_ != nullptr) {
    close_port();
    for (const auto& link : take_links()) {
      link->get_sender().count_reset_drops();
    }
    end_.view = {};
    end_.generation = 0;
    lane_.reset();
    stream_lane_ = nullptr;
    vxlan_lane_ = nullptr;
    if (member != nullptr && spec_.has_vxlan()) {
      create_vxlan_lane(*member);
    } else if (member != nullptr) {
      auto lane = std::make_unique<StreamLane>(slice_, links_, *member);
      stream_lane_ = lane.get();
      lane_ = std::move(lane);
    }
  }
  if (vxlan_lane_ != nullptr) {
    // The controller has validated the specification.
    const VxlanConfig config = parse_vxlan_config(spec_.vxlan()).value_or(VxlanConfig{});
    vxlan_lane_->set_route(routes_.acquire_route(config.local.get_ip(), slice_.local.address,
                                                 slice_.local.scheduler, host_));
    vxlan_lane_->set_config(config, update.version());
  }
  if (lane_ != nullptr) {
    lane_->set_group(update.lanes());
    policer_.set_lane_count(update.lanes().members_size());
  }
}

void Attachment::create_vxlan_lane(const proto::EndpointGroup::Member& member) {
  const auto offer_frame = [this](Bytes frame, Time now) {
    offer_ingress(frame, now);
    task_.wake();
  };
  const auto flush_frames = [this] {
    if (!ingress_queues_.empty()) {
      flush_scheduled_ingress();
      task_.wake();
    }
  };
  auto lane = std::make_unique<VxlanLane>(
      slice_, links_, member, LanePort{id_, host_, is_open_, interface_, counters_.drops},
      SourcePortOwnership::Handlers{offer_frame, flush_frames});
  vxlan_lane_ = lane.get();
  lane_ = std::move(lane);
}

bool Attachment::has_lane(EndpointId lane_id) const {
  return lane_ != nullptr && lane_->get_id() == lane_id;
}

void Attachment::follow_lane_session() {
  if (links_[0].get_end().generation != lane_->get_generation()) {
    // The vswitch counts the frames without an acknowledgement as drops, so none may stay delayed.
    for (const auto& link : links_) {
      link->get_receiver().send_acks(slice_.local.outbox.get_time() + 1s);
    }
    // Later frames of their flows may have taken another lane.
    drop_held_ingress();
    update_links();
  }
}

Time Attachment::run_lane(Time now) {
  // A client holds the frames of the flows that change lanes, and then sends them at once.
  if (lane_->take_map_change() && stream_lane_ != nullptr) {
    policer_.retain_unused_tokens(now);
  }
  const Time deadline = lane_->run_session(drain_ != nullptr && drain_->held_count != 0, now);
  follow_lane_session();
  if (lane_->take_status_change()) {
    is_report_due_ = true;
    update_port_error(open_error_);
  }
  return stream_lane_ == nullptr || stream_lane_->get_output().empty() || is_egress_blocked_
             ? deadline
             : now;
}

}  // namespace zinnia
