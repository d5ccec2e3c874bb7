// The syntax tree of a YAML file. Unlike YAML::LoadAll, parsing stops as soon as a limit of
// yaml_message.h is exceeded, and a tree never has a cycle or a duplicate key.
#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace zinnia {

struct YamlNode {
  enum class Kind { kNull, kScalar, kSequence, kMapping };
  struct Entry {
    std::string key;
    int line = 0;
    std::shared_ptr<const YamlNode> value;
  };

  Kind kind = Kind::kNull;
  // Starts at 1.
  int line = 0;
  std::string scalar;
  std::vector<std::shared_ptr<const YamlNode>> items;
  // With merge keys resolved.
  std::vector<Entry> entries;
};

// Returns the root of each non-empty document. An error has the form "FILE:LINE: CAUSE".
absl::StatusOr<std::vector<std::shared_ptr<const YamlNode>>> parse_yaml_trees(
    std::string_view text, const std::string& file_name);

}  // namespace zinnia
