#pragma once

#include <atomic>
#include <set>

#include "gateway/port/attachment_port.h"
#include "spec/attachment_spec.h"

namespace zinnia {

// The IP address of a gateway group at one gateway, which all the group's ports share.
//
// The address is on the loopback interface while this object exists. While the gateway announces
// it, it is also on a TUN device, where a routing daemon sees a connected route. That address has a
// lifetime, so a paused gateway loses it, and the device ends with the process.
class AnycastAddress {
 public:
  struct Handlers {
    // After a change of get_status().
    std::function<void()> on_status_changed;
    // After a change of what add_state() reports.
    std::function<void()> on_state_changed;
    // Every kAddressRefreshInterval while the address is local.
    std::function<void()> on_probe_due;
  };

  // An inherited address stays as it is until set_route().
  AnycastAddress(uint32_t ip_address, AttachmentContext& context, Handlers handlers,
                 const InheritedPort* inherited);
  AnycastAddress(const AnycastAddress&) = delete;
  AnycastAddress& operator=(const AnycastAddress&) = delete;
  ~AnycastAddress();

  // See PortHost::set_anycast_route().
  void set_route(bool is_announced) {
    request_mode(is_announced ? Mode::kAnnounced : Mode::kLocal);
  }

  // OK from when the address is first local.
  const absl::Status& get_status() const { return status_; }
  bool has_lost_bgp_session() const { return bgp_session_ == BgpSession::kLost; }
  bool awaits_bgp_session() const { return bgp_session_ == BgpSession::kNeverSeen; }
  // The indexes of the interfaces that have had a BGP session since the gateway has had the
  // address.
  const std::set<int>& get_uplinks() const { return uplinks_; }
  void add_state(PortState& state) const;
  void save_state(proto::SavedPort& saved, DescriptorList& descriptors) const;

 private:
  enum class Mode : uint8_t { kAbsent, kLocal, kAnnounced };
  enum class BgpSession : uint8_t { kNeverSeen, kEstablished, kLost };
  // Holds the latest request until a worker thread takes it, so an address has one task at most.
  struct RequestSlot {
    std::atomic<std::optional<Mode>> mode;
    std::atomic<Time> time;
  };

  // Blocks.
  static absl::Status apply_mode(int device, uint32_t ip_address, Mode mode, Time request_time);
  void request_mode(Mode mode);
  void handle_result(const absl::Status& result);
  void probe_bgp_session();
  void handle_bgp_probe(bool has_session, const std::set<int>& uplinks);

  uint32_t ip_address_;
  AttachmentContext& context_;
  Handlers handlers_;
  absl::Status status_ = absl::UnavailableError(kPortOpeningMessage);
  // The last request of an open address has failed.
  bool has_request_error_ = false;
  BgpSession bgp_session_ = BgpSession::kNeverSeen;
  std::set<int> uplinks_;
  Poller::Handler timer_handler_{[this](uint32_t /*events*/) { probe_bgp_session(); }};
  FileDescriptor probe_timer_;
  std::shared_ptr<RequestSlot> request_slot_ = std::make_shared<RequestSlot>();
  // Expires with this object.
  std::shared_ptr<AnycastAddress*> handle_ = std::make_shared<AnycastAddress*>(this);
};

}  // namespace zinnia
