#include "lab/network_plan.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <map>

#include "lab/field_error.h"
#include "lab/scenario.h"
#include "lab/status_macros.h"
#include "transport/cpu_affinity.h"

namespace zinnia::lab {
namespace {

constexpr double kMaxDelayMs = 60'000;

absl::Status validate_range(const std::string& path, double value, double maximum) {
  return value >= 0 && value <= maximum
             ? absl::OkStatus()
             : make_field_error(path, absl::StrCat("expected 0 to ", maximum));
}

using RulesBySitePair = std::map<std::pair<std::string, std::string>, NetworkRule>;

absl::Status add_link(const proto::Topology::Link& link, const std::string& path,
                      const std::map<std::string, NodeNames>& nodes_by_site,
                      RulesBySitePair& rules) {
  if (link.sites_size() != 2) {
    return make_field_error(path, "expected two sites");
  }
  ZINNIA_RETURN_IF_ERROR(validate_range(path + ".rtt_ms", link.rtt_ms(), kMaxDelayMs));
  ZINNIA_RETURN_IF_ERROR(validate_range(path + ".queue_ms", link.queue_ms(), kMaxDelayMs));
  proto::Impairment impairment;
  impairment.set_delay_ms(link.rtt_ms() / 2);
  impairment.set_bits_per_s(link.bits_per_s());
  impairment.set_queue_ms(link.queue_ms());
  bool has_matched = false;
  for (const auto& [first_site, first_nodes] : nodes_by_site) {
    for (const auto& [second_site, second_nodes] : nodes_by_site) {
      if (first_site != second_site && matches_pattern(link.sites(0), first_site) &&
          matches_pattern(link.sites(1), second_site)) {
        rules[std::minmax(first_site, second_site)] = {.sources = first_nodes,
                                                       .destinations = second_nodes,
                                                       .is_symmetric = true,
                                                       .impairment = impairment};
        has_matched = true;
      }
    }
  }
  return has_matched ? absl::OkStatus()
                     : make_field_error(path + ".sites", "no two different sites match");
}

bool can_affect_control(const proto::Event& event, const NodeSpec& node,
                        const std::vector<NodeSpec>& nodes) {
  if (!event.has_partition() && !event.has_impair()) {
    return false;
  }
  const proto::Event::Fault& fault = *find_fault(event);
  const auto can_be_target = [&](const NodeSpec& candidate) {
    return matches_pattern(fault.target().name(), candidate.name);
  };
  // The controllers come last in `nodes`.
  const auto controllers = std::ranges::subrange(
      std::ranges::find(nodes, NodeSpec::Kind::kController, &NodeSpec::kind), nodes.end());
  return get_channels(fault).contains(proto::CHANNEL_CONTROL) &&
         (fault.scope() > proto::Event::Fault::SCOPE_PROCESS || can_be_target(node) ||
          std::ranges::any_of(controllers, can_be_target));
}

}  // namespace

absl::Status validate_impairment(const std::string& path, const proto::Impairment& impairment) {
  const std::initializer_list<std::tuple<const char*, double, double>> fields = {
      {".loss", impairment.loss(), 1},
      {".duplication", impairment.duplication(), 1},
      {".reordering", impairment.reordering(), 1},
      {".delay_ms", impairment.delay_ms(), kMaxDelayMs},
      {".jitter_ms", impairment.jitter_ms(), kMaxDelayMs},
      {".queue_ms", impairment.queue_ms(), kMaxDelayMs}};
  for (const auto& [name, value, maximum] : fields) {
    ZINNIA_RETURN_IF_ERROR(validate_range(path + name, value, maximum));
  }
  return absl::OkStatus();
}

std::set<proto::Channel> get_channels(const proto::Event::Fault& fault) {
  if (fault.channels().empty()) {
    return {proto::CHANNEL_TUNNEL, proto::CHANNEL_CONTROL, proto::CHANNEL_STORE};
  }
  std::set<proto::Channel> channels;
  for (const int channel : fault.channels()) {
    channels.insert(static_cast<proto::Channel>(channel));
  }
  return channels;
}

absl::StatusOr<NetworkPlan> plan_network(const proto::Scenario& file,
                                         const std::vector<NodeSpec>& nodes) {
  const proto::Topology& topology = file.topology();
  auto cpus = parse_cpu_set(topology.network_cpus(), get_allowed_cpus());
  if (!cpus.ok()) {
    return make_field_error("topology.network_cpus", std::string(cpus.status().message()));
  }
  NetworkPlan plan{.cpus = *std::move(cpus), .seed = file.seed()};
  std::map<std::string, NodeNames> nodes_by_site;
  for (const NodeSpec& node : nodes) {
    if (!node.site.empty()) {
      nodes_by_site[node.site].insert(node.name);
    }
  }
  RulesBySitePair rules;
  for (int index = 0; index < topology.links_size(); ++index) {
    ZINNIA_RETURN_IF_ERROR(add_link(
        topology.links(index), absl::StrCat("topology.links[", index, "]"), nodes_by_site, rules));
  }
  for (auto& [sites, rule] : rules) {
    plan.rules.push_back(std::move(rule));
  }
  if (topology.emulate_network() || !plan.rules.empty()) {
    plan.channels = get_channels({});
  }
  const auto actions = list_actions(file);
  for (const NodeSpec& node : nodes) {
    if (plan.channels.empty() && std::ranges::none_of(actions, [&](const proto::Event* event) {
          return can_affect_control(*event, node, nodes);
        })) {
      plan.directly_controlled_switches.insert(node.name);
    }
  }
  for (const proto::Event* event : actions) {
    if (event->has_partition() || event->has_impair()) {
      plan.channels.merge(get_channels(*find_fault(*event)));
    }
  }
  return plan;
}

}  // namespace zinnia::lab
