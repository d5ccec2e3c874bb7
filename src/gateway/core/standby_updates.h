#pragma once

#include <map>

#include "gateway/core/port_host.h"
#include "link/gateway_message.h"

namespace zinnia {

// Gives the standbys of an attachment what they need for a takeover: the path MTUs that the active
// gateway has learned, and the revision of a specification that has changed.
class StandbyUpdates {
 public:
  StandbyUpdates(const SliceContext& slice, PortHost& host, EndpointId attachment_id)
      : slice_(slice), host_(host), attachment_id_(attachment_id) {}

  // Called with the digest of each AttachmentUpdate.
  void set_spec_digest(uint64_t digest);

  // For the active gateway, whose lease requests make it call this often enough.
  void send_updates(Time now);

  // For a standby.

  void handle_update(const proto::GatewayMessage::StandbyUpdate& update);
  // Passes the received entries to the port.
  void restore_path_mtus();

 private:
  const SliceContext& slice_;
  PortHost& host_;
  EndpointId attachment_id_;
  std::optional<uint64_t> spec_digest_;
  uint32_t spec_change_count_ = 0;
  // Of the specification and the learned state together, at `send_time_`.
  uint32_t sent_change_count_ = 0;
  Time send_time_ = Time::min();
  std::map<uint32_t, uint32_t> received_path_mtus_;
};

}  // namespace zinnia
