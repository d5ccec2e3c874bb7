#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "gateway/core/attachment.h"
#include "node/hosted_vswitch.h"

namespace zinnia {

// What FrameDispatcher keeps for each slice.
struct SliceCacheState {
  void prefetch_lists(bool has_input) const {
    __builtin_prefetch(this);
    common_set.prefetch_list();
    if (has_input) {
      input_set.prefetch_list();
    }
  }

  // Of the latest prefetch: its number among those of all slices, and the end of its effect.
  uint64_t prefetch_serial = 0;
  Time expiry = Time::min();
  // Since an endpoint of the slice last moved.
  uint32_t prefetch_count = 0;
  // See ActivityMeter::add_slice().
  Time activity_window = Time::min();
  // What every visit reads, and what only the functions of a primary read.
  WorkingSet common_set;
  WorkingSet input_set;
};

// The endpoints of one slice on one switch. A message is dispatched only within the slice whose key
// authenticated it, so no message can reach another tenant's endpoint.
class HostedSlice {
 public:
  using VSwitches = boost::container::small_flat_map<EndpointId, std::unique_ptr<HostedVSwitch>, 2>;
  using Attachments = boost::container::small_flat_map<EndpointId, std::unique_ptr<Attachment>, 2>;

  HostedSlice(SwitchContext& switch_context, SliceId id);

  SliceContext& get_context() { return context_; }
  RangeFetches& get_transfers() { return transfers_; }
  SliceCacheState& get_cache_state() { return cache_state_; }
  VSwitches& get_vswitches() { return vswitches_; }
  Attachments& get_attachments() { return attachments_; }
  HostedVSwitch* find_vswitch(EndpointId id) const;
  Attachment* find_attachment(EndpointId id) const;
  bool is_empty() const { return vswitches_.empty() && attachments_.empty(); }

  void update_keys(const proto::SliceKeys& keys);
  void update_forwarding(const proto::ForwardingEntry& entry);

  // Takes the decrypted messages of a frame from the switch at `sender`. Returns false at the first
  // malformed one.
  bool handle_messages(Bytes messages, Address sender, Time now);

  void update_working_sets();

 private:
  // `id` is that of an attachment, or of its lane.
  Attachment* find_link_attachment(EndpointId id) const;
  bool handle_message(MessageType type, Bytes body, Address sender, Time now);
  bool handle_link_message(MessageType type, Bytes body, Time now);
  bool handle_gateway_message(Bytes body, Time now);
  bool handle_location_query(ByteReader reader, Time now);
  bool handle_range_message(MessageType type, ByteReader reader, Address sender, Time now);

  SliceCacheState cache_state_;
  SliceContext context_;
  RangeFetches transfers_{context_};
  VSwitches vswitches_;
  Attachments attachments_;
};

}  // namespace zinnia
