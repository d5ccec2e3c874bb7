#include "switch/saved_times.h"

#include <algorithm>

namespace zinnia {

void shift_saved_times(proto::SavedGateway& saved, Duration offset) {
  const auto shift_link = [&](proto::SavedLink& link) {
    link.set_stream_clock_offset_ns(link.stream_clock_offset_ns() - offset.count());
  };
  const auto shift_neighbor = [&](proto::SavedAttachment::Neighbor& neighbor) {
    if (neighbor.has_learn_time_ns()) {
      neighbor.set_learn_time_ns(neighbor.learn_time_ns() + offset.count());
    }
  };
  for (proto::SavedAttachment& attachment : *saved.mutable_attachments()) {
    std::ranges::for_each(*attachment.mutable_shard_links(), shift_link);
    if (attachment.has_link()) {
      shift_link(*attachment.mutable_link());
    }
    if (attachment.port().flush().queue_expiry_ns() > 0) {
      proto::SavedPort::Flush& flush = *attachment.mutable_port()->mutable_flush();
      flush.set_queue_expiry_ns(flush.queue_expiry_ns() + offset.count());
    }
    std::ranges::for_each(*attachment.mutable_neighbors(), shift_neighbor);
    std::ranges::for_each(*attachment.mutable_uncached_bindings(), shift_neighbor);
    if (attachment.has_policer()) {
      const auto shift_time = [&](int64_t time_ns) {
        return time_ns > 0 ? time_ns + offset.count() : 0;
      };
      proto::SavedAttachment::Policer& policer = *attachment.mutable_policer();
      policer.set_credit_expiry_ns(shift_time(policer.credit_expiry_ns()));
      policer.set_retention_start_ns(shift_time(policer.retention_start_ns()));
      policer.set_retention_end_ns(shift_time(policer.retention_end_ns()));
    }
    if (attachment.has_announcement()) {
      auto& announcement = *attachment.mutable_announcement();
      announcement.set_first_arrival_ns(announcement.first_arrival_ns() + offset.count());
    }
  }
}

}  // namespace zinnia
