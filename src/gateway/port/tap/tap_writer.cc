#include "gateway/port/tap/tap_writer.h"

#include <sys/timerfd.h>
#include <sys/uio.h>

#include "gateway/protocol/records.h"

namespace zinnia {
namespace {

// About 110 packets of 1,500 bytes, or 300 small ones. Linux's default queue has 1,000.
constexpr int kBufferSize = 256 * 1024;
// EPOLLOUT needs a half-empty buffer, and a device that is up.
constexpr Duration kRetryInterval = 50ms;
// A stopped port of a bridge must not block the others, so the limit then ends for kWaitBackoff.
constexpr Duration kProgressTimeout = 300ms;
constexpr Duration kWaitBackoff = 10s;

}  // namespace

TapWriter::TapWriter(const FileDescriptor& device, AttachmentContext& context,
                     const AttachmentHandlers& handlers, DeviceHandlers device_handlers)
    : device_(device),
      context_(context),
      handlers_(handlers),
      device_handlers_(std::move(device_handlers)),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)) {
  // Without a timer, a wait could last for ever.
  if (!context_.poller.watch_descriptor(timer_, EPOLLIN, timer_handler_).ok()) {
    unlimited_until_ = kNever;
  }
}

int TapWriter::write_packet(Bytes& records) {
  Bytes remainder = records;
  const TcpCoalescer::Packet packet = coalescer_.take_packet(remainder);
  vectors_.clear();
  for (const Bytes piece : packet.pieces) {
    vectors_.push_back({const_cast<uint8_t*>(piece.data()), piece.size()});
  }
  if (writev(device_.get_value(), vectors_.data(), static_cast<int>(vectors_.size())) >= 0) {
    handlers_.on_sent(records.first(records.size() - remainder.size()));
  } else if (errno == EINVAL) {
    for (size_t index = 0; index < packet.frame_count; ++index) {
      handlers_.on_drop(proto::DROP_REASON_MALFORMED);
    }
  } else {
    return errno;
  }
  records = remainder;
  return 0;
}

Bytes TapWriter::write_packets(Bytes records) {
  while (!records.empty()) {
    const int error = write_packet(records);
    if (error == EAGAIN) {
      break;
    }
    if (error != 0) {
      take_record(records);
      handlers_.on_drop(proto::DROP_REASON_ATTACHMENT_DOWN);
    }
  }
  return records;
}

void TapWriter::update_buffer_size(Time now) {
  const int size = now >= unlimited_until_ ? kBufferSize : kUnlimitedBufferSize;
  if (std::exchange(buffer_size_, size) != size) {
    device_handlers_.set_buffer_size(size);
  }
}

void TapWriter::set_timer(Duration interval) {
  const itimerspec setting{.it_value = {.tv_nsec = interval.count()}};
  timerfd_settime(timer_.get_value(), 0, &setting, nullptr);
}

EgressResult TapWriter::write_records(Bytes records) {
  if (!unwritten_records_.empty()) {
    return EgressResult::kBlocked;
  }
  update_buffer_size(read_clock());
  if (const int error = records.empty() ? 0 : write_packet(records);
      error != 0 && error != EAGAIN) {
    return EgressResult::kDown;
  }
  defer_records(write_packets(records));
  return EgressResult::kAccepted;
}

void TapWriter::defer_records(Bytes records) {
  if (!records.empty()) {
    unwritten_records_.assign(records.begin(), records.end());
    progress_time_ = read_clock();
    set_timer(kRetryInterval);
    device_handlers_.watch_writability(true);
  }
}

void TapWriter::resume_output() {
  if (unwritten_records_.empty()) {
    return;
  }
  const Time now = read_clock();
  const Bytes remainder = write_packets(unwritten_records_);
  if (remainder.size() < unwritten_records_.size()) {
    progress_time_ = now;
    unwritten_records_.erase(unwritten_records_.begin(),
                             unwritten_records_.end() - std::ssize(remainder));
  } else if (now >= progress_time_ + kProgressTimeout) {
    unlimited_until_ = now + kWaitBackoff;
    update_buffer_size(now);
  }
  // This also clears an expiry, and a zero interval stops the timer.
  set_timer(unwritten_records_.empty() ? Duration{} : kRetryInterval);
  if (unwritten_records_.empty()) {
    device_handlers_.watch_writability(false);
    handlers_.on_egress_resumed();
  }
}

}  // namespace zinnia
