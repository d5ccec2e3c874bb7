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

}  // namespace zinnia::reconciler
