#include "spec/slice_validation.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/protocol.h"
#include "base/suggestion.h"
#include "function/router/router_settings.h"
#include "function/sharding/steering_derivation.h"
#include "function/validation.h"
#include "shard/steering.h"
#include "spec/attachment_spec.h"
#include "spec/contract.h"
#include "spec/link_end.h"
#include "spec/program_validation.h"
#include "spec/slice_defaults.h"

namespace zinnia {
namespace {

// Each link has its own queues, and its cursors are in every checkpoint.
constexpr int kMaxLinksPerVSwitch = 240;
// Runs every check and keeps the first error.
class SliceValidator {
 public:
  explicit SliceValidator(const proto::SliceSpec& slice) : slice_(slice) {}

  absl::Status validate() {
    check_settings();
    if (!status_.ok()) {
      return status_;
    }
    for (int index = 0; index < slice_.attachments_size(); ++index) {
      check_attachment(fmt::format("attachments[{}]", index), slice_.attachments(index));
    }
    for (int index = 0; index < slice_.vswitches_size(); ++index) {
      check_vswitch(fmt::format("vswitches[{}]", index), slice_.vswitches(index));
    }
    for (int index = 0; index < slice_.links_size() && status_.ok(); ++index) {
      check_link(fmt::format("links[{}]", index), slice_.links(index));
    }
    check_connectivity();
    return status_;
  }

 private:
  struct Endpoint {
    std::string path;
    // Empty for an attachment.
    std::vector<std::string> ports;
    std::vector<std::string> neighbors;
    uint64_t link_count = 0;
  };

  void add_error(const std::string& path, const std::string& cause) {
    status_.Update(absl::InvalidArgumentError(path + ": " + cause));
  }

  void add_status(const std::string& path, const absl::Status& status) {
    if (!status.ok()) {
      add_error(path, std::string(status.message()));
    }
  }

  void check_optional_name(const std::string& path, const std::string& name) {
    if (!name.empty()) {
      add_status(path, validate_name(name));
    }
  }

  void check_maximum(const std::string& path, uint64_t value, uint64_t maximum,
                     std::string_view unit = "") {
    if (value > maximum) {
      add_error(path, fmt::format("{}{} is above the maximum of {}", value, unit, maximum));
    }
  }

  void check_settings() {
    add_status("name", validate_name(slice_.name()));
    check_maximum("description", slice_.description().size(), kMaxDescriptionBytes, " bytes");
    check_maximum("backups", slice_.backups(), kMaxBackups);
    check_maximum("limits.packets_per_s", slice_.limits().packets_per_s(), kMaxSlicePacketsPerS);
    check_maximum("limits.bits_per_s", slice_.limits().bits_per_s(), kMaxSliceBitsPerS);
    check_maximum("limits.flows", slice_.limits().flows(), kMaxSliceFlows);
    check_maximum("limits.fragment_bytes", slice_.limits().fragment_bytes(), kMaxFragmentBytes);
    check_maximum("attachments", slice_.attachments_size(), kMaxAttachmentsPerSlice, " items");
    check_maximum("vswitches", slice_.vswitches_size(), kMaxVSwitchesPerSlice, " items");
    // The API returns the slice with its defaults, and must accept that again.
    with_defaults_ = slice_;
    apply_defaults(with_defaults_);
    check_maximum("slice", with_defaults_.ByteSizeLong(), kMaxSliceBytes, " encoded bytes");
    status_.Update(validate_program_limits(slice_));
    if (slice_.vswitches().empty()) {
      add_error("vswitches", "a slice needs at least one vswitch");
    }
  }

  void add_endpoint(const std::string& path, const std::string& name,
                    std::vector<std::string> ports) {
    add_status(path + ".name", validate_name(name));
    const auto [first, is_new] = endpoints_.emplace(name, Endpoint{path, std::move(ports)});
    if (!is_new) {
      add_error(path + ".name",
                fmt::format("\"{}\" is already the name of {}", name, first->second.path));
    }
  }

