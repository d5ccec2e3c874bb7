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

absl::Status validate_mtu(const std::string& path, uint32_t mtu) {
  return mtu == 0 || (mtu >= 68 && mtu <= UINT16_MAX)
             ? absl::OkStatus()
             : make_field_error(path + ".mtu", "expected 68 to 65535");
}

using RulesBySitePair = std::map<std::pair<std::string, std::string>, NetworkRule>;

absl::Status add_link(const proto::Topology::Link& link, const std::string& path,
                      const std::map<std::string, NodeNames>& nodes_by_site, RulesBySitePair& rules,
                      NetworkPlan& plan) {
  if (link.declared() && link.bits_per_s() == 0) {
    return make_field_error(path + ".declared", "needs bits_per_s");
  }
  if (link.sites_size() != 2) {
    return make_field_error(path, "expected two sites");
  }
  ZINNIA_RETURN_IF_ERROR(validate_range(path + ".rtt_ms", link.rtt_ms(), kMaxDelayMs));
  ZINNIA_RETURN_IF_ERROR(validate_range(path + ".queue_ms", link.queue_ms(), kMaxDelayMs));
  ZINNIA_RETURN_IF_ERROR(validate_mtu(path, link.mtu()));
  proto::Impairment impairment;
  impairment.set_mtu(link.mtu());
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
        if (link.declared()) {
          plan.declared_bits_per_s[std::minmax(first_site, second_site)] = link.bits_per_s();
        } else {
          plan.declared_bits_per_s.erase(std::minmax(first_site, second_site));
        }
        has_matched = true;
      }
    }
  }
  return has_matched ? absl::OkStatus()
                     : make_field_error(path + ".sites", "no two different sites match");
}

NetworkRule make_switch_delay_rule(double rtt_ms, const std::vector<NodeSpec>& nodes) {
  NetworkRule rule;
  for (const NodeSpec& node : nodes) {
    if (node.kind == NodeSpec::Kind::kSwitch) {
      rule.sources.insert(node.name);
    }
  }
  rule.destinations = rule.sources;
  rule.impairment.set_delay_ms(rtt_ms / 2);
  return rule;
}

// The nodes that `target` can select when the event runs.
NodeNames list_possible_targets(const proto::Target& target, proto::Event::Fault::Scope scope,
                                const std::vector<NodeSpec>& nodes) {
  NodeNames names;
  for (const NodeSpec& node : nodes) {
    if (matches_pattern(target.name(), node.name) && matches_pattern(target.site(), node.site)) {
      for (const NodeSpec& member : nodes) {
        if (shares_failure_domain(node, member, scope)) {
          names.insert(member.name);
        }
      }
    }
  }
  return names;
}

// Adds the proxies for the traffic between `first` and `second`, in both directions.
void add_proxies(const NodeNames& first, const NodeNames& second,
                 const std::set<proto::Channel>& channels, const std::vector<NodeSpec>& nodes,
                 NetworkPlan& plan) {
  struct Side {
    NodeNames switches;
    NodeNames controllers;
  };
  const auto split_side = [&](const NodeNames& names) {
    Side side{names};
    // The controllers come last in `nodes`.
    for (auto node = nodes.rbegin();
         node != nodes.rend() && node->kind == NodeSpec::Kind::kController; ++node) {
      side.controllers.insert(side.switches.extract(node->name));
    }
    return side;
  };
  const auto add_nodes = [&](proto::Channel channel, const NodeNames& names,
                             const NodeNames& peers) {
    if (channels.contains(channel) && !names.empty() && !peers.empty()) {
      plan.proxied_nodes[channel].insert(names.begin(), names.end());
    }
  };
  for (const auto& [near, far] : {std::pair(split_side(first), split_side(second)),
                                  {split_side(second), split_side(first)}}) {
    add_nodes(proto::CHANNEL_TUNNEL, near.switches, far.switches);
    add_nodes(proto::CHANNEL_CONTROL, near.switches, far.controllers);
    add_nodes(proto::CHANNEL_STORE, near.controllers, far.controllers);
  }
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
  return validate_mtu(path, impairment.mtu());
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
    ZINNIA_RETURN_IF_ERROR(add_link(topology.links(index),
                                    absl::StrCat("topology.links[", index, "]"), nodes_by_site,
                                    rules, plan));
  }
  for (auto& [sites, rule] : rules) {
    plan.rules.push_back(std::move(rule));
  }
  ZINNIA_RETURN_IF_ERROR(
      validate_range("topology.switch_rtt_ms", topology.switch_rtt_ms(), kMaxDelayMs));
  if (topology.switch_rtt_ms() > 0) {
    plan.rules.push_back(make_switch_delay_rule(topology.switch_rtt_ms(), nodes));
  }
  for (const NetworkRule& rule : plan.rules) {
    add_proxies(rule.sources, rule.destinations, get_channels({}), nodes, plan);
  }
  const auto add_fault_proxies = [&](const proto::Event::Fault& fault) {
    add_proxies(list_possible_targets(fault.target(), fault.scope(), nodes),
                list_possible_targets(fault.peers(), fault.scope(), nodes), get_channels(fault),
                nodes, plan);
  };
  if (topology.emulate_network()) {
    add_fault_proxies({});
  }
  for (const proto::Event* event : list_actions(file)) {
    if (event->has_partition() || event->has_impair()) {
      add_fault_proxies(*find_fault(*event));
    }
  }
  return plan;
}

}  // namespace zinnia::lab
