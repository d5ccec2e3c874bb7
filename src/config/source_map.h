#pragma once

#include <absl/status/status.h>

#include <map>
#include <string>
#include <string_view>

namespace zinnia {

// Maps the field paths of one document, such as vswitches[0].name, to lines of its file.
class SourceMap {
 public:
  SourceMap() = default;
  explicit SourceMap(std::string file_name) : file_name_(std::move(file_name)) {}

  // `line` starts at 1. The empty path is the document itself.
  void add_line(std::string path, int line);

  // Returns the line of `path`, or of its nearest ancestor that the document contains.
  int find_line(std::string_view path) const;

  // Returns FILE:LINE.
  std::string format_location(std::string_view path) const;

  // Turns the message "PATH: CAUSE" into "FILE:LINE: PATH: CAUSE". Returns an OK status unchanged.
  absl::Status locate_error(const absl::Status& status) const;

 private:
  std::string file_name_;
  std::map<std::string, int, std::less<>> lines_;
};

}  // namespace zinnia
