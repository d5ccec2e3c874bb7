#include "gateway/core/restart_announcement.h"

namespace zinnia {
namespace {

// The rest of RestartNotices::kMaxDuration is left for the pause.
constexpr Duration kMaxNoticeAge = 500ms;
constexpr Duration kReplyTimeout = 1s;

}  // namespace

bool RestartAnnouncement::request_pause(const SliceContext& slice, const AttachmentLinks& links,
                                        Time now) {
  if (std::exchange(last_request_time_, now) + kReplyTimeout < now) {
    first_request_time_ = now;
  }
  due_duration_ = RestartNotices::kMaxDuration;
  return now >= first_request_time_ + kReplyTimeout ||
         std::ranges::all_of(links, [&](const auto& link) {
           const auto entry =
               answered_times_.find(slice.forwarding.get_location(link->get_end().peer_id).address);
           return entry != answered_times_.end() && entry->second > now - kMaxNoticeAge;
         });
}

void RestartAnnouncement::handle_reply(const proto::GatewayMessage& message) {
  if (const Time send_time{message.restart_notice_reply().requested_at_ns()};
      message.restart_notice_reply().duration_us() != 0) {
    Time& time = answered_times_.try_emplace(Address{message.origin()}, send_time).first->second;
    time = std::max(time, send_time);
  }
}

void RestartAnnouncement::send_due_notice(const SliceContext& slice, const AttachmentLinks& links,
                                          Time now) {
  const std::optional<Duration> duration = std::exchange(due_duration_, std::nullopt);
  if (!duration.has_value()) {
    return;
  }
  proto::GatewayMessage message;
  message.mutable_restart_notice()->set_requested_at_ns(now.count());
  message.mutable_restart_notice()->set_duration_us(*duration / 1us);
  for (const auto& link : links) {
    send_to_members(slice, link->get_end().id, link->get_end().peer_id, message);
  }
}

}  // namespace zinnia
