#pragma once

#include "gateway/core/attachment_kind.h"
#include "gateway/core/lane.h"

namespace zinnia {

class AnycastRoutes;

// Connects a Lane to the ingress, the egress and the links of an all-active attachment.
class LaneKind : public AttachmentKind {
 public:
  // `member` is this gateway's lane.
  static std::unique_ptr<LaneKind> create_kind(Attachment& attachment, AnycastRoutes& routes,
                                               const proto::EndpointGroup::Member& member);

  void handle_ingress(Bytes records, Time now) final;
  bool may_read_link(size_t index, Time now) const final {
    return lane_->may_read_link(index, now);
  }
  BatchAction filter_batch(size_t index, const RecordBatch& batch, Time now) final;
  Time run_last_steps(Time now) override;
  void apply_update(const proto::AttachmentUpdate& update) override;
  void handle_message(const proto::GatewayMessage& message, Time now) override;
  LinkEnd build_link_end(const LinkEnd& port) const final { return lane_->build_link_end(port); }
  void follow_links() override;
  bool has_lane(EndpointId lane_id) const final { return lane_->get_id() == lane_id; }
  void add_status(proto::AttachmentStatus& status) const final { lane_->add_status(status); }
  bool save_state(proto::SavedAttachment& saved) const final;
  void restore_session(const proto::SavedAttachment& saved) final;
  void restore_progress(const proto::SavedAttachment& saved, Time now) final;

 protected:
  // The port marks its own records in the ingress by their `port_record_size`.
  LaneKind(Attachment& attachment, size_t port_record_size)
      : AttachmentKind(attachment, Type::kLane), port_record_size_(port_record_size) {}

  virtual void handle_port_record(Bytes body) = 0;
  // Returns nullopt if the lane takes no frames now.
  virtual std::optional<IngressUsage> admit_frames(Bytes records, Time now) = 0;
  // Returns false if the packets `records` of the link with `index` must wait.
  virtual bool prepare_egress(size_t /*index*/, MutableBytes /*records*/) { return true; }

  // Follows each call that can start or end the lane's session.
  void follow_session();
  const proto::EndpointGroup& get_shards() const;
  bool is_port_created() const;

  // A subclass owns it.
  Lane* lane_ = nullptr;

 private:
  void handle_frames(Bytes records, Time now);
  bool accept_assignment_sender(const proto::GatewayMessage& message);

  size_t port_record_size_;
};

}  // namespace zinnia
