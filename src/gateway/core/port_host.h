#pragma once

#include <absl/status/status.h>

#include <optional>

#include "base/address.h"
#include "base/bytes.h"
#include "base/protocol.h"
#include "base/saved_state.h"
#include "base/time.h"
#include "base/view.h"
#include "gateway/protocol/echo_state.h"
#include "zinnia/control.pb.h"

namespace zinnia {

enum class EgressResult {
  // The host took every record. It may keep an unwritten remainder and block the next call.
  kWritten,
  // The same, but the host may drop records, and passes the others to Node::record_egress().
  kAccepted,
  // The host took nothing and will call Node::resume_egress().
  kBlocked,
  // Nobody is attached. The node drops and counts the records.
  kDown,
};

// The part that the port of a movable attachment plays at one gateway.
enum class PortMode : uint8_t {
  kStandby,
  // The target of a move announces the floating address.
  kAnnouncing,
  // Like kAnnouncing, but with a route that the underlay uses only if the source has none.
  kBackup,
  kActive,
  // Like kActive, but without gratuitous ARP, which would compete with the target's.
  kActiveWithoutAnnouncement,
  // The port asks the tenant to stop sending here, and still receives.
  kDraining,
};

// What a gateway's machine knows of a VXLAN lane's path to its remote endpoint.
struct LanePathState {
  bool operator==(const LanePathState&) const = default;

  // The probes have neither confirmed the path nor found a lasting defect.
  bool is_pending = false;
  // There has been no route or no answer of the next hop for kUnderlayTimeout.
  bool is_unreachable = false;
  // The firewall has not yet passed a VXLAN datagram in each direction.
  bool is_filtered = false;
  // The gateway has had no BGP session since it has had the anycast address.
  bool awaits_bgp_session = false;
  // For kUnderlayTimeout, the route has led to a router on an interface that has had no BGP
  // session, although another interface has had one.
  bool bypasses_uplinks = false;
  // See EchoState.
  std::optional<EchoReply> hairpin_reply;
};

struct PortState {
  bool has_client() const { return client_serial != 0; }

  // Differs for each connection of a stream client, and is zero without one. A new connection gets
  // no start record before the next PortHost::set_port_mode().
  uint64_t client_serial = 0;
  // The mode has taken effect, and all output is written. In kDraining, a stream client has also
  // read it and sent its last frame.
  bool is_settled = true;
  // VXLAN input that arrived after this time may wait for the host's next ingress period.
  Time unread_since = kNever;
  // When a TCP client, or the next hop of a floating address, last answered. Absent if it has
  // ceased to, and kNever for a port that needs no proof.
  std::optional<Time> path_proof_time = kNever;
  // About how many written bytes wait in the gateway's machine for a stream client.
  size_t backlog_size = 0;
  // A routing daemon must announce the floating address, and the last probe found no established
  // BGP connection in the gateway's network namespace.
  bool lacks_bgp_session = false;
  // When the last finished probe of a floating address's next hop began.
  Time path_probe_time = kNever;
  // The MTU of the interface towards the next hop in that probe, or zero.
  uint32_t underlay_mtu = 0;
  // The outer IP packet for `vxlan.mtu`, or for a larger frame that the port has sent.
  uint32_t required_mtu = 0;
  // A routing daemon announces the floating address, instead of ARP.
  bool is_routed = false;
  // In kActiveWithoutAnnouncement, the route is still as preferred as in kActive.
  bool is_metric_pending = false;
  // A new floating address drops its input, which the remote endpoint may have queued for a former
  // tenant. Node::resume_egress() follows a change of this member or the next.
  bool is_flushing = false;
  // Why an active floating address has lastingly lost its underlay, or empty. A static string.
  std::string_view underlay_error;
  // It has UnderlayFault::Kind::kSuspected.
  bool is_underlay_error_suspected = false;
  // See UnderlayFault::Kind::kUnknown.
  bool is_route_unknown = false;
  // Until then, the remote endpoint may queue packets that are older than a floating port.
  Time remote_queue_expiry = Time::min();
  // A VXLAN lane also sets `underlay_mtu` and `required_mtu`.
  LanePathState lane_path;
};

// The part of a Host that operates the tenants' ports.
class PortHost {
 public:
  virtual ~PortHost() = default;

