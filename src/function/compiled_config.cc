#include "function/compiled_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "function/firewall/classifier.h"
#include "function/load_balancer/backend_pool.h"
#include "function/nat/nat_settings.h"
#include "function/nat/sharded_pool.h"
#include "function/program/program_config.h"
#include "function/reassembler.h"
#include "function/router/router.h"
#include "function/router/router_settings.h"
#include "function/settings_memory.h"
#include "function/sharding/steering_derivation.h"
#include "function/validation.h"

namespace zinnia {
namespace {

// A flow cursor has 8 bits for the stage, 8 for the table index and 32 for the slot.
constexpr int kMaxFunctionCount = 255;

absl::Status validate_ports(const proto::VSwitchConfig& config) {
  const proto::RouterSpec* router = find_router(config);
  if (std::ranges::count_if(config.functions(), &proto::FunctionSpec::has_router) !=
      (router != nullptr ? 1 : 0)) {
    return absl::InvalidArgumentError("a router must be the last function");
  }
  if (router != nullptr && !is_route_table_valid(config.route_table(), router->ports_size())) {
    return absl::InvalidArgumentError("route_table is not a result of compile_routes()");
  }
  std::set<std::string_view> unused_names = {"inside", "outside"};
  if (router != nullptr) {
    unused_names.clear();
    for (const proto::RouterPort& port : router->ports()) {
      unused_names.insert(port.name());
    }
  }
  for (const proto::Port& port : config.ports()) {
    if (unused_names.erase(port.name()) == 0) {
      return absl::InvalidArgumentError(
          fmt::format("port \"{}\" is repeated, or is not a port of the functions", port.name()));
    }
  }
  return absl::OkStatus();
}

absl::Status validate_config(const proto::VSwitchConfig& config) {
  if (config.functions_size() > kMaxFunctionCount) {
    return absl::InvalidArgumentError(fmt::format("{} functions exceed the limit of {}",
                                                  config.functions_size(), kMaxFunctionCount));
  }
  std::set<uint64_t> ids;
  for (const proto::FunctionSpec& spec : config.functions()) {
    if (const std::optional<FunctionError> error = validate_function(spec)) {
      return absl::InvalidArgumentError(
          fmt::format("function {}: {}: {}", spec.id(), error->path, error->message));
    }
    if (!ids.insert(spec.id()).second || spec.id() == Reassembler::kTableOwnerId) {
      return absl::InvalidArgumentError(
          fmt::format("function ID {} is repeated or reserved", spec.id()));
    }
  }
  if (config.has_shard()) {
    if (config.shard().index() >= kMaxShardCount || !is_steering_valid(config.shard().steering())) {
      return absl::InvalidArgumentError("shard has an invalid index or invalid steering settings");
    }
    if (const auto error = check_steering(config.functions(), config.shard().steering())) {
      return absl::InvalidArgumentError(fmt::format("{}: {}", error->path, error->message));
    }
  }
  return validate_ports(config);
}

std::any compile_function(const proto::FunctionSpec& spec, const proto::VSwitchConfig& config) {
  if (spec.has_firewall()) {
    std::vector<Rule> rules;
    parse_rules(spec.firewall(), &rules);
    return Classifier(std::move(rules));
  }
  if (spec.has_nat()) {
    NatSettings settings;
    parse_nat_settings(spec.nat(), settings);
    settings.reserves_recovery_ports = config.has_remote_replica();
    if (config.has_shard()) {
      settings.sharded_pool =
          std::make_shared<ShardedPool>(settings.pool, config.shard().steering());
    }
    return settings;
  }
  if (spec.has_router()) {
    Router::Routes routes;
    routes.ipv4.load_ranges(config.route_table().ipv4());
    routes.ipv6.load_ranges(config.route_table().ipv6());
    return routes;
  }
  if (spec.has_load_balancer()) {
    return BackendPool::compile_services(spec.load_balancer());
  }
  if (spec.has_program()) {
    LoadedProgram program;
    load_program(spec.program(), program);
    return program;
  }
  return {};
}

std::shared_ptr<const std::any> find_or_compile_function(const proto::FunctionSpec& spec,
                                                         const proto::VSwitchConfig& config,
                                                         FunctionCache* cache) {
  // The other functions depend on `config` too.
  const bool is_cached = cache != nullptr && (spec.has_firewall() || spec.has_load_balancer());
  std::weak_ptr<const std::any> uncached;
  std::weak_ptr<const std::any>& entry = is_cached ? (*cache)[spec.SerializeAsString()] : uncached;
  std::shared_ptr<const std::any> compiled = entry.lock();
  if (compiled == nullptr) {
    compiled = std::make_shared<const std::any>(compile_function(spec, config));
    entry = compiled;
  }
  return compiled;
}

}  // namespace

absl::StatusOr<ConfigPointer> compile_config(proto::VSwitchConfig spec, FunctionCache* cache) {
  if (absl::Status status = validate_config(spec); !status.ok()) {
    return status;
  }
  auto config = std::make_shared<CompiledConfig>();
  for (const proto::FunctionSpec& function : spec.functions()) {
    config->functions.push_back(find_or_compile_function(function, spec, cache));
    config->memory_bytes += estimate_compiled_bytes(function);
    if (const auto* nat = std::any_cast<NatSettings>(config->functions.back().get())) {
      for (const uint8_t protocol : kNatProtocols) {
        config->recovery_period =
            std::max(config->recovery_period, nat->get_recovery_period(protocol));
      }
    } else if (function.has_load_balancer()) {
      config->recovery_period = std::max(
          config->recovery_period, get_udp_timeout(function.load_balancer()) + kReplacedPortHold);
    }
  }
  // The routes are in `spec`, in its encoding and in the router.
  config->memory_bytes += 3 * spec.route_table().ByteSizeLong();
  config->serialized_spec = spec.SerializeAsString();
  config->spec = std::move(spec);
  if (absl::Status status = validate_program_config(*config); !status.ok()) {
    return status;
  }
  return config;
}

}  // namespace zinnia
