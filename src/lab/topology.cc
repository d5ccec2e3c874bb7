#include "lab/topology.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>
#include <fnmatch.h>
#include <sched.h>

#include <algorithm>

#include "lab/field_error.h"
#include "lab/status_macros.h"
#include "transport/cpu_affinity.h"

namespace zinnia::lab {
namespace {

// Each switch takes a port below the ephemeral range, and later so does its proxy.
constexpr size_t kMaxSwitchCount = 10'000;
constexpr int kMaxClockOffsetS = 100'000'000;
constexpr uint32_t kDefaultControllerCount = 3;
constexpr uint32_t kMaxControllerCount = 7;
constexpr uint32_t kMaxNiceIncrement = 19;

void add_option(NodeSpec& node, const char* option, uint64_t value) {
  if (value != 0) {
    node.options.insert(node.options.end(), {option, absl::StrCat(value)});
  }
}

absl::Status check_name(const std::string& name, const std::string& path) {
  const auto is_allowed = [](char c) { return std::isalnum(c) != 0 || c == '-' || c == '_'; };
  return name.empty() || !std::ranges::all_of(name, is_allowed)
             ? make_field_error(path, "name must consist of letters, digits, '-' and '_'")
             : absl::OkStatus();
}

class TopologyExpander {
 public:
  explicit TopologyExpander(const proto::Topology& topology) : topology_(topology) {}

  absl::StatusOr<std::vector<NodeSpec>> expand_nodes() {
    for (int index = 0; index < topology_.sites_size(); ++index) {
      ZINNIA_RETURN_IF_ERROR(
          add_sites(topology_.sites(index), absl::StrCat("topology.sites[", index, "]")));
    }
    if (nodes_.empty()) {
      return make_field_error("topology", "the topology has no switch");
    }
    ZINNIA_RETURN_IF_ERROR(add_controllers(topology_.controllers()));
    for (NodeSpec& node : nodes_) {
      node.clock_offset_s = clock_offsets_by_machine_[node.machine];
    }
    return std::move(nodes_);
  }

 private:
  absl::StatusOr<std::string> make_name(const std::string& prefix, bool numbered,
                                        const std::string& path) {
    ZINNIA_RETURN_IF_ERROR(check_name(prefix, path));
    std::string name = numbered ? absl::StrCat(prefix, ++last_numbers_[prefix]) : prefix;
    if (!names_.insert(name).second) {
      return make_field_error(path, absl::StrCat("the name ", name, " is used twice"));
    }
    if (names_.size() > 3 * kMaxSwitchCount || nodes_.size() >= kMaxSwitchCount) {
      return make_field_error(path, absl::StrCat("the limit is ", kMaxSwitchCount, " switches"));
    }
    return name;
  }

  absl::Status add_sites(const proto::Topology::Sites& sites, const std::string& path) {
    for (uint32_t copy = 0; copy < std::max(sites.count(), 1U); ++copy) {
      ZINNIA_ASSIGN_OR_RETURN(site_, make_name(sites.name(), sites.count() > 0, path));
      for (int index = 0; index < sites.machines_size(); ++index) {
        ZINNIA_RETURN_IF_ERROR(add_machines(sites.machines(index), sites.count() > 0,
                                            absl::StrCat(path, ".machines[", index, "]")));
      }
    }
    return absl::OkStatus();
  }

  absl::Status add_machines(const proto::Topology::Machines& machines, bool numbered,
                            const std::string& path) {
    numbered = numbered || machines.count() > 0;
    for (uint32_t copy = 0; copy < std::max(machines.count(), 1U); ++copy) {
      ZINNIA_ASSIGN_OR_RETURN(machine_, make_name(machines.name(), numbered, path));
      sites_by_machine_[machine_] = site_;
      if (!machines.racks().empty()) {
        racks_by_machine_[machine_] =
            machines.racks(static_cast<int>(copy) % machines.racks_size());
        ZINNIA_RETURN_IF_ERROR(check_name(racks_by_machine_[machine_], path + ".racks"));
      }
      clock_offsets_by_machine_[machine_] = machines.clock_offset_s() * (copy + 1);
      if (!(std::abs(clock_offsets_by_machine_[machine_]) <= kMaxClockOffsetS)) {
        return make_field_error(path + ".clock_offset_s",
                                absl::StrCat("the limit is ", kMaxClockOffsetS, " seconds"));
      }
      for (int index = 0; index < machines.switches_size(); ++index) {
        ZINNIA_RETURN_IF_ERROR(add_switches(machines.switches(index), numbered,
                                            absl::StrCat(path, ".switches[", index, "]")));
      }
    }
    return absl::OkStatus();
  }

  absl::Status add_switches(const proto::Topology::Switches& switches, bool numbered,
                            const std::string& path) {
    ZINNIA_ASSIGN_OR_RETURN(const std::vector<int> cpus,
                            parse_cpus(switches.cpus(), path + ".cpus"));
    if (switches.nice() > kMaxNiceIncrement) {
      return make_field_error(path + ".nice", absl::StrCat("the limit is ", kMaxNiceIncrement));
    }
    for (uint32_t copy = 0; copy < std::max(switches.count(), 1U); ++copy) {
      NodeSpec node{.kind = switches.gateway() ? NodeSpec::Kind::kGateway : NodeSpec::Kind::kSwitch,
                    .site = site_,
                    .machine = machine_,
                    .rack = racks_by_machine_[machine_],
                    .cpus = cpus,
                    .nice_increment = static_cast<int>(switches.nice())};
      ZINNIA_ASSIGN_OR_RETURN(node.name,
                              make_name(switches.name(), numbered || switches.count() > 0, path));
      if (switches.cpus_per_switch() > 0 && switches.cpus_per_switch() < cpus.size()) {
        node.cpus.resize(switches.cpus_per_switch());
        for (int& cpu : node.cpus) {
          cpu = cpus[next_cpu_indexes_[path]++ % cpus.size()];
        }
      }
      add_switch_options(switches, node);
      nodes_.push_back(std::move(node));
    }
    return absl::OkStatus();
  }

