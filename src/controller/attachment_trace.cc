#include "controller/attachment_trace.h"

#include <algorithm>

#include "attachment/records.h"
#include "attachment/routed_interface.h"
#include "base/clock.h"

namespace zinnia {
namespace {

struct AttachmentState {
  bool is_ready = false;
  RoutingConfig routing;
};

AttachmentState get_attachment_state(const proto::SliceView& slice, const std::string& name) {
  const auto& view = *std::ranges::find(slice.attachments(), name, &proto::AttachmentView::name);
  const auto& spec =
      *std::ranges::find(slice.spec().attachments(), name, &proto::AttachmentSpec::name);
  return {view.ready(), parse_routing_config(spec, view.id()).value_or(RoutingConfig{})};
}

}  // namespace

AttachmentTrace trace_ingress(const proto::SliceView& slice, const std::string& name,
                              const std::string& frame, TraceDrops& drops) {
  const auto [is_ready, routing] = get_attachment_state(slice, name);
  AttachmentTrace trace;
  DropCounters counters;
  if (!is_ready) {
    counters.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
  } else if (routing.addresses.empty()) {
    trace.frames_to_slice.push_back(frame);
  } else {
    RoutedInterface interface(routing, counters);
    ByteVector bytes(frame.begin(), frame.end());
    std::ranges::copy(routing.mac_address, bytes.begin());
    if (interface.filter_ingress(bytes, read_clock())) {
      trace.frames_to_slice.emplace_back(bytes.begin(), bytes.end());
    }
    for (MutableBytes records = interface.get_output(); !records.empty();) {
      const Bytes reply = take_record(records);
      trace.frames_to_tenant.emplace_back(reply.begin(), reply.end());
    }
  }
  counters.add_to(drops);
  return trace;
}

AttachmentTrace trace_egress(const proto::SliceView& slice, const std::string& name,
                             const std::string& frame, TraceDrops& drops) {
  const auto [is_ready, routing] = get_attachment_state(slice, name);
  AttachmentTrace trace;
  DropCounters counters;
  if (!is_ready) {
    counters.count_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
  } else if (!routing.addresses.empty()) {
    RoutedInterface interface(routing, counters);
    ByteVector records;
    append_record(records, ByteVector(frame.begin(), frame.end()));
    interface.route_egress(records, read_clock());
    for (const ByteVector& error : interface.take_errors()) {
      trace.frames_to_slice.emplace_back(error.begin(), error.end());
    }
  }
  TraceDrops own_drops;
  counters.add_to(own_drops);
  if (own_drops.empty()) {
    trace.frames_to_tenant.push_back(frame);
  }
  counters.add_to(drops);
  return trace;
}

}  // namespace zinnia
