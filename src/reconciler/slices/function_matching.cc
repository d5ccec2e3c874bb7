#include "reconciler/slices/function_matching.h"

#include <algorithm>
#include <set>

#include "function/nat/nat_settings.h"

namespace zinnia::reconciler {
namespace {

bool has_same_name_and_kind(const proto::FunctionSpec& former, const proto::FunctionSpec& updated) {
  return former.name() == updated.name() && former.kind_case() == updated.kind_case();
}

// Without its state, such a NAT would allocate the ports of its former mappings.
bool is_renamed_nat(const proto::FunctionSpec& former, const proto::FunctionSpec& updated) {
  if (!former.has_nat() || !updated.has_nat()) {
    return false;
  }
  NatSettings former_settings;
  NatSettings updated_settings;
  parse_nat_settings(former.nat(), former_settings);
  parse_nat_settings(updated.nat(), updated_settings);
  return former_settings.pool.overlaps_pool(updated_settings.pool);
}

// The NAT of `previous` that the function at `index` in `vswitch` of `spec` continues, or null.
const proto::FunctionSpec* find_former_nat(const proto::SliceSpec& spec,
                                           const proto::VSwitchSpec& vswitch, int index,
                                           const proto::SliceRecord& previous) {
  const proto::FunctionSpec* of_renamed_vswitch = nullptr;
  for (const proto::SliceRecord::VSwitch& entry : previous.vswitches()) {
    const proto::VSwitchConfig& config = entry.config();
    if (config.name() == vswitch.name()) {
      const auto matches = match_functions(config.functions(), vswitch.functions());
      if (matches.contains(index)) {
        return matches.at(index);
      }
    } else if (std::ranges::count(spec.vswitches(), config.name(), &proto::VSwitchSpec::name) ==
               0) {
      for (const proto::FunctionSpec& former : config.functions()) {
        if (is_renamed_nat(former, vswitch.functions(index))) {
          of_renamed_vswitch = &former;
        }
      }
    }
  }
  return of_renamed_vswitch;
}

}  // namespace

std::map<int, const proto::FunctionSpec*> match_functions(const FunctionSpecs& former_functions,
                                                          const FunctionSpecs& functions) {
  std::map<int, const proto::FunctionSpec*> matches;
  std::set<const proto::FunctionSpec*> matched_functions;
  for (const auto is_match : {has_same_name_and_kind, is_renamed_nat}) {
    for (int index = 0; index < functions.size(); ++index) {
      for (const proto::FunctionSpec& former : former_functions) {
        if (!matches.contains(index) && !matched_functions.contains(&former) &&
            is_match(former, functions[index])) {
          matches.emplace(index, &former);
          matched_functions.insert(&former);
        }
      }
    }
  }
  return matches;
}

const proto::FunctionSpec* find_updated_function(const proto::VSwitchConfig& config,
                                                 const proto::FunctionSpec& former,
                                                 const proto::SliceSpec& spec) {
  const auto vswitch =
      std::ranges::find(spec.vswitches(), config.name(), &proto::VSwitchSpec::name);
  if (vswitch == spec.vswitches().end()) {
    return nullptr;
  }
  for (const auto& [index, match] : match_functions(config.functions(), vswitch->functions())) {
    if (match == &former) {
      return &vswitch->functions(index);
    }
  }
  return nullptr;
}

void resolve_vlan_separation(proto::SliceSpec& spec, const proto::SliceRecord& previous,
                             bool uses_default) {
  for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
    for (int index = 0; index < vswitch.functions_size(); ++index) {
      if (!vswitch.functions(index).has_nat() || vswitch.functions(index).nat().separate_vlans()) {
        continue;
      }
      const proto::FunctionSpec* former = find_former_nat(spec, vswitch, index, previous);
      proto::NatSpec& nat = *vswitch.mutable_functions(index)->mutable_nat();
      if (former != nullptr && !former->nat().has_separate_vlans()) {
        // Release 0.3.1 also stored an explicit false without the key.
        nat.clear_separate_vlans();
      } else if (!nat.has_separate_vlans() &&
                 (uses_default || (former != nullptr && former->nat().separate_vlans()))) {
        nat.set_separate_vlans(true);
      }
    }
  }
}

}  // namespace zinnia::reconciler
