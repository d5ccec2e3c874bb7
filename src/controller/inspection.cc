#include "controller/inspection.h"

#include <fmt/format.h>

#include <algorithm>
#include <deque>

#include "base/suggestion.h"
#include "controller/attachment_trace.h"
#include "controller/loop_call.h"
#include "controller/switch_queries.h"
#include "function/common/protocol_names.h"
#include "packet/ip_address.h"
#include "packet/packet_view.h"
#include "shard/shard_map.h"
#include "spec/link_end.h"
#include "spec/shard_names.h"

namespace zinnia {
namespace {

using Locations = std::vector<EndpointLocation>;
using TracedPackets = google::protobuf::RepeatedPtrField<proto::TracedPacket>;

// Outlasts a routing loop of a packet with the usual TTL of 64.
constexpr int kMaxHopCount = 80;

std::string summarize_frame(const std::string& bytes) {
  ByteVector frame(bytes.begin(), bytes.end());
  PacketView view;
  if (view.parse_frame(frame) != ParseResult::kOk) {
    return fmt::format("malformed or unsupported frame, {} bytes", frame.size());
  }
  if (view.get_network_protocol() == NetworkProtocol::kOther) {
    return fmt::format("EtherType {:#06x}, {} bytes", view.get_ether_type(), frame.size());
  }
  const bool is_ipv4 = view.get_network_protocol() == NetworkProtocol::kIpv4;
  std::string source = format_ip_address({view.get_source_address(), view.get_address_size()});
  std::string destination =
      format_ip_address({view.get_destination_address(), view.get_address_size()});
  std::string detail = view.is_fragment() ? " fragment" : "";
  if (view.has_ports()) {
    const auto append_port = [&](const std::string& address, uint16_t port) {
      return is_ipv4 ? fmt::format("{}:{}", address, port) : fmt::format("[{}]:{}", address, port);
    };
    source = append_port(source, view.get_source_port());
    destination = append_port(destination, view.get_destination_port());
    if (view.get_protocol() == kProtocolTcp) {
      detail = " flags ";
      for (int bit = 0; bit < 8; ++bit) {
        detail.append((view.get_tcp_flags() >> bit) & 1, "FSRPAUEC"[bit]);
      }
    }
  } else if (view.is_icmp()) {
    detail = fmt::format(" type {} code {}", view.get_transport_bytes()[0],
                         view.get_transport_bytes()[1]);
  }
  return fmt::format("{} {} > {}{} ttl {}, {} bytes", get_protocol_name(view.get_protocol()),
                     source, destination, detail, view.get_network_header()[is_ipv4 ? 8 : 7],
                     frame.size());
}

void add_summaries(TracedPackets& packets) {
  for (proto::TracedPacket& packet : packets) {
    packet.set_summary(summarize_frame(packet.frame()));
  }
}

// Returns the other end of the link at `end`, or nothing.
std::string find_peer(const proto::SliceSpec& spec, const std::string& end) {
  for (const proto::LinkSpec& link : spec.links()) {
    if (link.from() == end || link.to() == end) {
      return link.from() == end ? link.to() : link.from();
    }
  }
  return "";
}

absl::Status check_attachment(const Locations& locations, const std::string& slice_name,
                              const std::string& name) {
  std::vector<std::string> names;
  for (const EndpointLocation& location : locations) {
    if (!location.is_vswitch) {
      names.push_back(location.name);
    }
  }
  return std::ranges::count(names, name) > 0
             ? absl::OkStatus()
             : absl::NotFoundError(fmt::format("slice '{}' has no attachment '{}'; {}", slice_name,
                                               name, suggest_name(name, names)));
}

// An attachment that is not ready may still pass frames, as while its gateway reconnects or applies
// an update. `name` must be an attachment of `slice`.
absl::Status check_port_state_known(PrimaryReader& reader, const proto::SliceView& slice,
                                    const Locations& locations, const std::string& name) {
  const auto& view = *std::ranges::find(slice.attachments(), name, &proto::AttachmentView::name);
  const auto& location = *std::ranges::find(locations, view.id(), &EndpointLocation::endpoint_id);
  if (view.ready() || (view.health() == proto::HEALTH_UNAVAILABLE && location.is_reachable)) {
    return absl::OkStatus();
  }
  if (location.suspecting_vswitch_id == 0) {
    return absl::UnavailableError(
        fmt::format("this controller cannot tell whether {}/{} passes frames: {}", slice.name(),
                    name, view.detail()));
  }
  // The suspicion of a deposed primary proves nothing.
  proto::Query query;
  query.mutable_mapping_log()->set_vswitch_id(location.suspecting_vswitch_id);
  return reader.query_primary(location.suspecting_vswitch_id, query).status();
}

// Each packet on a link, and the link end that sent it.
using PacketQueue = std::deque<std::pair<proto::TracedPacket, std::string>>;

proto::TracedPacket make_traced_packet(const ByteVector& frame, const std::string& peer) {
  proto::TracedPacket packet;
  packet.set_frame(frame.data(), frame.size());
  packet.set_summary(summarize_frame(packet.frame()));
  packet.set_peer(peer);
  return packet;
}

void add_attachment_outputs(const proto::SliceSpec& spec, const std::string& name,
                            const AttachmentTrace& outputs, PacketQueue& queue,
                            proto::Trace& trace) {
  const std::string peer = find_peer(spec, name);
  for (const ByteVector& frame : outputs.frames_to_slice) {
    queue.emplace_back(make_traced_packet(frame, peer), name);
  }
  for (const ByteVector& frame : outputs.frames_to_tenant) {
    proto::TracedPacket& delivery = *trace.add_deliveries() = make_traced_packet(frame, name);
    delivery.set_port(parse_link_end(peer).value_or(LinkEnd{}).port);
  }
}

// Includes the drops of a VXLAN port, whose gateway alone knows the underlay's MTU.
absl::StatusOr<AttachmentTrace> trace_port_egress(EventLoop& loop, Controller& controller,
                                                  const proto::SliceView& slice,
                                                  const EndpointLocation& attachment,
                                                  const std::string& frame, TraceDrops& drops) {
  AttachmentTrace outputs =
      trace_attachment(slice, attachment.name, TraceDirection::kEgress, frame, drops);
  if (!std::ranges::find(slice.spec().attachments(), attachment.name, &proto::AttachmentSpec::name)
           ->has_vxlan()) {
    return outputs;
  }
  for (ByteVector& output : std::exchange(outputs.frames_to_tenant, {})) {
    const absl::StatusOr<bool> is_dropped =
        exceeds_underlay_mtu(loop, controller, slice.name(), attachment, output.size());
    if (!is_dropped.ok()) {
      return is_dropped.status();
    }
    if (*is_dropped) {
      ++drops["underlay_mtu"];
    } else {
      outputs.frames_to_tenant.push_back(std::move(output));
    }
  }
  return outputs;
}

// Returns the index in `shards.members` of the shard that processes `input`; zero without shards.
ptrdiff_t select_shard(const proto::EndpointGroup& shards, const proto::TracedPacket& input) {
  if (shards.members().empty()) {
    return 0;
  }
  if (input.has_sibling_hop()) {
    const std::string& owners = shards.bucket_owners();
    const uint32_t owner =
        static_cast<uint8_t>(owners[input.sibling_hop().bucket() % owners.size()]);
    return std::ranges::find(shards.members(), owner, &proto::EndpointGroup::Member::index) -
           shards.members().begin();
  }
  const LinkId link_id = input.port() == "inside" ? *shards.inside_link_ids().rbegin() : 0;
  return ShardSelector(shards, link_id).select_member(view_string(input.frame()));
}

// Appends `input` to `query`, which holds the trace's earlier inputs to the vswitch.
absl::StatusOr<proto::TraceHop> trace_hop(PrimaryReader& reader, const proto::SliceSpec& spec,
                                          const EndpointLocation& location,
                                          const proto::TracedPacket& input, proto::Query& query) {
  query.mutable_trace()->set_vswitch_id(location.endpoint_id);
  *query.mutable_trace()->add_inputs() = input;
  auto reply = reader.query_primary(location.endpoint_id, query);
  if (!reply.ok()) {
    return reply.status();
  }
  proto::TraceHop& hop = *reply->mutable_trace();
  hop.set_vswitch(location.name);
  hop.set_switch_name(location.switch_name);
  *hop.mutable_input() = input;
  for (proto::TraceStage& stage : *hop.mutable_stages()) {
    add_summaries(*stage.mutable_forwarded());
    add_summaries(*stage.mutable_returned());
  }
  add_summaries(*hop.mutable_outputs());
  const std::string name(strip_shard_index(location.name));
  for (proto::TracedPacket& output : *hop.mutable_outputs()) {
    output.set_peer(
        output.has_sibling_hop() ? name : find_peer(spec, format_link_end({name, output.port()})));
  }
  return std::move(hop);
}

// An attachment that was added after the start has no cursor, and a removed one has no location.
std::vector<std::string> list_captured_attachments(const Locations& locations,
                                                   const proto::CaptureRequest& request) {
  const auto is_captured = [&](std::string_view attachment) {
    if (!request.attachment().empty()) {
      return attachment == request.attachment();
    }
    return request.action() == proto::CaptureRequest::ACTION_START ||
           std::any_of(request.cursors().begin(), request.cursors().end(), [&](const auto& cursor) {
             return strip_shard_index(cursor.first) == attachment;
           });
  };
  std::vector<std::string> names;
  for (const EndpointLocation& location : locations) {
    if (!location.is_vswitch && is_captured(strip_shard_index(location.name))) {
      names.push_back(location.name);
    }
  }
  if (names.empty() && !request.attachment().empty()) {
    return {request.attachment()};
  }
  const auto removed = std::find_if(
      request.cursors().begin(), request.cursors().end(),
      [&](const auto& cursor) { return std::ranges::count(names, cursor.first) == 0; });
  if (removed != request.cursors().end()) {
    names.push_back(removed->first);
  }
  return names;
}

absl::StatusOr<proto::CapturePage> read_capture_page(EventLoop& loop, Controller& controller,
                                                     const std::string& slice_name,
                                                     const Locations& locations,
                                                     const std::string& name,
                                                     const proto::CaptureRequest& request) {
  const bool has_cursor = request.cursors().contains(name);
  if (absl::Status status = check_attachment(locations, slice_name, name); !status.ok()) {
    return has_cursor ? absl::NotFoundError(fmt::format("slice '{}' no longer has attachment '{}', "
                                                        "so the capture lacks its last frames",
                                                        slice_name, name))
                      : status;
  }
  const auto& location = *std::ranges::find(locations, name, &EndpointLocation::name);
  proto::Query query;
  proto::CaptureQuery& capture = *query.mutable_capture();
  capture.mutable_request()->set_id(request.id());
  capture.mutable_request()->set_action(request.action());
  capture.mutable_request()->set_snap_length(request.snap_length());
  capture.set_attachment_id(location.endpoint_id);
  capture.set_cursor(has_cursor ? request.cursors().at(name) : 0);
  auto reply = query_capture(loop, controller, slice_name, location, query);
  if (!reply.ok()) {
    return reply.status();
  }
  reply->mutable_capture()->set_attachment(name);
  return std::move(*reply->mutable_capture());
}

}  // namespace

absl::StatusOr<proto::Trace> trace_frame(EventLoop& loop, Controller& controller,
                                         const std::string& slice_name,
                                         const proto::TraceRequest& request) {
  if (request.frame().size() < kMinPacketSize || request.frame().size() > kMaxPacketSize) {
    return absl::InvalidArgumentError(fmt::format("frame must have {} to {} bytes, not {}",
                                                  kMinPacketSize, kMaxPacketSize,
                                                  request.frame().size()));
  }
  // One call reads both, so that they describe the same version of the slice.
  const auto [slice, locations] = run_on_loop(loop, [&] {
    const Reconciler& reconciler = controller.get_reconciler();
    return std::pair(reconciler.get_slice(slice_name), reconciler.locate_endpoints(slice_name));
  });
  if (!locations.ok()) {
    return locations.status();
  }
  if (absl::Status status = check_attachment(*locations, slice_name, request.attachment());
      !status.ok()) {
    return status;
  }
  PrimaryReader reader(loop, controller, slice_name);
  if (absl::Status status =
          check_port_state_known(reader, *slice, *locations, request.attachment());
      !status.ok()) {
    return status;
  }
  PacketQueue queue;
  proto::Trace trace;
  TraceDrops& drops = *trace.mutable_drops();
  add_attachment_outputs(slice->spec(), request.attachment(),
                         trace_attachment(*slice, request.attachment(), TraceDirection::kIngress,
                                          request.frame(), drops),
                         queue, trace);
  std::map<EndpointId, proto::Query> queries;
  for (; !queue.empty(); queue.pop_front()) {
    auto& [packet, sender] = queue.front();
    const LinkEnd end = parse_link_end(packet.peer()).value_or(LinkEnd{});
    auto location = std::ranges::find_if(*locations, [&](const EndpointLocation& candidate) {
      return strip_shard_index(candidate.name) == end.endpoint;
    });
    if (location == locations->end()) {
      return absl::UnavailableError("the slice's links changed during the trace");
    }
    if (!location->is_vswitch) {
      if (absl::Status status = check_port_state_known(reader, *slice, *locations, end.endpoint);
          !status.ok()) {
        return status;
      }
      const auto outputs =
          trace_port_egress(loop, controller, *slice, *location, packet.frame(), drops);
      if (!outputs.ok()) {
        return outputs.status();
      }
      add_attachment_outputs(slice->spec(), end.endpoint, *outputs, queue, trace);
      continue;
    }
    if (trace.hops_size() == kMaxHopCount) {
      trace.set_truncated(true);
      continue;
    }
    packet.set_port(end.port);
    packet.set_peer(sender);
    location += select_shard(location->shards, packet);
    auto hop = trace_hop(reader, slice->spec(), *location, packet, queries[location->endpoint_id]);
    if (!hop.ok()) {
      return hop.status();
    }
    for (const proto::TracedPacket& output : hop->outputs()) {
      queue.emplace_back(output, output.has_sibling_hop()
                                     ? location->name
                                     : format_link_end({end.endpoint, output.port()}));
    }
    for (const auto& drop : hop->drops()) {
      drops[drop.first] += drop.second;
    }
    *trace.add_hops() = *std::move(hop);
  }
  return trace;
}

absl::StatusOr<proto::CaptureReply> read_capture(EventLoop& loop, Controller& controller,
                                                 const std::string& slice_name,
                                                 const proto::CaptureRequest& request) {
  if (request.id() == 0) {
    return absl::InvalidArgumentError("id must be a random number other than 0");
  }
  const auto locations = locate_endpoints(loop, controller, slice_name);
  if (!locations.ok()) {
    return locations.status();
  }
  const bool is_start = request.action() == proto::CaptureRequest::ACTION_START;
  proto::CaptureReply result;
  absl::Status failure;
  bool has_packets = false;
  const Locations ports = expand_lanes(*locations);
  for (const std::string& name : list_captured_attachments(ports, request)) {
    auto page = read_capture_page(loop, controller, slice_name, ports, name, request);
    if (page.ok()) {
      has_packets |= !page->packets().empty();
      *result.add_pages() = *std::move(page);
    } else if (is_start) {
      return page.status();
    } else if (failure.ok() || absl::IsUnavailable(failure)) {
      failure = page.status();
    }
  }
  // The failure recurs in each request, so the client gets it after the other attachments' frames.
  if (!failure.ok() && !has_packets) {
    return failure;
  }
  return result;
}

}  // namespace zinnia
