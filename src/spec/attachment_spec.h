#pragma once

#include <absl/status/statusor.h>

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "packet/ip_address.h"
#include "spec/listen_address.h"
#include "zinnia/slice.pb.h"

namespace zinnia {

// Of `gateways`, and of the lanes that are not draining.
inline constexpr size_t kMaxGatewayCount = 8;

// The parsed forms of an AttachmentSpec. Errors have the message "PATH: CAUSE", where PATH is
// relative to the attachment.

inline constexpr uint16_t kDefaultVxlanPort = 4789;
inline constexpr uint32_t kDefaultVxlanMtu = 1450;
inline constexpr int kMaxRoutingListSize = 64;
// The AttachmentStatus.error of a port that is still being opened and has not failed.
inline constexpr char kPortOpeningMessage[] = "the port is opening";

// Whether the attachment may change its gateway.
inline bool is_movable(const proto::AttachmentSpec& spec) {
  return !spec.gateways().empty() || !spec.site().empty();
}

// The gateways that `spec` names. Empty if it names a site.
std::vector<std::string> list_named_gateways(const proto::AttachmentSpec& spec);

// Returns `spec` as `gateway` runs it, with its name in `gateway` and in the socket path.
proto::AttachmentSpec localize_spec(proto::AttachmentSpec spec, const std::string& gateway);

struct VxlanConfig {
  Address local;
  Address remote;
  uint32_t vni = 0;
  uint32_t mtu = 0;
  // Empty unless `local` is a floating address.
  std::string floating_interface;
  // `local` is the address of a gateway group.
  bool is_anycast = false;
};

absl::StatusOr<VxlanConfig> parse_vxlan_config(const proto::VxlanAttachment& spec);
// Also sets `is_anycast`.
absl::StatusOr<VxlanConfig> parse_vxlan_config(const proto::AttachmentSpec& spec);

// The IP address that identifies the gateway group of an all-active VXLAN attachment, or zero.
uint32_t get_anycast_ip(const proto::AttachmentSpec& spec);

absl::StatusOr<std::vector<IpPrefix>> parse_stream_peers(const proto::StreamAttachment& spec);
// Fails for a TCP socket that other machines can reach and that has no peers. It is not part of
// parse_claim(), because a stored slice of release 0.1.0 may lack them and must keep running.
absl::Status require_stream_peers(const proto::StreamAttachment& spec);

using MacAddress = std::array<uint8_t, 6>;

struct RoutingConfig {
  struct Route {
    IpPrefix prefix;
    // The gateway's own address in `addresses`, and the next hop in `next_hops`.
    absl::uint128 address = 0;
  };
  MacAddress mac_address{};
  // Zero sets no limit.
  uint32_t mtu = 0;
  // Empty for a bridged attachment.
  std::vector<Route> addresses;
  std::vector<Route> next_hops;
  std::vector<IpPrefix> proxy_prefixes;
};

// Derives the MAC address from `attachment_id` unless `spec` has one.
absl::StatusOr<RoutingConfig> parse_routing_config(const proto::AttachmentSpec& spec,
                                                   uint64_t attachment_id);

// What an attachment holds exclusively.
struct AttachmentClaim {
  std::optional<ListenAddress> stream;
  std::string tap_name;
  std::optional<VxlanConfig> vxlan;
};

// Also validates the attachment's kind.
absl::StatusOr<AttachmentClaim> parse_claim(const proto::AttachmentSpec& spec);

// The most that two gateways have in common. Each value implies the earlier ones.
enum class ClaimScope { kCluster, kSite, kMachine, kNetworkNamespace, kProcess };

// Returns "PATH: OWNER already ..." if `existing`, which `owner` holds, excludes `claim`.
std::optional<std::string> find_conflict(const AttachmentClaim& claim,
                                         const AttachmentClaim& existing, std::string_view owner,
                                         ClaimScope scope);

// The claims on one gateway.
class GatewayClaims {
 public:
  // Returns "PATH: OTHER_OWNER already ..." if an earlier claim excludes `claim`.
  std::optional<std::string> add_claim(const AttachmentClaim& claim, std::string owner);

 private:
  std::vector<std::pair<AttachmentClaim, std::string>> claims_;
};

struct ClaimConflict {
  std::string gateway;
  // "PATH: CAUSE".
  std::string description;
};

// Adds the claim of `spec` to `claims` for each gateway that it names, up to the first conflict.
std::optional<ClaimConflict> add_named_claims(std::map<std::string, GatewayClaims>& claims,
                                              const proto::AttachmentSpec& spec,
                                              const std::string& owner);

inline uint32_t get_queue_delay_ms(const proto::AttachmentSpec& spec) {
  constexpr uint32_t kDefaultQueueDelayMs = 5;
  return spec.has_queue_delay_ms()            ? spec.queue_delay_ms()
         : spec.has_tap() || spec.has_vxlan() ? kDefaultQueueDelayMs
                                              : 0;
}

}  // namespace zinnia
