#include "store/stall_detector.h"

#include <algorithm>
#include <utility>

namespace zinnia::kv {
namespace {

constexpr Duration kMaxMeasurementInterval = 5s;

// Returns the latest modification time below `directory`. Ignores errors, since etcd renames and
// deletes files concurrently.
std::filesystem::file_time_type read_modification_time(const std::filesystem::path& directory) {
  auto latest_time = std::filesystem::file_time_type::min();
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    latest_time = std::max(latest_time, entry->last_write_time(error));
  }
  return latest_time;
}

}  // namespace

void StallDetector::record_progress() {
  measurement_time_ = read_clock();
  stall_duration_ = {};
}

Duration StallDetector::measure_stall() {
  const Time now = read_clock();
  stall_duration_ += std::min(now - std::exchange(measurement_time_, now), kMaxMeasurementInterval);
  if (const auto time = read_modification_time(directory_);
      std::exchange(modification_time_, time) != time) {
    record_progress();
  }
  return stall_duration_;
}

}  // namespace zinnia::kv