  void check_gateways(const std::string& path, const proto::AttachmentSpec& attachment) {
    const bool is_floating = !attachment.vxlan().floating_interface().empty();
    if (!is_movable(attachment)) {
      add_status(path + ".gateway", validate_name(attachment.gateway()));
      if (is_floating) {
        add_error(path + ".vxlan.floating_interface",
                  "a floating address needs `gateways` or `site`");
      }
      return;
    }
    const auto& names = attachment.gateways();
    if (!attachment.gateway().empty() || (!names.empty() && !attachment.site().empty())) {
      add_error(path, "expected only one of gateway, gateways and site");
    }
    if (attachment.all_active() && attachment.has_stream() && attachment.queue_delay_ms() != 0) {
      add_error(path + ".queue_delay_ms", "must be 0 with `all_active` on a stream");
    }
    check_optional_name(path + ".site", attachment.site());
    if (std::cmp_greater(names.size(), kMaxGatewayCount)) {
      add_error(path + ".gateways", fmt::format("{} gateways is above the maximum of {}",
                                                names.size(), kMaxGatewayCount));
    }
    for (int index = 0; index < names.size() && status_.ok(); ++index) {
      const std::string item_path = fmt::format("{}.gateways[{}]", path, index);
      add_status(item_path, validate_name(names[index]));
      if (std::count(names.begin(), names.begin() + index, names[index]) != 0) {
        add_error(item_path, fmt::format("gateway {} is listed twice", names[index]));
      }
    }
    if (attachment.has_tap()) {
      add_error(path + ".tap", "a TAP device belongs to one machine; name one `gateway`");
    } else if (attachment.has_vxlan() && !is_floating && !attachment.all_active()) {
      add_error(path + ".vxlan",
                "several gateways need a floating address: set `listen` and `floating_interface`, "
                "or use `all_active`");
    }
    for (const proto::LinkSpec& link : slice_.links()) {
      if ((link.from() == attachment.name() || link.to() == attachment.name()) &&
          (link.from() + link.to()).find('.') == std::string::npos) {
        add_error(path, "several gateways need a link to a vswitch, which decides their takeovers");
      }
    }
  }

  void check_all_active(const std::string& path, const proto::AttachmentSpec& attachment) {
    if (attachment.has_tap()) {
      add_error(path,
                "a TAP device belongs to one machine; only `stream` and `vxlan` can have lanes");
    } else if (!is_movable(attachment)) {
      add_error(path, "lanes need `gateways` or `site` instead of `gateway`");
    } else if (!attachment.has_vxlan() && !attachment.addresses().empty()) {
      add_error(path,
                "stream lanes share no neighbor table, so the attachment cannot have `addresses`");
    }
  }

  void check_attachment(const std::string& path, const proto::AttachmentSpec& attachment) {
    add_endpoint(path, attachment.name(), {});
    if (attachment.all_active()) {
      check_all_active(path + ".all_active", attachment);
    }
    check_gateways(path, attachment);
    check_maximum(path + ".queue_delay_ms", attachment.queue_delay_ms(), kMaxQueueDelayMs, "");
    if (attachment.kind_case() == proto::AttachmentSpec::KIND_NOT_SET) {
      add_error(path, "the attachment has no kind; expected stream, tap or vxlan");
    }
    const auto add_field_error = [&](const std::string& message) {
      status_.Update(absl::InvalidArgumentError(path + "." + message));
    };
    const absl::StatusOr<AttachmentClaim> claim = parse_claim(attachment);
    if (!claim.ok()) {
      add_field_error(std::string(claim.status().message()));
    } else if (const auto conflict =
                   status_.ok() ? add_named_claims(claims_, attachment, path) : std::nullopt) {
      add_field_error(conflict->description);
    }
    if (const absl::Status status = require_stream_peers(attachment.stream()); !status.ok()) {
      add_field_error(std::string(status.message()));
    }
    if (const absl::Status status = attachment.has_contract()
                                        ? validate_contract(with_defaults_, attachment)
                                        : absl::OkStatus();
        !status.ok()) {
      add_field_error(std::string(status.message()));
    }
    if (const auto routing = parse_routing_config(attachment, 0); !routing.ok()) {
      add_field_error(std::string(routing.status().message()));
    }
  }

  void check_sharding(const std::string& path, const proto::ShardingSpec& sharding) {
    for (const auto& [key, count] : {std::pair(".min_shards", sharding.min_shards()),
                                     std::pair(".max_shards", sharding.max_shards())}) {
      if (count == 0) {
        add_error(path + key, fmt::format("a number from 1 to {} is required", kMaxShardCount));
      }
      check_maximum(path + key, count, kMaxShardCount);
    }
    if (sharding.max_shards() < sharding.min_shards()) {
      add_error(path + ".max_shards", fmt::format("{} is below min_shards {}",
                                                  sharding.max_shards(), sharding.min_shards()));
    }
    extra_shard_count_ += std::max(sharding.max_shards(), 1U) - 1;
    check_maximum(path + ".max_shards", slice_.vswitches_size() + extra_shard_count_,
                  kMaxVSwitchesPerSlice, " shards and unsharded vswitches in the slice");
  }

