#pragma once

#include <filesystem>

#include "base/clock.h"

namespace zinnia::kv {

// Measures for how long an etcd has written nothing to its data directory.
class StallDetector {
 public:
  explicit StallDetector(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Starts the measurement again, after another sign of life.
  void record_progress();
  // Returns the time since the last write or record_progress(). Call it at least every few seconds:
  // a longer interval is taken as a pause of the whole machine.
  Duration measure_stall();

 private:
  std::filesystem::path directory_;
  std::filesystem::file_time_type modification_time_;
  Time measurement_time_ = read_clock();
  Duration stall_duration_{};
};

}  // namespace zinnia::kv
