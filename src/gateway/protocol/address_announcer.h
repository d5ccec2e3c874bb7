#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <utility>
#include <vector>

#include "base/token_bucket.h"
#include "gateway/protocol/neighbor_message.h"

namespace zinnia {

// Decides when a routed attachment announces which address, so that its neighbors replace an
// outdated MAC address and their Ethernet switches an outdated port. It also joins the
// solicited-node groups of those addresses, without which a snooping bridge drops solicitations.
class AddressAnnouncer {
 public:
  // The first interval is doubled after each round.
  static constexpr int kRoundCount = 6;
  static constexpr Duration kFirstRoundInterval = 1s;
  static constexpr size_t kMaxAddressCount = 4096;
  static constexpr size_t kBurstSize = 32;
  static constexpr Duration kBurstInterval = 32ms;

  using Sender = std::function<void(const HostAddress& address, const MacAddress& destination)>;

  // `config` outlives the announcer.
  AddressAnnouncer(const RoutingConfig& config, Sender send_announcement,
                   std::function<void(Bytes)> send_frame)
      : config_(config),
        send_announcement_(std::move(send_announcement)),
        send_frame_(std::move(send_frame)) {}

  // Starts the rounds over, with the own addresses and the proxy prefixes that fit
  // kMaxAddressCount.
  void start_rounds();

  // Reports the groups once more, as each round does. For an MLD query.
  void request_reports() { has_report_request_ = true; }

  // True during the rounds if a proxy prefix is too large for them.
  bool needs_sources() const { return !large_prefixes_.empty(); }
  // Announces `source`, that of a packet for the tenant, once per round if it is in such a prefix.
  void handle_source(const HostAddress& source, Time now);

  // Answers an IP packet for `destination` that `neighbor` sent to another unicast MAC address.
  void correct_neighbor(const MacAddress& neighbor, const HostAddress& destination, Time now);

  void run_timers(Time now);
  Time get_deadline() const { return std::min(deadline_, get_report_deadline()); }

 private:
  Time get_report_deadline() const {
    return has_report_request_ || report_index_ != 0 ? next_report_time_ : kNever;
  }
  void send_announcements(Time now);
  void send_reports(Time now);
  bool can_announce(const HostAddress& address) const;
  // An announcement outside the rounds needs a token, which also bounds the two sets below.
  bool has_tokens(Time now);
  void send_extra_announcement(const HostAddress& address, const MacAddress& destination);

  const RoutingConfig& config_;
  Sender send_announcement_;
  std::function<void(Bytes)> send_frame_;
  std::vector<HostAddress> addresses_;
  std::vector<IpPrefix> large_prefixes_;
  absl::flat_hash_set<HostAddress> announced_sources_;
  size_t next_index_ = 0;
  int completed_round_count_ = 0;
  Time deadline_ = kNever;
  // The groups of such a prefix are too many to report.
  bool has_large_ipv6_prefix_ = false;
  bool has_report_request_ = false;
  // Into `addresses_`.
  size_t report_index_ = 0;
  Time next_report_time_{};
  // The pairs of a neighbor and an address that were corrected before `correction_reset_time_`.
  absl::flat_hash_set<std::pair<MacAddress, HostAddress>> corrections_;
  Time correction_reset_time_{};
  TokenBucket extra_tokens_{kBurstSize * (1.0s / kBurstInterval), 2 * kBurstSize};
};

}  // namespace zinnia
