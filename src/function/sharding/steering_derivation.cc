#include "function/sharding/steering_derivation.h"

#include <fmt/format.h>

#include <bitset>

#include "function/nat/nat_settings.h"
#include "function/program/program_sharding.h"
#include "packet/ip_address.h"
#include "shard/steering.h"

namespace zinnia {
namespace {

using Key = proto::Steering::Key;

constexpr std::string_view kReplacementAdvice =
    "apply the change without `sharding` after a merge, and then add `sharding` again";

// Returns nothing if `function` accepts every key.
std::optional<Key> get_required_key(const proto::FunctionSpec& function) {
  if (const std::optional<proto::Steering> steering = make_program_steering(function.program())) {
    return steering->key();
  }
  if (function.has_load_balancer()) {
    return function.load_balancer().backend_port() == "outside"
               ? proto::Steering::KEY_INSIDE_ADDRESS
               : proto::Steering::KEY_OUTSIDE_ADDRESS;
  }
  if (function.has_nat() || function.policer().per_subscriber()) {
    return proto::Steering::KEY_INSIDE_ADDRESS;
  }
  return std::nullopt;
}

std::string_view describe_key(Key key) {
  if (key == proto::Steering::KEY_ADDRESS_PAIR) {
    return "pair of addresses";
  }
  return key == proto::Steering::KEY_INSIDE_ADDRESS ? "inside address" : "outside address";
}

std::string get_function_name(const proto::FunctionSpec& function) {
  return function.name().empty()
             ? proto::FunctionSpec::descriptor()->FindFieldByNumber(function.kind_case())->name()
             : function.name();
}

FunctionError make_error(int function_index, std::string_view path, std::string message) {
  return {fmt::format("functions[{}]{}", function_index, path), std::move(message)};
}

NatSettings parse_nat(const proto::NatSpec& spec) {
  NatSettings settings;
  parse_nat_settings(spec, settings);
  return settings;
}

// An unsharded NAT first offers a subscriber the address with the index `hash % address_count`.
// These settings give both the same bucket, so its mappings conform.
void steer_by_pool(const AddressPool& pool, uint64_t function_id, proto::Steering& steering) {
  steering.set_seed(function_id);
  steering.set_modulus(pool.get_address_count());
  proto::Steering::Range* range = nullptr;
  for (uint32_t index = 0; index < pool.get_address_count(); ++index) {
    const uint32_t address = pool.get_address(index);
    if (range == nullptr || address != range->last() + 1) {
      range = steering.add_ranges();
      range->set_first(address);
      range->set_first_bucket(index % kMaxBucketCount);
    }
    range->set_last(address);
  }
}

std::optional<FunctionError> check_nat(const FunctionSpecs& functions, int index,
                                       const Steering& steering) {
  const proto::NatSpec& nat = functions[index].nat();
  for (int later_index = index + 1; later_index < functions.size(); ++later_index) {
    const proto::FunctionSpec& later = functions[later_index];
    if (later.has_nat()) {
      return make_error(later_index, "",
                        "a sharded vswitch has at most one NAT, because its shards divide that "
                        "NAT's pool; put this NAT in a second vswitch");
    }
    if (get_required_key(later).has_value() && !nat.static_mappings().empty()) {
      return make_error(
          later_index, "",
          fmt::format("\"{}\" needs all packets of one outside address of the NAT in one shard, "
                      "but a static mapping is in the shard of its inside host; list it before "
                      "the NAT, or put it in a second vswitch",
                      get_function_name(later)));
    }
  }
  const AddressPool pool = parse_nat(nat).pool;
  std::bitset<kMaxBucketCount> has_address;
  for (uint32_t address_index = 0; address_index < pool.get_address_count(); ++address_index) {
    has_address.set(steering.get_address_bucket(pool.get_address(address_index)));
  }
  if (has_address.count() < steering.get_bucket_count()) {
    return make_error(
        index, ".nat.pool",
        fmt::format("the pool has no address for {} of the {} buckets into which this sharded "
                    "vswitch divides its subscribers; keep the former addresses, or {}",
                    steering.get_bucket_count() - has_address.count(), steering.get_bucket_count(),
                    kReplacementAdvice));
  }
  return std::nullopt;
}

}  // namespace

std::optional<FunctionError> derive_steering(const FunctionSpecs& functions, uint32_t shard_count,
                                             proto::Steering& steering) {
  steering.Clear();
  steering.set_modulus(kMaxBucketCount);
  const proto::FunctionSpec* keyed_function = nullptr;
  for (int index = 0; index < functions.size(); ++index) {
    const proto::FunctionSpec& function = functions[index];
    const std::optional<Key> key = get_required_key(function);
    if (!key.has_value()) {
      continue;
    }
    if (keyed_function != nullptr && *key != steering.key()) {
      return make_error(
          index, "",
          fmt::format("\"{}\" is sharded by the {} of a flow, and \"{}\" by its {}; put them in "
                      "two vswitches",
                      get_function_name(*keyed_function), describe_key(steering.key()),
                      get_function_name(function), describe_key(*key)));
    }
    keyed_function = &function;
    steering.set_key(*key);
    if (function.has_nat() && steering.ranges().empty()) {
      steer_by_pool(parse_nat(function.nat()).pool, function.id(), steering);
      if (steering.modulus() < shard_count) {
        return make_error(index, ".nat.pool",
                          fmt::format("{} shards need at least as many pool addresses, but the "
                                      "pool has {}; add addresses, or lower max_shards",
                                      shard_count, steering.modulus()));
      }
    }
  }
  return check_steering(functions, steering);
}

std::optional<FunctionError> check_steering(const FunctionSpecs& functions,
                                            const proto::Steering& steering) {
  for (int index = 0; index < functions.size(); ++index) {
    const proto::FunctionSpec& function = functions[index];
    if (const Key key = get_required_key(function).value_or(steering.key());
        key != steering.key()) {
      return make_error(
          index, "",
          fmt::format("\"{}\" needs shards by the {} of a flow, but this vswitch is sharded by its "
                      "{}; put the function in a second vswitch, or {}",
                      get_function_name(function), describe_key(key), describe_key(steering.key()),
                      kReplacementAdvice));
    }
    if (function.has_policer() && !function.policer().per_subscriber() &&
        !function.policer().approximate()) {
      return make_error(index, ".policer",
                        "shards enforce a rate for all traffic together only approximately; set "
                        "approximate: true or per_subscriber: true, or put the policer in an "
                        "unsharded vswitch");
    }
    if (function.has_program()) {
      if (const auto error = check_program_sharding(functions, index, steering)) {
        return make_error(index, "." + error->path, error->message);
      }
    }
    if (function.has_nat()) {
      if (auto error = check_nat(functions, index, Steering(steering))) {
        return error;
      }
    }
  }
  return std::nullopt;
}

std::optional<FunctionError> check_static_mapping_update(const FunctionSpecs& former_functions,
                                                         const FunctionSpecs& functions,
                                                         const proto::Steering& steering) {
  const auto former_nat = std::ranges::find_if(former_functions, &proto::FunctionSpec::has_nat);
  const auto nat = std::ranges::find_if(functions, &proto::FunctionSpec::has_nat);
  const auto stateful = std::find_if(nat, functions.end(), [](const proto::FunctionSpec& function) {
    return function.has_firewall() || function.has_meter();
  });
  if (former_nat == former_functions.end() || stateful == functions.end()) {
    return std::nullopt;
  }
  const Steering buckets(steering);
  const NatSettings former = parse_nat(former_nat->nat());
  const NatSettings updated = parse_nat(nat->nat());
  for (const auto& [outside, inside] : updated.static_mappings.get_translations(Side::kOutside)) {
    const auto former_inside = former.static_mappings.find_translation(Side::kOutside, outside);
    if (former_inside && buckets.get_address_bucket(former_inside->get_address()) !=
                             buckets.get_address_bucket(inside.get_address())) {
      return make_error(
          static_cast<int>(nat - functions.begin()), ".nat.static_mappings",
          fmt::format("the new inside host of {}:{} is in another bucket than the entries of its "
                      "flows in \"{}\"; merge to one shard for this update",
                      format_ip_address(outside.get_address_bytes()), outside.get_port(),
                      get_function_name(*stateful)));
    }
  }
  return std::nullopt;
}

}  // namespace zinnia
