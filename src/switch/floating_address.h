#pragma once

#include "spec/attachment_spec.h"
#include "switch/attachment.h"

namespace zinnia {

// An IP address that follows a VXLAN attachment between gateways.
//
// The address is on the loopback interface while the port receives, and on the floating interface
// while the underlay is to send here: there the kernel answers ARP requests for it, and a routing
// daemon sees a connected route. Both have a lifetime, so a paused or crashed gateway loses them.
class FloatingAddress {
 public:
  // `handlers` must outlive the object. An inherited address stays as it is until set_mode().
  FloatingAddress(const VxlanConfig& config, AttachmentContext& context,
                  const AttachmentHandlers& handlers, bool is_inherited);
  FloatingAddress(const FloatingAddress&) = delete;
  FloatingAddress& operator=(const FloatingAddress&) = delete;
  ~FloatingAddress() { set_mode(PortMode::kStandby); }

  // The setup thread applies it, and renews the lifetime.
  void set_mode(PortMode mode);

  const absl::Status& get_status() const { return status_; }
  bool is_settled() const { return pending_count_ == 0; }
  // Whether the machine can send from the address.
  bool is_local() const;

 private:
  void handle_result(const absl::Status& status, Time expiry);

  VxlanConfig config_;
  AttachmentContext& context_;
  const AttachmentHandlers& handlers_;
  absl::Status status_ = absl::UnavailableError(kPortOpeningMessage);
  PortMode mode_ = PortMode::kStandby;
  Time announcement_end_{};
  Time expiry_ = Time::min();
  size_t pending_count_ = 0;
  // Expires with this object.
  std::shared_ptr<FloatingAddress*> handle_ = std::make_shared<FloatingAddress*>(this);
};

}  // namespace zinnia
