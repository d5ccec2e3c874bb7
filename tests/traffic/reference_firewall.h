#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>

#include "base/bytes.h"
#include "traffic/engine.h"
#include "zinnia/function.pb.h"

namespace zinnia::traffic {

// The internet checksum, computed word by word from the standards and not with the generator's
// code.
bool has_valid_checksums(Bytes frame);

// A firewall and a meter that are stricter than real ones: on a path without loss, each TCP segment
// must continue its direction exactly, stay within the advertised window and acknowledge only what
// was sent.
class ReferenceFirewall {
 public:
  struct Direction {
    uint32_t end = 0;
    uint32_t limit = 0;
    int window_scale = -1;
  };
  struct Entry {
    proto::Flow flow;
    FlowTotals totals;
    std::array<Direction, 2> directions;
    bool is_reset = false;
  };

  bool allow_frame(Bytes frame, bool is_reverse);

  std::map<std::string, Entry>& get_entries() { return entries_; }
  uint64_t get_denied_count() const { return denied_count_; }

 private:
  bool check_frame(Bytes frame, bool is_reverse);

  std::map<std::string, Entry> entries_;
  uint64_t denied_count_ = 0;
};

}  // namespace zinnia::traffic
