#pragma once

#include <map>

#include "gateway/core/attachment_links.h"
#include "link/gateway_message.h"

namespace zinnia {

// Tells an attachment's vswitch of a restart in place. See RestartNotices.
class RestartAnnouncement {
 public:
  // Schedules a notice. Returns whether the pause may begin: each primary has answered a recent
  // one, or has answered none for so long that it cannot be hearing this gateway.
  bool request_pause(const SliceContext& slice, const AttachmentLinks& links, Time now);
  // Schedules the notice that the pause has ended.
  void end_pause() { due_duration_ = Duration{}; }
  void handle_reply(const proto::GatewayMessage& message);
  void send_due_notice(const SliceContext& slice, const AttachmentLinks& links, Time now);

 private:
  // Of the present series of requests.
  Time first_request_time_ = Time::min();
  Time last_request_time_ = Time::min();
  std::optional<Duration> due_duration_;
  // By switch: when the latest notice that it has answered was sent.
  std::map<Address, Time> answered_times_;
};

}  // namespace zinnia
