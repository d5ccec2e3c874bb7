#pragma once

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <string>

#include "base/feature_level.h"

namespace zinnia {

// What a live controller announces of itself.
struct ReplicaProgram {
  std::string version;
  FeatureLevel max_feature_level = 0;
};

// The announcement is a semantic version with build metadata, such as 0.4.0+level5.
inline constexpr char kLevelSeparator[] = "+level";

inline std::string format_announcement(const ReplicaProgram& program) {
  return absl::StrCat(program.version, kLevelSeparator, program.max_feature_level);
}

// Programs that support only level 2 announce none.
inline ReplicaProgram parse_announcement(const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, kLevelSeparator);
  FeatureLevel level = 0;
  return {parts.first, absl::SimpleAtoi(parts.second, &level) ? level : kFirstFeatureLevel};
}

}  // namespace zinnia