  // Opens the tenant's port. After an error the node reports it and retries every second, or at
  // once after Node::reopen_attachment(). Whatever the result was, it closes the port before any
  // change of `spec` that update_attachment() cannot apply.
  virtual absl::Status open_attachment(EndpointId id, const proto::AttachmentSpec& spec) = 0;
  // Applies `stream.peers` and `vxlan.mtu` if the port is open.
  virtual void update_attachment(EndpointId /*id*/, const proto::AttachmentSpec& /*spec*/) {}
  // Whether `listen`, a value of `stream.listen`, names the Unix socket of the open port.
  virtual bool is_socket_alias(EndpointId /*id*/, const std::string& /*listen*/) const {
    return false;
  }
  virtual void close_attachment(EndpointId id) = 0;

  // Only for the open port of a movable attachment, which starts in kStandby. `view` is the latest
  // in which this gateway was active. A floating address expires unless the call is repeated within
  // kAddressLifetime. The host calls Node::resume_egress() when the state changes.
  virtual void set_port_mode(EndpointId /*id*/, PortMode /*mode*/, const View& /*view*/) {}
  virtual PortState get_port_state(EndpointId /*id*/) const { return {}; }
  // Updates PortState::path_proof_time, and solicits an answer if that is before `min_proof_time`.
  virtual void probe_tenant_path(EndpointId /*id*/, Time /*min_proof_time*/) {}
  // Pings the remote endpoint of a floating address while the calls continue. Returns the replies
  // of the sender's move that have reached this gateway.
  virtual EchoState ping_remote(EndpointId /*id*/, EchoSender /*sender*/) { return {}; }
  // For the source of a floating address's move, once a frame has reached the target. False while
  // the routers may still send other flows here. Node::resume_egress() follows a change.
  virtual bool has_route_left(EndpointId /*id*/) { return true; }

  // These four are for the open port of a VXLAN lane. The route belongs to the port's address, so
  // the latest call for any port of that address applies. An announcement expires unless the call
  // is repeated within kAddressLifetime.
  virtual void set_anycast_route(EndpointId /*id*/, bool /*is_announced*/) {}
  // Whether Node::handle_ingress() has got every datagram that reached the machine before `time`.
  virtual bool has_read_ingress(EndpointId /*id*/, Time /*time*/) { return true; }
  // Counts the accepted frames that the port still holds as dropped.
  virtual void drop_unsent_egress(EndpointId /*id*/) {}
  // Whether every written frame has left the machine.
  virtual bool is_egress_flushed(EndpointId /*id*/) { return true; }

  // For the open port of a VXLAN lane or a floating address. From `deadline` on, another gateway
  // may send later frames, so the port holds its frames until a later call, even if the process
  // pauses.
  virtual void set_egress_deadline(EndpointId /*id*/, Time /*deadline*/) {}

  // What an open port has learned about the tenant's hosts, for a move or a restart in place.
  virtual void save_learned_state(EndpointId /*id*/, proto::SavedAttachment& /*saved*/) const {}
  virtual void restore_learned_state(EndpointId /*id*/, const proto::SavedAttachment& /*saved*/) {}
  // The least path MTU in that state, or zero if it has none.
  virtual uint32_t get_min_path_mtu(EndpointId /*id*/) const { return 0; }
  // The number of changes of that state.
  virtual uint32_t get_learned_state_version(EndpointId /*id*/) const { return 0; }

  // Asks the kernel of another gateway whether its process exists. Returns when the latest attempt
  // began that it has accepted, or Time::min() if it has refused a later one.
  virtual Time probe_process(Address /*gateway*/) { return Time::min(); }

  // `records` holds one or more whole records, each an Ethernet frame.
  virtual EgressResult write_egress(EndpointId id, Bytes records) = 0;
};

}  // namespace zinnia