  void check_peer_shards(const std::string& path, const LinkEnd& end, const LinkEnd& peer) {
    const auto vswitch =
        std::ranges::find(slice_.vswitches(), peer.endpoint, &proto::VSwitchSpec::name);
    const bool is_sharded = vswitch != slice_.vswitches().end() && vswitch->has_sharding();
    uint64_t& link_count = endpoints_.at(end.endpoint).link_count;
    const bool has_lanes = std::ranges::any_of(slice_.attachments(), [&](const auto& other) {
      return other.all_active() && other.name() == peer.endpoint;
    });
    // As many lanes again may be draining.
    const uint64_t lane_count = has_lanes ? 2 * kMaxGatewayCount : 1;
    link_count += is_sharded ? vswitch->sharding().max_shards() : lane_count;
    check_maximum(
        path, link_count, kMaxLinksPerVSwitch,
        fmt::format(" links of \"{}\", with one to each shard and 16 for lanes,", end.endpoint));
    // A gateway's handoff and takeover cover one link.
    const auto attachment =
        std::ranges::find(slice_.attachments(), end.endpoint, &proto::AttachmentSpec::name);
    if (is_sharded && attachment != slice_.attachments().end() && is_movable(*attachment) &&
        !attachment->all_active()) {
      add_error(path,
                fmt::format("attachment \"{}\" moves between gateways, and cannot be linked to the "
                            "sharded vswitch \"{}\"; set `all_active`, or name one `gateway`",
                            end.endpoint, peer.endpoint));
    }
  }

  void check_vswitch(const std::string& path, const proto::VSwitchSpec& vswitch) {
    add_endpoint(path, vswitch.name(), get_port_names(vswitch));
    check_optional_name(path + ".site", vswitch.site());
    check_optional_name(path + ".initial_switch", vswitch.initial_switch());
    const int backup_count = slice_.backups() == 0 ? kDefaultBackups : slice_.backups();
    check_maximum(path + ".initial_backups", vswitch.initial_backups_size(), backup_count,
                  " items");
    std::set<std::string> switches{vswitch.initial_switch()};
    for (int index = 0; index < vswitch.initial_backups_size(); ++index) {
      const std::string backup_path = fmt::format("{}.initial_backups[{}]", path, index);
      const std::string& name = vswitch.initial_backups(index);
      add_status(backup_path, validate_name(name));
      if (!switches.insert(name).second) {
        add_error(backup_path, fmt::format("switch \"{}\" is already named for a replica", name));
      }
    }
    check_maximum(path + ".functions", vswitch.functions_size(), kMaxFunctionsPerVSwitch, " items");
    std::set<std::string> function_names;
    for (int index = 0; index < vswitch.functions_size() && status_.ok(); ++index) {
      const std::string function_path = fmt::format("{}.functions[{}]", path, index);
      const proto::FunctionSpec& function = vswitch.functions(index);
      check_optional_name(function_path + ".name", function.name());
      if (const auto error = validate_function(function)) {
        add_error(function_path + (error->path.empty() ? "" : ".") + error->path, error->message);
      }
      for (int service = 0; service < function.load_balancer().services_size(); ++service) {
        check_optional_name(
            fmt::format("{}.load_balancer.services[{}].name", function_path, service),
            function.load_balancer().services(service).name());
      }
      if (function.has_router()) {
        check_router(function_path + ".router", vswitch, index);
      }
      if (const std::string name = get_function_name(function);
          !function_names.insert(name).second) {
        add_error(function_path + ".name",
                  fmt::format("two functions are named \"{}\"; give each its own name", name));
      }
    }
    if (vswitch.has_sharding() && status_.ok()) {
      check_sharding(path + ".sharding", vswitch.sharding());
      proto::Steering steering;
      if (const auto error =
              derive_steering(vswitch.functions(), vswitch.sharding().max_shards(), steering)) {
        add_error(path + "." + error->path, error->message);
      }
    }
  }

  void check_router(const std::string& path, const proto::VSwitchSpec& vswitch, int index) {
    const proto::RouterSpec& router = vswitch.functions(index).router();
    if (index + 1 != vswitch.functions_size()) {
      add_error(path, "a router must be the last function of its vswitch");
    }
    bool has_inside_port = false;
    for (int port = 0; port < router.ports_size(); ++port) {
      const std::string& name = router.ports(port).name();
      add_status(fmt::format("{}.ports[{}].name", path, port), validate_name(name));
      has_inside_port |= name == "inside";
    }
    if (index > 0 && !has_inside_port) {
      add_error(path + ".ports",
                "the functions before a router lie on its port \"inside\", which is missing");
    }
    route_prefix_count_ += count_route_prefixes(router);
    check_maximum(path + ".routes", route_prefix_count_, kMaxRoutePrefixCount,
                  " prefixes in all routers");
  }

