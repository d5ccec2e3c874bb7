#include "memif/interrupt_sender.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>

#include <array>

namespace zinnia::memif {
namespace {

constexpr size_t kMaxCompletionCount = 32;

}  // namespace

InterruptSender::~InterruptSender() {
  if (context_ != 0) {
    syscall(SYS_io_destroy, context_);
  }
}

absl::Status InterruptSender::open_context() {
  if (context_ != 0) {
    return absl::OkStatus();
  }
  writable_descriptor_ = FileDescriptor(eventfd(0, EFD_CLOEXEC));
  if (!writable_descriptor_.is_open()) {
    return make_errno_status("eventfd");
  }
  return syscall(SYS_io_setup, kMaxCompletionCount, &context_) == 0
             ? absl::OkStatus()
             : make_errno_status("io_setup, which needs CONFIG_AIO and room below fs.aio-max-nr");
}

void InterruptSender::send_interrupt(int event_descriptor) {
  iocb request{.aio_lio_opcode = IOCB_CMD_POLL,
               .aio_fildes = static_cast<uint32_t>(writable_descriptor_.get_value()),
               .aio_buf = POLLOUT,
               .aio_flags = IOCB_FLAG_RESFD,
               .aio_resfd = static_cast<uint32_t>(event_descriptor)};
  iocb* requests = &request;
  syscall(SYS_io_submit, context_, 1, &requests);
  if (++completion_count_ == kMaxCompletionCount) {
    std::array<io_event, kMaxCompletionCount> events;
    syscall(SYS_io_getevents, context_, 0, events.size(), events.data(), nullptr);
    completion_count_ = 0;
  }
}

}  // namespace zinnia::memif
