#pragma once

#include <map>

#include "base/time.h"
#include "link/byte_queue.h"

namespace zinnia {

// Replicates the output packets of a vswitch's lightly loaded links through the log. A follower
// keeps those that the receiver has not committed, and sends them again if it becomes the primary,
// so a failover normally loses nothing on such a link. A busier link replicates only its cursor.
// See journal/output-copies.md.
//
// The encoding is a uint32 with the size of the primary's queue, then the queue's new records; or
// kNotCopied alone.
class OutputCopies {
 public:
  // A link is copied while it sends at most `max_bytes_per_s`. Zero copies nothing.
  explicit OutputCopies(uint64_t max_bytes_per_s) : max_bytes_per_s_(max_bytes_per_s) {}

  // Primary side. Appends the encoding of the outputs in `queue` from offset `begin` to `record`.
  void write_outputs(LinkId link_id, const ByteQueue& queue, uint64_t begin, Time now,
                     ByteVector& record);

  // Follower side. Reads the encoding of the outputs from offset `begin` to `end`. Returns false if
  // it is malformed.
  bool apply_outputs(LinkId link_id, uint64_t begin, uint64_t end, ByteReader& reader);

  // Forgets each link that `output_cursors` lacks, or that was reset to another cursor.
  void retain_links(const std::map<LinkId, uint64_t>& output_cursors);

  // Returns whole records that end at the link's output cursor.
  ByteVector take_records(LinkId link_id);

  void list_hot_memory(WorkingSet& set) const;

 private:
  static constexpr uint32_t kNotCopied = UINT32_MAX;

  struct Link {
    // A new primary continues with its predecessor's choice until it has measured the rate itself.
    // A replica that has seen no record of the link joined while it was idle.
    bool is_light = true;
    Time window_start = kNever;
    uint64_t window_bytes = 0;
    uint64_t end = 0;
    ByteVector records;
  };

  uint64_t max_bytes_per_s_;
  std::map<LinkId, Link> links_;
};

}  // namespace zinnia
