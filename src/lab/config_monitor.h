#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

#include "zinnia/api.pb.h"

namespace zinnia::lab {

// Counts changes of slice generations and vswitch configuration versions that no request of the
// lab explains. A move must cause none. Thread-safe.
class ConfigMonitor {
 public:
  // Compares `slice` with its previous observation.
  void observe_slice(const proto::SliceView& slice);

  // Declares that the lab changed a slice's specification from `before` to `after`, which gave it
  // `generation`. The vswitches that the update does not concern stay under observation.
  void record_update(const proto::SliceSpec& before, const proto::SliceSpec& after,
                     uint64_t generation);

  uint64_t get_change_count() const;

 private:
  struct Versions {
    uint64_t slice_id = 0;
    uint64_t generation = 0;
    // Zero for a vswitch that an update concerns: its primary reports the new version later.
    std::map<std::string, uint64_t> config_versions;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Versions> slices_;
  uint64_t change_count_ = 0;
};

}  // namespace zinnia::lab
