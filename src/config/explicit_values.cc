#include "config/explicit_values.h"

#include <fmt/core.h>

#include "config/scalar_text.h"

namespace zinnia {
namespace {

using google::protobuf::FieldDescriptor;

constexpr std::string_view kUseDefault = "use the default";
constexpr std::string_view kSetNoLimit = "set no limit";
constexpr std::string_view kLetControllerChoose = "let the controller choose";

// Empty if `field` is not listed.
std::string_view find_omission_effect(const FieldDescriptor& field) {
  const auto entry = get_omission_effects().find(
      std::string_view(field.full_name()).substr(field.file()->package().size() + 1));
  return entry == get_omission_effects().end() ? "" : entry->second;
}

// Such a key has no value when its last limit is commented out.
bool is_limit_message(const FieldDescriptor& field) {
  const auto* type = field.message_type();
  return type != nullptr && (type->name() == "PolicerLimit" || type->name() == "SliceLimits" ||
                             type->name() == "Contract");
}

absl::Status make_value_error(const FieldDescriptor& field, std::string_view value) {
  return absl::InvalidArgumentError(
      fmt::format("{} is not allowed; give another value, or omit the key to {}", value,
                  is_nonempty_field(field) ? find_omission_effect(field) : kUseDefault));
}

}  // namespace

const std::map<std::string_view, std::string_view>& get_omission_effects() {
  static const std::map<std::string_view, std::string_view> effects{
      // Slices.
      {"SliceSpec.backups", kUseDefault},
      {"SliceSpec.max_rtt_ms", kSetNoLimit},
      {"SliceLimits.packets_per_s", kUseDefault},
      {"SliceLimits.bits_per_s", kUseDefault},
      {"SliceLimits.flows", kUseDefault},
      {"SliceLimits.memory_bytes", kUseDefault},
      {"SliceLimits.new_flows_per_s", kUseDefault},
      {"SliceLimits.fragment_bytes", kUseDefault},
      {"SliceLimits.program_cpu", "permit no programs"},
      {"SliceLimits.program_instructions", kUseDefault},
      {"SliceLimits.program_bytes", kUseDefault},
      {"ProgramTableSpec.entries", "let the program write the map"},
      {"AttachmentSpec.gateways", "use `gateway` or `site`"},
      {"AttachmentSpec.site", "use `gateway` or `gateways`"},
      {"VxlanAttachment.floating_interface", "listen on a fixed address"},
      {"AttachmentSpec.addresses", "bridge every frame"},
      {"AttachmentSpec.mac_address", kUseDefault},
      {"AttachmentSpec.mtu", kUseDefault},
      {"Contract.committed_bits_per_s", "derive it from committed_packets_per_s"},
      {"Contract.committed_packets_per_s", "derive it from committed_bits_per_s"},
      {"Contract.peak_bits_per_s", "use limits.bits_per_s"},
      {"Contract.weight", kUseDefault},
      {"Contract.max_delay_ms", kSetNoLimit},
      {"StreamAttachment.peers", "accept the first client of a loopback socket"},
      {"VxlanAttachment.listen", "listen on every address"},
      {"VxlanAttachment.mtu", kUseDefault},
      {"VSwitchSpec.site", "allow every site"},
      {"VSwitchSpec.initial_switch", kLetControllerChoose},
      {"VSwitchSpec.initial_backups", kLetControllerChoose},
      {"FirewallRule.source", "match every address"},
      {"FirewallRule.destination", "match every address"},
      {"FirewallRule.source_ports", "match every port"},
      {"FirewallRule.destination_ports", "match every port"},
      // Other requests, and the configuration file of `zinnia`.
      {"OperationRequest.copy_bytes_per_s", kUseDefault},
      {"MoveRequest.backups", kLetControllerChoose},
      {"DrainRequest.to_sites", "allow every other site"},
      {"ReshardRequest.vswitch", "select the only vswitch with `sharding`"},
      {"ReshardRequest.shards", "add or remove one shard"},
      {"RecoverRequest.vswitch", "select every vswitch"},
      {"AcknowledgeRequest.vswitch", "select every vswitch"},
      {"SiteScope.site", "select every site"},
      {"ConsolidateRequest.site", "select every site"},
      {"PlannerSettings.SiteRtt.rtt_ms", "remove the entry"},
      {"PlannerSettings.site_rtts", "keep the entries"},
      {"PlannerSettings.SiteLink.bits_per_s", "remove the entry"},
      {"PlannerSettings.site_links", "keep the entries"},
      {"CaptureRequest.attachment", "select every attachment"},
      {"CaptureRequest.snap_length", "keep whole frames"},
      {"CliConfig.tls_directory", kUseDefault},
      // Scenarios.
      {"Scenario.timeout_s", kUseDefault},
      {"Event.Reshard.shards", "add or remove one shard"},
      {"RateSearch.trials", kUseDefault},
      {"RateSearch.max_p99_ms", kUseDefault},
      {"Topology.mtu", kUseDefault},
      {"Topology.failure_timeout_ms", kUseDefault},
      {"Topology.Controllers.count", kUseDefault},
      {"Topology.Switches.count", kUseDefault},
      {"Topology.Switches.cpus_per_switch", "use every CPU of `cpus`"},
      {"Topology.Machines.count", kUseDefault},
      {"Topology.Sites.count", kUseDefault},
      {"Topology.Link.bits_per_s", kSetNoLimit},
      {"Topology.Link.queue_ms", kUseDefault},
      {"Topology.Link.mtu", kSetNoLimit},
      {"Impairment.bits_per_s", kSetNoLimit},
      {"Impairment.queue_ms", kUseDefault},
      {"Impairment.mtu", kSetNoLimit},
      {"Tenant.count", kUseDefault},
      {"Target.count", kUseDefault},
      {"Event.repeat", kUseDefault},
      {"Event.concurrency", kUseDefault},
      {"Event.Move.copy_bytes_per_s", kUseDefault},
      {"Event.Fault.duration_s", kUseDefault},
      {"Event.Fault.channels", "select every channel"},
      {"TrafficProfile.short_flow_lifetime_s", kUseDefault},
      {"TrafficProfile.server_count", kUseDefault},
      {"TrafficProfile.server_port", kUseDefault},
      {"TrafficProfile.setup_packets_per_s", kUseDefault},
      {"TrafficProfile.warm_up_window", kUseDefault},
      {"FrameSize.weight", kUseDefault},
      {"TrafficPath.weight", kUseDefault},
  };
  return effects;
}

bool is_nonempty_field(const FieldDescriptor& field) {
  return !find_omission_effect(field).empty();
}

bool is_nullable_field(const FieldDescriptor& field) {
  return !is_nonempty_field(field) && !is_limit_message(field) &&
         (field.is_repeated() || field.message_type() != nullptr ||
          (field.cpp_type() == FieldDescriptor::CPPTYPE_STRING && !field.has_presence()));
}

absl::Status check_null_value(const FieldDescriptor& field) {
  return is_nullable_field(field) ? absl::OkStatus()
                                  : make_value_error(field, "a key without a value");
}

absl::Status check_empty_list(const FieldDescriptor& field) {
  return is_nonempty_field(field) ? make_value_error(field, "an empty list") : absl::OkStatus();
}

absl::Status check_scalar_value(const FieldDescriptor& field, const std::string& text) {
  const bool is_string = field.cpp_type() == FieldDescriptor::CPPTYPE_STRING;
  return (is_string ? text.empty() : parse_number(text) == 0) && is_nonempty_field(field)
             ? make_value_error(field, is_string ? "an empty string" : "0")
             : absl::OkStatus();
}

}  // namespace zinnia
