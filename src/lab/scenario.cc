#include "lab/scenario.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>

#include "bpf_linker/program_files.h"
#include "config/yaml_message.h"
#include "lab/cpu_reservation.h"
#include "lab/event_validation.h"
#include "lab/field_error.h"
#include "lab/rate_search.h"
#include "lab/status_macros.h"
#include "lab/wait.h"
#include "spec/shard_names.h"
#include "spec/slice_validation.h"
#include "traffic/profile.h"
#include "transport/cpu_affinity.h"

namespace zinnia::lab {
namespace {

constexpr Duration kDefaultTimeout = 120s;
// Packets carry tenant IDs below 4,096, and each creation of a slice takes a new one.
constexpr size_t kMaxTenantCount = 4095;

// Replaces each pattern with its matches, in turn.
class PatternResolver {
 public:
  explicit PatternResolver(const std::vector<NodeSpec>& nodes) : nodes_(nodes) {}

  absl::Status resolve_slice(proto::SliceSpec& slice, const std::string& path) {
    for (int index = 0; index < slice.attachments_size(); ++index) {
      ZINNIA_RETURN_IF_ERROR(
          resolve_pattern("gateway", NodeSpec::Kind::kGateway, &NodeSpec::name,
                          *slice.mutable_attachments(index)->mutable_gateway(),
                          absl::StrCat(path, ".attachments[", index, "].gateway")));
      ZINNIA_RETURN_IF_ERROR(
          resolve_gateways(*slice.mutable_attachments(index),
                           absl::StrCat(path, ".attachments[", index, "].gateways")));
    }
    for (int index = 0; index < slice.vswitches_size(); ++index) {
      proto::VSwitchSpec& vswitch = *slice.mutable_vswitches(index);
      const std::string prefix = absl::StrCat(path, ".vswitches[", index, "].");
      ZINNIA_RETURN_IF_ERROR(resolve_pattern("site", NodeSpec::Kind::kSwitch, &NodeSpec::site,
                                             *vswitch.mutable_site(), prefix + "site"));
      ZINNIA_RETURN_IF_ERROR(resolve_pattern("switch", NodeSpec::Kind::kSwitch, &NodeSpec::name,
                                             *vswitch.mutable_initial_switch(),
                                             prefix + "initial_switch"));
    }
    return absl::OkStatus();
  }

 private:
  struct Matches {
    std::vector<std::string> names;
    size_t use_count = 0;
  };

  // A pattern stands for all its matches, of which each in turn comes first.
  absl::Status resolve_gateways(proto::AttachmentSpec& attachment, const std::string& path) {
    for (const std::string& pattern : std::exchange(*attachment.mutable_gateways(), {})) {
      std::string first = pattern;
      ZINNIA_RETURN_IF_ERROR(
          resolve_pattern("gateway", NodeSpec::Kind::kGateway, &NodeSpec::name, first, path));
      attachment.add_gateways(first);
      for (const std::string& name : matches_[{"gateway", pattern}].names) {
        if (name != first) {
          attachment.add_gateways(name);
        }
      }
    }
    return absl::OkStatus();
  }

  absl::Status resolve_pattern(const std::string& noun, NodeSpec::Kind kind,
                               std::string NodeSpec::* field, std::string& pattern,
                               const std::string& path) {
    if (pattern.empty()) {
      return absl::OkStatus();
    }
    Matches& matches = matches_[{noun, pattern}];
    if (matches.names.empty()) {
      std::set<std::string> seen;
      for (const NodeSpec& node : nodes_) {
        if (node.kind == kind && matches_pattern(pattern, node.*field) &&
            seen.insert(node.*field).second) {
          matches.names.push_back(node.*field);
        }
      }
    }
    if (matches.names.empty()) {
      return make_field_error(path, absl::StrCat("no ", noun, " matches '", pattern, "'"));
    }
    pattern = matches.names[matches.use_count++ % matches.names.size()];
    return absl::OkStatus();
  }

