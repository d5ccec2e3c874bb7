#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/time.h"
#include "gateway/protocol/echo_state.h"

namespace zinnia {

// Why an active floating address passes no traffic.
struct UnderlayFault {
  enum class Kind : uint8_t {
    kNone,
    // Nothing shows whether the route exists, so any response could lose the tenant's frames.
    kUnknown,
    // Replies to the floating address have stopped, and those to the machine's own have not. A new
    // filter can cause that too, so only a move that does not displace an existing route is safe.
    kSuspected,
    // The gateway cannot send, so a standby should take over.
    kConfirmed,
  };

  Kind kind = Kind::kNone;
  // A static string. Empty for kNone and kUnknown.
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
    EchoState replies;
  };

  UnderlayMonitor() = default;
  // Continues after a restart in place.
  UnderlayMonitor(bool had_bgp_session, bool expects_replies, Time now);

  // In any mode of the port.
  void record_bgp_session() { session_ = Session::kEstablished; }
  void record_missing_bgp_session(bool is_next_hop_unreachable);
  void record_echo_reply(Time time) { last_reply_time_ = std::max(last_reply_time_, {time}); }
  void update_state(const Observation& observation, Time now);
  // For a gateway that is no longer active.
  void clear_fault();

  bool needs_echo_request() const { return needs_echo_request_; }
  // A fault counts once it has lasted for kUnderlayTimeout.
  UnderlayFault get_fault() const { return fault_; }
  bool had_bgp_session() const { return session_ != Session::kNeverEstablished; }
  // The floating address has had a reply since shortly before the end of the BGP session.
  bool expects_replies() const { return last_reply_time_.has_value(); }

 private:
  enum class Session : uint8_t { kNeverEstablished, kEstablished, kLost, kLostWithNextHop };

  void record_replies(const EchoState& replies, Time now);
  // Returns whether a request is due that only updates expects_replies().
  bool schedule_baseline_request(Time now);
  std::string_view find_send_error(const Observation& observation) const;
  UnderlayFault diagnose_silence(Time now) const;

  Session session_ = Session::kNeverEstablished;
  bool needs_echo_request_ = false;
  // Since when the gateway has been active.
  Time active_start_ = kNever;
  Time next_baseline_time_ = Time::min();
  // Since when it has had no session, no ingress and no reply from the remote endpoint.
  Time silence_start_ = kNever;
  // Since when find_send_error() has found one.
  Time send_error_start_ = kNever;
  // The latest replies to the floating address: any, and the first hop's.
  std::optional<Time> last_reply_time_;
  Time last_first_hop_time_ = Time::min();
  // The latest replies to the machine's own address: any, and the remote endpoint's.
  Time last_control_time_ = Time::min();
  Time last_remote_control_time_ = Time::min();
  UnderlayFault fault_;
};

}  // namespace zinnia
