#pragma once

#include "store/store.h"

// Whether a store holds every write of the generations before its own. Generation numbers do not
// tell: each interrupted rebuild uses one, and a rebuild from one disk of three may lose writes.
namespace zinnia::kv {

// The value is "GENERATION COUNT REVISION CHECKSUM". The key is not reserved, so that exports carry
// it.
inline constexpr std::string_view kRebuildHistoryKey = "/zinnia/rebuilds";

// Returns how many consecutive rebuilds without a lost write led to `generation`, and erases the
// history from `entries`. Empty if the history is missing or was written for another generation.
std::optional<uint32_t> take_lossless_rebuild_count(std::vector<Entry>& entries,
                                                    Generation generation);

// The generation for which the history was written. Zero without a history.
Generation get_recorded_generation(const std::vector<Entry>& entries);

// The revision of the former generation from which the store was rebuilt. Zero if unknown.
Revision get_former_revision(const std::vector<Entry>& entries, Generation generation);

// Changes the generation of a running store from `current` to one above `used`, which a store whose
// writes are lost has had.
Transaction build_generation_increase(Generation current, Generation used);

// Updates the history in the sorted `entries` with which `generation` starts. If `is_lossless`,
// they are all keys of the generation before it, as of `former_revision`.
void record_rebuild(std::vector<Entry>& entries, Generation generation, bool is_lossless,
                    Revision former_revision = 0);

}  // namespace zinnia::kv
