#include "spec/slice_defaults.h"

#include <algorithm>

namespace zinnia {

std::string get_function_name(const proto::FunctionSpec& function) {
  if (!function.name().empty()) {
    return function.name();
  }
  const auto* kind = proto::FunctionSpec::descriptor()->FindFieldByNumber(function.kind_case());
  return kind == nullptr ? "" : kind->name();
}

void apply_defaults(proto::SliceSpec& slice) {
  if (slice.backups() == 0) {
    slice.set_backups(kDefaultBackups);
  }
  proto::SliceLimits& limits = *slice.mutable_limits();
  if (limits.bits_per_s() == 0) {
    limits.set_bits_per_s(
        std::max(kDefaultBitsPerS, limits.packets_per_s() * kDefaultBytesPerPacket * 8));
  }
  if (limits.packets_per_s() == 0) {
    limits.set_packets_per_s(kDefaultPacketsPerS);
  }
  if (limits.flows() == 0) {
    limits.set_flows(kDefaultFlows);
  }
  for (proto::VSwitchSpec& vswitch : *slice.mutable_vswitches()) {
    for (proto::FunctionSpec& function : *vswitch.mutable_functions()) {
      function.set_name(get_function_name(function));
    }
  }
}

}  // namespace zinnia
