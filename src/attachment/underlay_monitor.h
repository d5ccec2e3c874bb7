#pragma once

#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace zinnia {

// Why an active floating address passes no traffic.
struct UnderlayFault {
  enum class Kind : uint8_t {
    kNone,
    // The underlay may still prefer this gateway's route, so a takeover could lose the tenant's
    // frames. Only a move, which needs a proof of the target's route, is safe.
    kSuspected,
    // The gateway cannot send, so a standby should take over.
    kConfirmed,
  };

  Kind kind = Kind::kNone;
  // A static string.
  std::string_view message;
};

// Decides whether the active gateway of a floating address has lost its underlay. It does no I/O.
// At each renewal of the address, its owner calls update_state(), and then sends echo requests if
// needs_echo_request().
//
// The end of the BGP session is no fault by itself: during a graceful restart, the routers keep
// this gateway's route and may prefer it to a successor's.
class UnderlayMonitor {
 public:
  // What has happened since the previous renewal.
  struct Observation {
    // Why the interface or the routing table prevents sending, or empty. A static string.
    std::string_view link_error;
    bool has_ingress = false;
    // The machine's packet filter has dropped a frame.
    bool has_filtered_egress = false;
    bool has_echo_reply = false;
  };

  // `had_bgp_session` is from the preceding process of a restart in place.
  explicit UnderlayMonitor(bool had_bgp_session = false)
      : session_(had_bgp_session ? Session::kEstablished : Session::kNeverEstablished) {}

  // In any mode of the port.
  void record_bgp_session() { session_ = Session::kEstablished; }
  void record_missing_bgp_session(bool is_next_hop_unreachable);
  void update_state(const Observation& observation, Time now);
  // For a gateway that is no longer active.
  void clear_fault();

  bool needs_echo_request() const { return needs_echo_request_; }
  // A fault counts once it has lasted for kUnderlayTimeout.
  UnderlayFault get_fault() const { return fault_; }
  bool had_bgp_session() const { return session_ != Session::kNeverEstablished; }

 private:
  enum class Session : uint8_t { kNeverEstablished, kEstablished, kLost, kLostWithNextHop };

  UnderlayFault diagnose_fault(const Observation& observation) const;

  Session session_;
  bool needs_echo_request_ = false;
  // Since when each observation has shown a fault, and a confirmed one.
  Time fault_start_ = kNever;
  Time confirmation_start_ = kNever;
  UnderlayFault fault_;
};

}  // namespace zinnia
