#include "config/source_map.h"

#include <fmt/core.h>

namespace zinnia {

void SourceMap::add_line(std::string path, int line) { lines_.emplace(std::move(path), line); }

int SourceMap::find_line(std::string_view path) const {
  while (true) {
    if (const auto entry = lines_.find(path); entry != lines_.end()) {
      return entry->second;
    }
    if (path.empty()) {
      return 1;
    }
    const size_t separator = path.find_last_of(".[");
    path = path.substr(0, separator == std::string_view::npos ? 0 : separator);
  }
}

std::string SourceMap::format_location(std::string_view path) const {
  return fmt::format("{}:{}", file_name_, find_line(path));
}

absl::Status SourceMap::locate_error(const absl::Status& status) const {
  if (status.ok()) {
    return status;
  }
  const std::string message(status.message());
  const std::string path = message.substr(0, message.find(": "));
  return {status.code(), fmt::format("{}: {}", format_location(path), message)};
}

}  // namespace zinnia
