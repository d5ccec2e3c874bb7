#include "function/settings_memory.h"

#include <algorithm>

#include "function/firewall/rule.h"
#include "function/load_balancer/maglev_table.h"
#include "function/nat/nat_log.h"
#include "function/nat/nat_settings.h"
#include "function/router/router_settings.h"

namespace zinnia {
namespace {

// Without limits.memory_bytes, each flow of limits.flows allows about what a firewall's flow takes.
constexpr uint64_t kAllowedBytesPerFlow = 64;
// Ordinary settings fit this under the smallest limits.
constexpr uint64_t kFreeBytesPerFunction = 1 << 20;

// A rule, a static mapping or a backend, as a message and parsed.
constexpr uint64_t kBytesPerItem = 640;
// A prefix or a port range, as a string and parsed.
constexpr uint64_t kBytesPerValue = 160;
// Each byte of a program's module, decoded and as machine code.
constexpr uint64_t kBytesPerModuleByte = 8;

}  // namespace

uint64_t estimate_compiled_bytes(const proto::FunctionSpec& function) {
  const uint64_t rule_count = function.firewall().rules_size();
  // Each value begins up to two intervals of the classifier, with one bit for each rule.
  const uint64_t bytes_per_rule_value =
      kBytesPerValue + 2 * sizeof(uint64_t) * ((rule_count + 63) / 64);
  // A name is in the message, in its encoding and in the parsed form.
  uint64_t bytes =
      3 * function.ByteSizeLong() +
      (rule_count + function.nat().static_mappings_size()) * kBytesPerItem +
      count_rule_values(function.firewall()) * bytes_per_rule_value +
      (count_route_prefixes(function.router()) + function.nat().pool_size()) * kBytesPerValue;
  for (const auto& service : function.load_balancer().services()) {
    bytes +=
        MaglevTable::kSlotCount * sizeof(uint16_t) + (1 + service.backends_size()) * kBytesPerItem;
  }
  bytes += function.program().module().size() * kBytesPerModuleByte;
  for (const proto::ProgramTableSpec& table : function.program().tables()) {
    bytes += table.entries_size() * kBytesPerItem;
  }
  return bytes;
}

uint32_t compute_max_log_records(const proto::SliceLimits& limits, const FunctionSpecs& functions) {
  const uint64_t nat_count = std::ranges::count_if(functions, &proto::FunctionSpec::has_nat);
  if (limits.memory_bytes() == 0 || nat_count == 0) {
    return UINT32_MAX;
  }
  return std::clamp<uint64_t>(limits.memory_bytes() / nat_count / NatLog::kBytesPerRecord, 1,
                              UINT32_MAX);
}

uint64_t sum_compiled_bytes(const FunctionSpecs& functions) {
  uint64_t bytes = 0;
  for (const proto::FunctionSpec& function : functions) {
    bytes += estimate_compiled_bytes(function);
  }
  return bytes;
}

uint64_t sum_extra_log_bytes(const FunctionSpecs& functions) {
  uint64_t bytes = 0;
  for (const proto::FunctionSpec& function : functions) {
    const uint32_t record_count = std::max(function.nat().log_records(), kDefaultLogRecordCount);
    bytes += (record_count - kDefaultLogRecordCount) * NatLog::kBytesPerRecord;
  }
  return bytes;
}

uint64_t compute_allowed_settings_bytes(const proto::SliceLimits& limits, uint64_t function_count) {
  return function_count * kFreeBytesPerFunction +
         (limits.memory_bytes() != 0 ? limits.memory_bytes()
                                     : function_count * limits.flows() * kAllowedBytesPerFlow);
}

}  // namespace zinnia
