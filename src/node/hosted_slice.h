#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "gateway/core/attachment.h"
#include "node/hosted_vswitch.h"

namespace zinnia {

// The endpoints of one slice on one switch. A message is dispatched only within the slice whose key
// authenticated it, so no message can reach another tenant's endpoint.
class HostedSlice final : private LocalPrimaries {
 public:
  using VSwitches = boost::container::small_flat_map<EndpointId, std::unique_ptr<HostedVSwitch>, 2>;
  using Attachments = boost::container::small_flat_map<EndpointId, std::unique_ptr<Attachment>, 2>;

  HostedSlice(SwitchContext& switch_context, SliceId id);

  SliceContext& get_context() { return context_; }
  RangeFetches& get_transfers() { return transfers_; }
  VSwitches& get_vswitches() { return vswitches_; }
  Attachments& get_attachments() { return attachments_; }
  HostedVSwitch* find_vswitch(EndpointId id) const { return find_endpoint(vswitches_, id); }
  Attachment* find_attachment(EndpointId id) const { return find_endpoint(attachments_, id); }
  bool is_empty() const { return vswitches_.empty() && attachments_.empty(); }

  void update_keys(const proto::SliceKeys& keys);
  void update_forwarding(const proto::ForwardingEntry& entry);

  // Takes the decrypted messages of a frame from the switch at `sender`. Returns false at the first
  // malformed one.
  bool handle_messages(Bytes messages, Address sender, Time now);

  // Precedes each section and each read of an attachment.
  void record_input() { context_.local.activity.add_slice(activity_window_); }

 private:
  // A switch has few endpoints of one slice.
  template <typename Map>
  static Map::mapped_type::pointer find_endpoint(const Map& endpoints, EndpointId id) {
    for (const auto& [endpoint_id, endpoint] : endpoints) {
      if (endpoint_id == id) {
        return endpoint.get();
      }
    }
    return nullptr;
  }

  PrimaryTerm* find_term(EndpointId id) const;
  bool has_primary(EndpointId id) const override;
  void handle_local_message(const LinkMessage& message, Time now) override;

  // `id` is that of an attachment, or of its lane.
  Attachment* find_link_attachment(EndpointId id) const;
  bool handle_message(MessageType type, Bytes body, Address sender, Time now);
  bool handle_control_message(MessageType type, Bytes body, Address sender, Time now);
  bool handle_link_message(MessageType type, Bytes body, Time now);
  bool handle_gateway_message(Bytes body, Time now);
  bool handle_location_query(ByteReader reader, Time now);
  bool handle_range_message(MessageType type, ByteReader reader, Address sender, Time now);

  // See ActivityMeter::add_slice().
  Time activity_window_ = Time::min();
  SliceContext context_;
  RangeFetches transfers_{context_};
  VSwitches vswitches_;
  Attachments attachments_;
};

}  // namespace zinnia
