#include "base/arguments.h"

#include <fmt/core.h>

namespace zinnia {

absl::Status check_arguments(const std::string& program,
                             const std::vector<std::string>& arguments) {
  for (size_t index = 0; index < arguments.size(); ++index) {
    const std::string& text = arguments[index];
    if (text.empty() || (text.starts_with("--") && text.find('=') == text.size() - 1)) {
      const std::string& previous = index == 0 ? program : arguments[index - 1];
      return absl::InvalidArgumentError(
          fmt::format("the value after \"{}\" is empty", text.empty() ? previous : text));
    }
  }
  return absl::OkStatus();
}

}  // namespace zinnia
