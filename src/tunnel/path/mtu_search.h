#pragma once

#include <cstddef>

#include "base/time.h"

namespace zinnia {

// Chooses one path's datagram size from the results of padded probes (RFC 8899). It starts at
// kMinDatagramSize, tries the maximum, and then bisects.
class MtuSearch {
 public:
  explicit MtuSearch(size_t max_size);

  size_t get_datagram_size() const { return size_; }

  // The next probe's size, and when it is due.
  size_t get_probe_size() const { return probe_size_; }
  Time get_probe_time() const { return probe_time_; }
  // Returns get_probe_size(), which then stays unchanged until the result.
  size_t start_probe();

  // The result of a probe of get_probe_size(). It is lost only if a later datagram has arrived.
  void handle_probe_delivery(Time now);
  void handle_probe_loss(Time now);

  // The loss of any datagram may be the start of a black hole, so the current size is tested again.
  void handle_datagram_loss();
  void restart_search() { *this = MtuSearch(max_size_); }

 private:
  void choose_probe(Time now);

  size_t max_size_;
  size_t size_;
  // The least size that has failed in this search.
  size_t failed_size_;
  size_t probe_size_;
  int loss_count_ = 0;
  Time probe_time_ = Time::min();
  // Time::min() during a search.
  Time next_search_time_ = Time::min();
  // Time::min() during a search or a validation.
  Time next_validation_time_ = Time::min();
};

}  // namespace zinnia
