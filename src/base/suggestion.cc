#include "base/suggestion.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>
#include <numeric>

namespace zinnia {
namespace {

// Bounds the quadratic comparison.
constexpr size_t kMaxComparedLength = 128;
// A fleet has thousands of switch names.
constexpr size_t kMaxListedNameCount = 50;

// Levenshtein distance that ignores case.
size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : left) {
    size_t diagonal = row[0]++;
    for (size_t index = 1; index < row.size(); ++index) {
      const bool is_equal = absl::ascii_tolower(character) == absl::ascii_tolower(right[index - 1]);
      const size_t substitution = diagonal + (is_equal ? 0 : 1);
      diagonal = row[index];
      row[index] = std::min({substitution, row[index] + 1, row[index - 1] + 1});
    }
  }
  return row.back();
}

}  // namespace

std::string suggest_name(std::string_view name, const std::vector<std::string>& known_names) {
  if (known_names.empty()) {
    return "expected none";
  }
  name = name.substr(0, kMaxComparedLength);
  const auto nearest = std::ranges::min_element(known_names, {}, [name](const std::string& known) {
    return compute_edit_distance(name, known);
  });
  if (compute_edit_distance(name, *nearest) * 2 <= std::max(name.size(), nearest->size())) {
    return fmt::format("did you mean \"{}\"?", *nearest);
  }
  return known_names.size() <= kMaxListedNameCount
             ? "expected one of " + absl::StrJoin(known_names, ", ")
             : fmt::format("none of the {} known names is similar", known_names.size());
}

}  // namespace zinnia