  const std::vector<NodeSpec>& nodes_;
  std::map<std::pair<std::string, std::string>, Matches> matches_;
};

absl::Status validate_slice_without_sockets(proto::SliceSpec slice) {
  for (int index = 0; index < slice.attachments_size(); ++index) {
    const proto::AttachmentSpec& attachment = slice.attachments(index);
    if (!attachment.has_tap() && !attachment.has_vxlan() && attachment.stream().listen().empty()) {
      slice.mutable_attachments(index)->mutable_stream()->set_listen(absl::StrCat("unix:/", index));
    }
  }
  return validate_slice(slice);
}

absl::Status resolve_paths(proto::Tenant& tenant, const std::string& path) {
  const auto& attachments = tenant.slice().attachments();
  if (tenant.paths().empty()) {
    if (attachments.size() < 2) {
      return make_field_error(path + ".traffic", "traffic needs a slice with two attachments");
    }
    proto::TrafficPath& traffic_path = *tenant.add_paths();
    traffic_path.set_client(attachments.begin()->name());
    traffic_path.set_server(attachments.rbegin()->name());
  }
  for (int index = 0; index < tenant.paths_size(); ++index) {
    for (const std::string& name : {tenant.paths(index).client(), tenant.paths(index).server()}) {
      if (std::ranges::count(attachments, name, &proto::AttachmentSpec::name) == 0) {
        return make_field_error(absl::StrCat(path, ".paths[", index, "]"),
                                absl::StrCat("the slice has no attachment named '", name, "'"));
      }
    }
  }
  return absl::OkStatus();
}

absl::Status add_tenants(const proto::Tenant& group, const std::string& path,
                         PatternResolver& resolver, Scenario& scenario) {
  std::vector<proto::Tenant>& tenants = scenario.tenants;
  const size_t count = std::max(group.count(), 1U);
  if (tenants.size() + count > kMaxTenantCount) {
    return make_field_error(path, absl::StrCat("the limit is ", kMaxTenantCount, " tenants"));
  }
  for (size_t copy = 0; copy < count; ++copy) {
    proto::Tenant tenant = group;
    proto::SliceSpec& slice = *tenant.mutable_slice();
    if (group.count() > 0) {
      slice.set_name(absl::StrCat(slice.name(), copy + 1));
    }
    if (std::ranges::any_of(tenants, [&](const proto::Tenant& other) {
          return other.slice().name() == slice.name();
        })) {
      return make_field_error(path + ".slice.name", "the name " + slice.name() + " is used twice");
    }
    add_default_links(slice);
    ZINNIA_RETURN_IF_ERROR(resolver.resolve_slice(slice, path + ".slice"));
    ZINNIA_RETURN_IF_ERROR(
        nest_field_error(path + ".slice", validate_slice_without_sockets(slice)));
    if (tenant.has_traffic()) {
      ZINNIA_RETURN_IF_ERROR(resolve_paths(tenant, path));
      if (group.has_zipf_exponent()) {
        const double share = traffic::compute_zipf_share(copy, count, group.zipf_exponent());
        scenario.traffic_shares[slice.name()] = share;
        *tenant.mutable_traffic() = traffic::scale_profile(group.traffic(), share);
      }
      ZINNIA_RETURN_IF_ERROR(
          nest_field_error(path + ".traffic", traffic::validate_profile(tenant.traffic())));
    }
    tenants.push_back(std::move(tenant));
  }
  return absl::OkStatus();
}

absl::Status embed_programs(const std::filesystem::path& directory, proto::Scenario& file) {
  for (int index = 0; index < file.tenants_size(); ++index) {
    ZINNIA_RETURN_IF_ERROR(nest_field_error(
        absl::StrCat("tenants[", index, "].slice"),
        bpf::embed_modules(directory, *file.mutable_tenants(index)->mutable_slice())));
  }
  for (int index = 0; index < file.events_size(); ++index) {
    if (file.events(index).has_update()) {
      ZINNIA_RETURN_IF_ERROR(nest_field_error(
          absl::StrCat("events[", index, "].update"),
          bpf::embed_modules(directory, *file.mutable_events(index)->mutable_update())));
    }
  }
  return absl::OkStatus();
}

absl::Status expand_scenario(Scenario& scenario) {
  proto::Scenario& file = scenario.file;
  ZINNIA_RETURN_IF_ERROR(validate_seconds("warmup_s", file.warmup_s()));
  ZINNIA_RETURN_IF_ERROR(validate_seconds("duration_s", file.duration_s()));
  ZINNIA_RETURN_IF_ERROR(validate_seconds("timeout_s", file.timeout_s()));
  scenario.timeout = file.timeout_s() > 0 ? from_seconds(file.timeout_s()) : kDefaultTimeout;
  // Idle flows age during this wait, so it is short unless the machine may stall for long.
  scenario.delivery_timeout =
      3s + std::min<Duration>(file.topology().failure_timeout_ms() * 1ms, 10s);
  ZINNIA_ASSIGN_OR_RETURN(scenario.nodes, expand_topology(file.topology()));
  auto cpus = parse_cpu_set(file.topology().traffic_cpus(), get_allowed_cpus());
  if (!cpus.ok()) {
    return make_field_error("topology.traffic_cpus", std::string(cpus.status().message()));
  }
  scenario.traffic_cpus = *std::move(cpus);
  ZINNIA_ASSIGN_OR_RETURN(scenario.network, plan_network(file, scenario.nodes));
  reserve_packet_cpus(scenario, get_allowed_cpus());

  PatternResolver resolver(scenario.nodes);
  for (int index = 0; index < file.tenants_size(); ++index) {
    ZINNIA_RETURN_IF_ERROR(
        add_tenants(file.tenants(index), absl::StrCat("tenants[", index, "]"), resolver, scenario));
  }
  for (int index = 0; index < file.events_size(); ++index) {
    if (file.events(index).has_update()) {
      proto::SliceSpec& slice = *file.mutable_events(index)->mutable_update();
      add_default_links(slice);
      ZINNIA_RETURN_IF_ERROR(nest_field_error(absl::StrCat("events[", index, "].update"),
                                              validate_slice_without_sockets(slice)));
    }
  }
  ZINNIA_RETURN_IF_ERROR(validate_rate_search(scenario));
  return validate_events(scenario);
}

std::vector<std::string> list_possible_shard_names(const proto::VSwitchSpec& vswitch) {
  std::vector<std::string> names(vswitch.sharding().max_shards());
  for (uint32_t index = 0; index < names.size(); ++index) {
    names[index] = format_shard_name(vswitch.name(), index);
  }
  return names;
}

}  // namespace

absl::StatusOr<Scenario> parse_scenario(std::string_view text, const std::string& file_name) {
  Scenario scenario;
  ZINNIA_ASSIGN_OR_RETURN(const SourceMap lines,
                          parse_yaml_message(text, file_name, scenario.file));
  ZINNIA_RETURN_IF_ERROR(lines.locate_error(
      embed_programs(std::filesystem::path(file_name).parent_path(), scenario.file)));
  ZINNIA_RETURN_IF_ERROR(lines.locate_error(expand_scenario(scenario)));
  return scenario;
}

absl::StatusOr<Scenario> load_scenario(const std::string& path) {
  ZINNIA_ASSIGN_OR_RETURN(const std::string text, read_yaml_file(path));
  return parse_scenario(text, path);
}

void add_default_links(proto::SliceSpec& slice) {
  if (!slice.links().empty() || slice.attachments_size() != 2) {
    return;
  }
  proto::LinkSpec* link = slice.add_links();
  link->set_from(slice.attachments(0).name());
  for (const proto::VSwitchSpec& vswitch : slice.vswitches()) {
    link->set_to(vswitch.name() + ".inside");
    link = slice.add_links();
    link->set_from(vswitch.name() + ".outside");
  }
  link->set_to(slice.attachments(1).name());
}

VSwitchName parse_vswitch_name(const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, absl::MaxSplits('/', 1));
  return {parts.first, parts.second};
}

