#include "gateway/port/underlay/remote_queue_flush.h"

#include "base/quarantine_time.h"

namespace zinnia {
namespace {

// The first gratuitous ARP makes the remote endpoint send its neighbor queue within this time.
constexpr Duration kFlushTime = 100ms;

}  // namespace

RemoteQueueFlush::RemoteQueueFlush(Time now) : queue_expiry_(now + kVniQuarantineTime) {}

RemoteQueueFlush::RemoteQueueFlush(const proto::SavedPort::Flush& saved)
    : is_running_(saved.is_running()),
      has_left_standby_(saved.has_left_standby()),
      queue_expiry_(saved.queue_expiry_ns()) {}

void RemoteQueueFlush::handle_mode(PortMode mode, bool uses_arp, Time now) {
  // The successor in an early takeover may be the first gateway that announces the address.
  is_running_ = mode == PortMode::kActive &&
                (is_running_ || (uses_arp && !has_left_standby_ && now < queue_expiry_));
  has_left_standby_ |= mode != PortMode::kStandby;
}

void RemoteQueueFlush::record_announcement(Time now) {
  end_time_ = std::min(end_time_, now + kFlushTime);
}

void RemoteQueueFlush::handle_renewal(bool uses_arp, Time decision_time) {
  is_running_ &= uses_arp && decision_time < end_time_;
  if (!uses_arp) {
    queue_expiry_ = Time::min();
  }
}

proto::SavedPort::Flush RemoteQueueFlush::save_state() const {
  proto::SavedPort::Flush saved;
  saved.set_is_running(is_running_);
  saved.set_has_left_standby(has_left_standby_);
  saved.set_queue_expiry_ns(queue_expiry_.count());
  return saved;
}

}  // namespace zinnia
