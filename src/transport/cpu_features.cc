#include "transport/cpu_features.h"

#include <fmt/format.h>

#include <vector>

namespace zinnia {

absl::Status check_cpu_features() {
  const std::pair<const char*, bool> features[] = {{"AES-NI", __builtin_cpu_supports("aes")},
                                                   {"PCLMULQDQ", __builtin_cpu_supports("pclmul")},
                                                   {"SSE4.2", __builtin_cpu_supports("sse4.2")}};
  std::vector<const char*> missing_names;
  for (const auto& [name, is_supported] : features) {
    if (!is_supported) {
      missing_names.push_back(name);
    }
  }
  if (missing_names.empty()) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(fmt::format(
      "this CPU lacks {}, which tunnel encryption requires; on a virtual machine, select a CPU "
      "model that has these instructions, such as `host`",
      fmt::join(missing_names, ", ")));
}

}  // namespace zinnia