std::vector<VSwitchName> list_matching_vswitches(const VSwitchName& pattern,
                                                 const proto::SliceSpec& slice) {
  std::vector<VSwitchName> matches;
  for (const proto::VSwitchSpec& vswitch : slice.vswitches()) {
    for (const std::string& name : is_shard_name(pattern.vswitch)
                                       ? list_possible_shard_names(vswitch)
                                       : std::vector{vswitch.name()}) {
      if (matches_pattern(pattern.slice, slice.name()) && matches_pattern(pattern.vswitch, name)) {
        matches.push_back({slice.name(), pattern.vswitch.empty() ? "" : name});
      }
    }
  }
  return matches;
}

std::vector<const proto::Event*> list_actions(const proto::Scenario& file) {
  std::vector<const proto::Event*> actions;
  for (const proto::Event& event : file.events()) {
    actions.push_back(&event);
    actions.insert(actions.end(), event.cycle().pointer_begin(), event.cycle().pointer_end());
  }
  return actions;
}

const proto::Event::Fault* find_fault(const proto::Event& event) {
  switch (event.action_case()) {
    case proto::Event::kKill:
      return &event.kill();
    case proto::Event::kPause:
      return &event.pause();
    case proto::Event::kRestart:
      return &event.restart();
    case proto::Event::kCrash:
      return &event.crash();
    case proto::Event::kPartition:
      return &event.partition();
    case proto::Event::kImpair:
      return &event.impair();
    default:
      return nullptr;
  }
}

}  // namespace zinnia::lab
