#pragma once

#include "gateway/core/attachment_links.h"
#include "gateway/core/packet_captures.h"
#include "gateway/core/port_host.h"
#include "gateway/protocol/routed_interface.h"

namespace zinnia {

class AttachmentKind;

// What the parts of one attachment on one gateway share.
struct AttachmentContext {
  // False for a standby.
  bool is_active() const { return !links.empty(); }
  PortState get_port_state() const { return is_port_open ? host.get_port_state(id) : PortState{}; }

  proto::AttachmentSpec spec;
  proto::SliceLimits limits;
  // Empty on a standby, and if the attachment is bridged and has no routed output left.
  std::optional<RoutedInterface> interface;
  // Packets read the members from here on, and whether `interface` is empty.
  SliceContext& slice;
  EndpointId id;
  EndpointCounters& counters;
  PortHost& host;
  PacketCaptures& captures;
  // Runs the control steps. Every event wakes it, except those of packets.
  Task& task;
  // Never null.
  AttachmentKind* kind = nullptr;
  bool is_port_open = false;
  bool has_kernel_port = false;
  // The next run of `task` reports the status.
  bool is_report_due = false;
  AttachmentLinks links{slice, counters, task};
};

}  // namespace zinnia
