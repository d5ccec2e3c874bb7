#pragma once

#include "gateway/core/attachment_context.h"

namespace zinnia {

class Attachment;
class AttachmentEgress;
class AttachmentIngress;
namespace proto {
class GatewayMessage;
}

// How an attachment is bound to its gateways. This class is the kind of a fixed attachment, whose
// one gateway is always active. AttachmentRole is that of one with standbys, and LaneKind that of
// an all-active one.
class AttachmentKind {
 public:
  enum class Type : uint8_t { kFixed, kMovable, kLane };
  // What happens to a batch of the egress.
  enum class BatchAction : uint8_t { kWrite, kDiscard, kWait };

  explicit AttachmentKind(Attachment& attachment, Type type = Type::kFixed);
  AttachmentKind(const AttachmentKind&) = delete;
  AttachmentKind& operator=(const AttachmentKind&) = delete;
  virtual ~AttachmentKind() = default;

  Type get_type() const { return type_; }

  // Ingress. `records` are those of one read of the port.
  virtual void handle_ingress(Bytes records, Time now);
  // No frame that this object holds has arrived before the result.
  virtual Time get_hold_time() const { return kNever; }

  // Precedes each turn of the egress. Returns false if the port must not be written now.
  virtual bool start_egress(Time /*now*/) { return true; }
  virtual bool may_write_frames(Time /*now*/) const { return true; }
  virtual bool may_read_link(size_t /*index*/, Time /*now*/) const { return true; }
  // Whether the routed interface's output may be written.
  virtual bool may_write_output(Time /*now*/) const { return true; }
  // Null, or records for the client that precede any further frame.
  virtual ByteVector* find_client_output() { return nullptr; }
  virtual BatchAction filter_batch(size_t /*index*/, const RecordBatch& /*batch*/, Time /*now*/) {
    return BatchAction::kWrite;
  }
  // Precedes each write of frames to the open port. `index` is their link, or empty for the routed
  // interface's output.
  virtual void prepare_write(std::optional<size_t> /*index*/, Time /*now*/) {}

  // The control steps, before and after the packets of a run. Both return the next deadline.
  virtual Time run_first_steps(Time /*now*/) { return kNever; }
  virtual Time run_last_steps(Time /*now*/) { return kNever; }
  // From this time on, those steps must also follow each event of a packet.
  virtual Time get_poll_time() const { return kNever; }

  // The attachment has the specification and the port of `update`.
  virtual void apply_update(const proto::AttachmentUpdate& update);
  virtual void handle_message(const proto::GatewayMessage& /*message*/, Time /*now*/) {}
  // For a gateway that is not active.
  virtual void handle_standby_message(const LinkMessage& /*message*/, Time /*now*/) {}
  // A view has started at this gateway, and the attachment has its links.
  virtual void handle_activation() {}
  // The forwarding table has changed the location of the attachment or of a peer.
  virtual void follow_location() {}
  // `port` is the link of the whole attachment.
  virtual LinkEnd build_link_end(const LinkEnd& port) const { return port; }
  // Follows each AttachmentLinks::update_links().
  virtual void follow_links() {}
  // The routed interface is new, or has a new configuration.
  virtual void follow_interface(RoutedInterface& /*interface*/) {}

  // Follow each attempt to open the port, each change of its PortState, and its end.
  virtual void handle_port_opened() {}
  virtual void handle_port_change() {}
  virtual void handle_port_closed() {}
  // Takes the state of an open VXLAN port. Returns what keeps this gateway from using it, or empty.
  virtual std::string_view follow_vxlan_port(const PortState& /*port*/) { return {}; }

  // Whether links and gateway messages know this gateway's part of the attachment as `lane_id`.
  virtual bool has_lane(EndpointId /*lane_id*/) const { return false; }
  // The frames must then be in the links, and a restart in place must wait.
  virtual bool is_moving() const { return false; }
  // Whether a move stops the egress at this gateway.
  virtual bool is_paused(Time /*now*/) const { return false; }
  // See Attachment.
  virtual std::optional<RangeSource> find_outputs(const LinkStreamId& stream) const;
  virtual void add_status(proto::AttachmentStatus& /*status*/) const {}

  // Returns false if a restart in place must wait.
  virtual bool save_state(proto::SavedAttachment& /*saved*/) const { return true; }
  // The links are restored between these two.
  virtual void restore_session(const proto::SavedAttachment& /*saved*/) {}
  virtual void restore_progress(const proto::SavedAttachment& /*saved*/, Time /*now*/) {}
  // What the port of a move's source or of a former process has learned.
  virtual void restore_learned_state(const proto::SavedAttachment& saved) {
    context_.host.restore_learned_state(context_.id, saved);
  }
  // Whether other gateways share this one's neighbor bindings.
  virtual bool shares_neighbors() const { return false; }

 protected:
  static RangeSource find_link_outputs(const Link* link, const LinkStreamId& stream);

  AttachmentContext& context_;
  AttachmentIngress& ingress_;
  AttachmentEgress& egress_;
  Attachment& attachment_;

 private:
  Type type_;
};

}  // namespace zinnia
