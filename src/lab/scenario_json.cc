#include "lab/scenario_json.h"

#include <nlohmann/json.hpp>

#include "config/json_message.h"

namespace zinnia::lab {

std::string format_scenario_json(const Scenario& scenario) {
  nlohmann::json switches = nlohmann::json::array();
  for (const NodeSpec& node : scenario.nodes) {
    if (node.kind != NodeSpec::Kind::kController) {
      switches.push_back({{"name", node.name},
                          {"site", node.site},
                          {"machine", node.machine},
                          {"nice", node.nice_increment},
                          {"options", node.options}});
    }
  }
  nlohmann::json tenants = nlohmann::json::array();
  for (const proto::Tenant& tenant : scenario.tenants) {
    if (!tenant.deferred()) {
      tenants.push_back(nlohmann::json::parse(format_json_message(tenant)));
    }
  }
  return nlohmann::json{{"switches", switches}, {"tenants", tenants}}.dump(2) + "\n";
}

}  // namespace zinnia::lab
