#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <set>

#include "function/load_balancer/load_balancer_settings.h"
#include "function/port_ledger.h"

namespace zinnia {

// For a load balancer whose own claim is unknown.
proto::PortClaim make_claim_of_all_backends(const proto::FunctionSpec& function);

// The backends for which a load balancer's primary holds a port, and those of its quarantines.
class BalancerPortClaim {
 public:
  explicit BalancerPortClaim(uint64_t function_id) : function_id_(function_id) {}

  // Discards the claim, since another primary or shard may have added holds.
  void use_ledger(const PortLedger& ledger);
  void discard_claim() { use_ledger(*ledger_); }
  bool is_quarantined(const SocketAddress& backend) const {
    return !quarantined_backends_.empty() && quarantined_backends_.contains(backend);
  }

  // For each hold that is written or scanned.
  void add_backend(const SocketAddress& backend);

  // When the caller must scan all holds again, and call publish_claim().
  Time get_next_scan() const { return next_scan_; }
  void start_scan();
  // Whether a backend was added after the last scan, so that publish_claim() is due.
  bool has_unpublished_backend() const { return has_unpublished_backend_; }
  void publish_claim(Time clock, Duration udp_timeout);
  const proto::PortClaim* find_claim() const { return claim_ ? &*claim_ : nullptr; }

 private:
  const uint64_t function_id_;
  const PortLedger* ledger_ = nullptr;
  absl::flat_hash_set<SocketAddress> quarantined_backends_;
  // Ordered, so that each primary reports the same claim.
  std::set<SocketAddress> backends_;
  bool has_unpublished_backend_ = false;
  Time next_scan_ = Time::min();
  std::optional<proto::PortClaim> claim_;
};

}  // namespace zinnia
