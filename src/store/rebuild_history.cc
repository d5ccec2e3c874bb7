#include "store/rebuild_history.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "store/etcd_json.h"
#include "store/record_checksum.h"

namespace zinnia::kv {

std::optional<uint32_t> take_lossless_rebuild_count(std::vector<Entry>& entries,
                                                    Generation generation) {
  const auto entry = std::ranges::find(entries, kRebuildHistoryKey, &Entry::key);
  if (entry == entries.end()) {
    return std::nullopt;
  }
  const std::vector<std::string> fields = absl::StrSplit(entry->value, ' ');
  entries.erase(entry);
  uint32_t count = 0;
  if (fields.size() < 2 || fields[0] != std::to_string(generation) ||
      !absl::SimpleAtoi(fields[1], &count)) {
    return std::nullopt;
  }
  return count;
}

Generation get_recorded_generation(const std::vector<Entry>& entries) {
  const auto entry = std::ranges::find(entries, kRebuildHistoryKey, &Entry::key);
  return entry != entries.end() ? std::strtoull(entry->value.c_str(), nullptr, 10) : 0;
}

Revision get_former_revision(const std::vector<Entry>& entries, Generation generation) {
  const Entry* entry = find_entry(entries, kRebuildHistoryKey);
  if (entry == nullptr || get_recorded_generation(entries) != generation) {
    return 0;
  }
  const std::vector<std::string> fields = absl::StrSplit(entry->value, ' ');
  return fields.size() == 4 ? std::strtoll(fields[2].c_str(), nullptr, 10) : 0;
}

Transaction build_generation_increase(Generation current, Generation used) {
  std::vector<Entry> history;
  record_rebuild(history, used + 1, /*is_lossless=*/false);
  return {.generation = current,
          .writes = {{std::string(kGenerationKey), std::to_string(used + 1)},
                     {std::string(kGenerationCopyKey), std::to_string(used + 1)},
                     {history.front().key, history.front().value}}};
}

void record_rebuild(std::vector<Entry>& entries, Generation generation, bool is_lossless,
                    Revision former_revision) {
  const uint32_t former_count = take_lossless_rebuild_count(entries, generation - 1).value_or(0);
  entries.insert(
      std::ranges::lower_bound(entries, kRebuildHistoryKey, {}, &Entry::key),
      {std::string(kRebuildHistoryKey),
       append_text_checksum(fmt::format("{} {} {}", generation, is_lossless ? former_count + 1 : 0,
                                        former_revision))});
}

}  // namespace zinnia::kv
