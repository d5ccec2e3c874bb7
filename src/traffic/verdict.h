#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "zinnia/traffic.pb.h"

namespace zinnia::traffic {

// A half-open interval of scheduled send times, on the clock of Engine::get_time().
struct Window {
  Time begin{};
  Time end{};
  // IDs of the tenants concerned. Empty means all.
  std::vector<uint32_t> tenants;

  bool has_tenant(uint32_t tenant) const;
};

// `count` lost packets of one stream that were scheduled in [begin, end), an interval of 100 us.
struct LostRange {
  proto::StreamId stream;
  uint64_t count = 0;
  Time begin{};
  Time end{};
  // The first sequence number of the gap that they are part of.
  uint64_t gap_begin = 0;
};

// A packet that arrives only corrupted or at another tenant also counts as lost. Probes and packets
// that must be denied are not part of sent, delivered and lost.
struct Verdict {
  // Empty if the run is valid.
  std::string invalid_reason;
  uint64_t scheduled = 0;
  uint64_t scheduled_sent = 0;
  uint64_t generator_dropped = 0;

  uint64_t sent = 0;
  uint64_t delivered = 0;
  uint64_t lost = 0;
  uint64_t duplicated = 0;
  uint64_t reordered = 0;
  uint64_t corrupted = 0;
  uint64_t cross_tenant = 0;
  // Frame bytes of `sent` and `probed` together. A meter also counts, under other tuples, the
  // denied packets that reach it before the firewall.
  uint64_t flow_bytes = 0;
  uint64_t denied_sent = 0;
  uint64_t denied_delivered = 0;
  uint64_t icmp_errors = 0;

  // Short flows opened after the warm-up.
  uint64_t new_flows = 0;
  // Equal to the number of live flows.
  uint64_t probed = 0;
  uint64_t state_lost = 0;
  uint64_t mapping_changed = 0;

  std::vector<LostRange> lost_ranges;

  bool is_valid() const { return invalid_reason.empty(); }
  // The sum of all violations except `lost`, which faults and rate limits can exempt.
  uint64_t count_violations_except_loss() const;
};

// Joins the senders' and receivers' records of one tenant ID, or of all tenants.
Verdict compute_verdict(const proto::TrafficResults& results,
                        std::optional<uint32_t> tenant = std::nullopt);

// The lost packets that overlap none of `fault_windows`, in the order of their send times.
std::vector<LostRange> list_lost_outside(const Verdict& verdict,
                                         const std::vector<Window>& fault_windows);
uint64_t count_lost_outside(const Verdict& verdict, const std::vector<Window>& fault_windows);

// The packets with a scheduled send time in `window`, replies included.
uint64_t count_sent_packets(const proto::TrafficResults& results, const Window& window);

}  // namespace zinnia::traffic
