#include "controller/attachment_trace.h"

#include <algorithm>

#include "base/clock.h"
#include "gateway/protocol/records.h"
#include "gateway/protocol/routed_interface.h"

namespace zinnia {
namespace {

AttachmentTrace trace_ingress(const RoutingConfig& routing, ByteVector frame,
                              DropCounters& counters) {
  if (routing.addresses.empty()) {
    return {.frames_to_slice = {frame}};
  }
  AttachmentTrace trace;
  RoutedInterface interface(routing, counters);
  std::ranges::copy(routing.mac_address, frame.begin());
  if (interface.filter_ingress(frame, read_clock())) {
    trace.frames_to_slice.push_back(frame);
  }
  for (MutableBytes records = interface.get_output(); !records.empty();) {
    const Bytes reply = take_record(records);
    trace.frames_to_tenant.emplace_back(reply.begin(), reply.end());
  }
  return trace;
}

AttachmentTrace trace_egress(const RoutingConfig& routing, const ByteVector& frame,
                             DropCounters& counters) {
  if (routing.addresses.empty()) {
    return {.frames_to_tenant = {frame}};
  }
  RoutedInterface interface(routing, counters);
  ByteVector records;
  append_record(records, frame);
  // Unless it is dropped, the frame now waits for its neighbor.
  interface.route_egress(records, read_clock());
  AttachmentTrace trace{.frames_to_slice = interface.take_errors()};
  TraceDrops drops;
  counters.add_to(drops);
  if (drops.empty()) {
    trace.frames_to_tenant.push_back(frame);
  }
  return trace;
}

}  // namespace

AttachmentTrace trace_attachment(const proto::SliceView& slice, const std::string& name,
                                 TraceDirection direction, const std::string& frame,
                                 TraceDrops& drops) {
  const auto& view = *std::ranges::find(slice.attachments(), name, &proto::AttachmentView::name);
  const auto& spec =
      *std::ranges::find(slice.spec().attachments(), name, &proto::AttachmentSpec::name);
  const absl::StatusOr<RoutingConfig> routing = parse_routing_config(spec, view.id());
  AttachmentTrace trace;
  DropCounters counters;
  if (view.ready() && routing.ok()) {
    const ByteVector bytes(frame.begin(), frame.end());
    trace = direction == TraceDirection::kIngress ? trace_ingress(*routing, bytes, counters)
                                                  : trace_egress(*routing, bytes, counters);
  } else {
    counters.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
  }
  counters.add_to(drops);
  return trace;
}

}  // namespace zinnia