  void add_switch_options(const proto::Topology::Switches& switches, NodeSpec& node) const {
    node.options = {"--site", node.site, "--machine", node.machine};
    if (!node.rack.empty()) {
      node.options.insert(node.options.end(), {"--rack", node.rack});
    }
    if (switches.gateway()) {
      node.options.emplace_back("--gateway");
    }
    if (switches.has_poll_us()) {
      node.options.insert(node.options.end(), {"--poll-us", absl::StrCat(switches.poll_us())});
    }
    add_option(node, "--mtu", topology_.mtu());
    add_option(node, "--failure-timeout-ms", topology_.failure_timeout_ms());
    add_option(node, "--capacity-flows", switches.capacity().flows());
    add_option(node, "--capacity-packets-per-s", switches.capacity().packets_per_s());
    add_option(node, "--capacity-memory-bytes", switches.capacity().memory_bytes());
  }

  absl::Status add_controllers(const proto::Topology::Controllers& controllers) {
    const std::string path = "topology.controllers";
    const uint32_t count = controllers.count() > 0 ? controllers.count() : kDefaultControllerCount;
    if (count > kMaxControllerCount) {
      return make_field_error(path + ".count", absl::StrCat("the limit is ", kMaxControllerCount));
    }
    for (uint32_t index = 0; index < count; ++index) {
      NodeSpec node{.kind = NodeSpec::Kind::kController};
      ZINNIA_ASSIGN_OR_RETURN(node.name, make_name("c", true, path));
      ZINNIA_ASSIGN_OR_RETURN(node.cpus, parse_cpus(controllers.cpus(), path + ".cpus"));
      node.machine = node.name;
      if (!controllers.machines().empty()) {
        node.machine = controllers.machines(static_cast<int>(index) % controllers.machines_size());
        if (!sites_by_machine_.contains(node.machine)) {
          return make_field_error(path + ".machines", "no machine is named " + node.machine);
        }
        node.site = sites_by_machine_[node.machine];
        node.rack = racks_by_machine_[node.machine];
      }
      nodes_.push_back(std::move(node));
    }
    return absl::OkStatus();
  }

  absl::StatusOr<std::vector<int>> parse_cpus(const std::string& text, const std::string& path) {
    auto cpus = parse_cpu_set(text, allowed_cpus_);
    return cpus.ok() ? cpus : make_field_error(path, std::string(cpus.status().message()));
  }

  const proto::Topology& topology_;
  const std::vector<int> allowed_cpus_ = get_allowed_cpus();
  std::vector<NodeSpec> nodes_;
  // The site and the machine that are being expanded.
  std::string site_;
  std::string machine_;
  absl::flat_hash_set<std::string> names_;
  absl::flat_hash_map<std::string, int> last_numbers_;
  absl::flat_hash_map<std::string, size_t> next_cpu_indexes_;
  absl::flat_hash_map<std::string, std::string> sites_by_machine_;
  absl::flat_hash_map<std::string, std::string> racks_by_machine_;
  absl::flat_hash_map<std::string, double> clock_offsets_by_machine_;
};

}  // namespace

absl::StatusOr<std::vector<NodeSpec>> expand_topology(const proto::Topology& topology) {
  return TopologyExpander(topology).expand_nodes();
}

absl::StatusOr<std::vector<int>> parse_cpu_set(std::string_view text,
                                               const std::vector<int>& allowed_cpus) {
  std::vector<int> cpus;
  const std::string list(text);
  for (const auto range : absl::StrSplit(list, ',', absl::SkipWhitespace())) {
    const std::vector<std::string> bounds = absl::StrSplit(range, absl::MaxSplits('-', 1));
    size_t first = 0;
    size_t last = 0;
    if (!absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
        first > last || last >= CPU_SETSIZE) {
      return absl::InvalidArgumentError(
          absl::StrCat("expected CPU indexes such as 0-3,8, but found '", list, "'"));
    }
    for (size_t index = first; index <= last; ++index) {
      cpus.push_back(allowed_cpus[index % allowed_cpus.size()]);
    }
  }
  return cpus;
}

bool matches_pattern(const std::string& pattern, const std::string& name) {
  return pattern.empty() || fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

bool shares_failure_domain(const NodeSpec& first, const NodeSpec& second,
                           proto::Event::Fault::Scope scope) {
  return first.name == second.name ||
         (scope == proto::Event::Fault::SCOPE_MACHINE && first.machine == second.machine) ||
         (scope == proto::Event::Fault::SCOPE_RACK &&
          (first.rack.empty() ? first.machine == second.machine
                              : first.rack == second.rack && first.site == second.site)) ||
         (scope == proto::Event::Fault::SCOPE_SITE && !first.site.empty() &&
          first.site == second.site);
}

}  // namespace zinnia::lab
