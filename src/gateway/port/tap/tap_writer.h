#pragma once

#include <sys/uio.h>

#include <climits>

#include "gateway/port/attachment_port.h"
#include "gateway/protocol/tcp_coalescer.h"

namespace zinnia {

// Writes an attachment's output to its TAP device. A written packet counts against the device's
// send buffer until the next device has sent it, unless a routing step or a socket takes it first.
// While that buffer is full, the output waits in its link instead of overflowing a qdisc.
class TapWriter {
 public:
  // TUNSETSNDBUF's value for no limit, which is the kernel's default.
  static constexpr int kUnlimitedBufferSize = INT_MAX;

  struct DeviceHandlers {
    // Runs TUNSETSNDBUF later, because that takes the kernel's rtnetlink lock.
    std::function<void(int size)> set_buffer_size;
    // While `is_enabled`, EPOLLOUT of the device must call resume_output().
    std::function<void(bool is_enabled)> watch_writability;
  };

  TapWriter(const FileDescriptor& device, AttachmentContext& context,
            const AttachmentHandlers& handlers, DeviceHandlers device_handlers);
  ~TapWriter() { context_.poller.unwatch_descriptor(timer_); }

  // See AttachmentPort::write_egress().
  EgressResult write_records(Bytes records);
  // Writes `records` from a later event, and accepts no others until then.
  void defer_records(Bytes records);
  void resume_output();
  Bytes get_unwritten_records() const { return unwritten_records_; }

 private:
  // Removes the first packet from `records` and returns zero, or else returns errno.
  int write_packet(Bytes& records);
  // Returns the records for which the send buffer has no room.
  Bytes write_packets(Bytes records);
  void update_buffer_size(Time now);
  void set_timer(Duration interval);

  const FileDescriptor& device_;
  AttachmentContext& context_;
  const AttachmentHandlers& handlers_;
  DeviceHandlers device_handlers_;
  TcpCoalescer coalescer_;
  std::vector<iovec> vectors_;
  ByteVector unwritten_records_;
  // The last size requested, or zero: a persistent or inherited device may have any.
  int buffer_size_ = 0;
  Time progress_time_{};
  Time unlimited_until_ = Time::min();
  Poller::Handler timer_handler_{[this](uint32_t /*events*/) { resume_output(); }};
  FileDescriptor timer_;
};

}  // namespace zinnia
