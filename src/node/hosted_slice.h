#pragma once

#include <absl/container/btree_map.h>

#include "node/attachment.h"
#include "node/hosted_vswitch.h"

namespace zinnia {

// The endpoints of one slice on one switch. A message is dispatched only within the slice whose key
// authenticated it, so no message can reach another tenant's endpoint.
class HostedSlice {
 public:
  using VSwitches = absl::btree_map<EndpointId, std::unique_ptr<HostedVSwitch>>;
  using Attachments = absl::btree_map<EndpointId, std::unique_ptr<Attachment>>;

  HostedSlice(SwitchContext& switch_context, SliceId id);

  SliceContext& get_context() { return context_; }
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

 private:
  bool handle_message(MessageType type, Bytes body, Address sender, Time now);
  bool handle_link_message(MessageType type, Bytes body, Address sender, Time now);

  SliceContext context_;
  VSwitches vswitches_;
  Attachments attachments_;
};

}  // namespace zinnia