  // Records that the field at `path` links the port or attachment `text`.
  absl::StatusOr<LinkEnd> claim_link_end(const std::string& path, const std::string& text) {
    absl::StatusOr<LinkEnd> end = parse_link_end(text);
    if (!end.ok()) {
      return end;
    }
    const auto endpoint = endpoints_.find(end->endpoint);
    if (endpoint == endpoints_.end()) {
      std::vector<std::string> names;
      names.reserve(endpoints_.size());
      for (const auto& [name, unused] : endpoints_) {
        names.push_back(name);
      }
      return absl::InvalidArgumentError(fmt::format("unknown attachment or vswitch \"{}\"; {}",
                                                    end->endpoint,
                                                    suggest_name(end->endpoint, names)));
    }
    const std::vector<std::string>& ports = endpoint->second.ports;
    if (ports.empty() && !end->port.empty()) {
      return absl::InvalidArgumentError(
          fmt::format("attachment \"{0}\" has no ports; write \"{0}\"", end->endpoint));
    }
    if (!ports.empty() && end->port.empty()) {
      return absl::InvalidArgumentError(
          fmt::format("vswitch \"{0}\" needs a port, such as \"{0}.{1}\"", text, ports.front()));
    }
    if (!ports.empty() && std::ranges::find(ports, end->port) == ports.end()) {
      return absl::InvalidArgumentError(fmt::format("vswitch \"{}\" has no port \"{}\"; {}",
                                                    end->endpoint, end->port,
                                                    suggest_name(end->port, ports)));
    }
    if (const auto [first, is_new] = link_paths_.emplace(*end, path); !is_new) {
      return absl::InvalidArgumentError(
          fmt::format("\"{}\" is already linked by {}", text, first->second));
    }
    return end;
  }

  void check_link(const std::string& path, const proto::LinkSpec& link) {
    const absl::StatusOr<LinkEnd> from = claim_link_end(path + ".from", link.from());
    const absl::StatusOr<LinkEnd> to = claim_link_end(path + ".to", link.to());
    add_status(path + ".from", from.status());
    add_status(path + ".to", to.status());
    if (!from.ok() || !to.ok()) {
      return;
    }
    if (from->is_attachment() && to->is_attachment()) {
      add_error(path, "a link cannot join two attachments; put a vswitch between them");
    }
    if (from->endpoint == to->endpoint) {
      add_error(path, fmt::format("a link cannot join vswitch \"{}\" to itself", to->endpoint));
    }
    check_peer_shards(path, *from, *to);
    check_peer_shards(path, *to, *from);
    endpoints_.at(from->endpoint).neighbors.push_back(to->endpoint);
    endpoints_.at(to->endpoint).neighbors.push_back(from->endpoint);
  }

  void check_connectivity() {
    std::vector<std::string> pending_names;
    for (const auto& [name, endpoint] : endpoints_) {
      if (endpoint.ports.empty()) {
        pending_names.push_back(name);
      }
      if (endpoint.ports.empty() && endpoint.neighbors.empty()) {
        add_error(endpoint.path, fmt::format("attachment \"{}\" is in no link", name));
      }
      for (const std::string& port : endpoint.ports) {
        if (const LinkEnd end{name, port}; !link_paths_.contains(end)) {
          add_error(endpoint.path, fmt::format("port \"{}\" is in no link", format_link_end(end)));
        }
      }
    }
    std::set<std::string> reachable_names;
    while (!pending_names.empty()) {
      const std::string name = std::move(pending_names.back());
      pending_names.pop_back();
      if (reachable_names.insert(name).second) {
        std::ranges::copy(endpoints_.at(name).neighbors, std::back_inserter(pending_names));
      }
    }
    for (const auto& [name, endpoint] : endpoints_) {
      if (!reachable_names.contains(name)) {
        add_error(endpoint.path, fmt::format("no attachment can reach vswitch \"{}\"", name));
      }
    }
  }

  const proto::SliceSpec& slice_;
  proto::SliceSpec with_defaults_;
  absl::Status status_;
  int route_prefix_count_ = 0;
  uint64_t extra_shard_count_ = 0;
  std::map<std::string, Endpoint> endpoints_;
  // The values are the field paths of the first use.
  std::map<LinkEnd, std::string> link_paths_;
  // By gateway.
  std::map<std::string, GatewayClaims> claims_;
};

}  // namespace

absl::Status validate_name(std::string_view name) {
  if (name.empty()) {
    return absl::InvalidArgumentError("a name is required");
  }
  if (name.size() > kMaxNameLength) {
    return absl::InvalidArgumentError(
        fmt::format("the name has {} bytes; the maximum is {}", name.size(), kMaxNameLength));
  }
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  };
  if (!absl::ascii_isalnum(name.front()) || !std::ranges::all_of(name, is_allowed)) {
    return absl::InvalidArgumentError(fmt::format(
        "invalid name \"{}\": use letters, digits, - and _, and start with a letter or digit",
        name));
  }
  return absl::OkStatus();
}

absl::Status validate_slice(const proto::SliceSpec& slice) {
  return SliceValidator(slice).validate();
}

}  // namespace zinnia
