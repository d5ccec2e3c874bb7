#include "gateway/port/underlay/send_fence.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include <cerrno>
#include <new>

#include "base/clock.h"

namespace zinnia {
namespace {

// The start of an AIO ring, which its events follow. Linux keeps this layout for the programs that
// read completions without a system call, but exports no header for it.
struct RingHeader {
  uint32_t id;
  uint32_t event_count;
  uint32_t head;
  uint32_t tail;
  uint32_t magic;
  uint32_t compatible_features;
  uint32_t incompatible_features;
  uint32_t header_size;
};

// Becomes the first eight bytes of the event. AF_UNSPEC would be accepted as a destination.
constexpr uint64_t kInvalidAddress = UINT64_MAX;

static_assert(sizeof(sockaddr_in) <= sizeof(io_event));

}  // namespace

SendFence::~SendFence() {
  if (context_ != 0) {
    syscall(SYS_io_destroy, context_);
  }
}

absl::Status SendFence::open_context() {
  if (context_ != 0) {
    return absl::OkStatus();
  }
  timer_ = FileDescriptor(timerfd_create(kClockId, TFD_CLOEXEC));
  if (!timer_.is_open()) {
    return make_errno_status("timerfd_create");
  }
  return syscall(SYS_io_setup, 1, &context_) == 0
             ? absl::OkStatus()
             : make_errno_status("io_setup, which needs CONFIG_AIO and room below fs.aio-max-nr");
}

void SendFence::set_timer(Time expiry) {
  expiry_ = expiry;
  const itimerspec setting{.it_value = {expiry / 1s, (expiry % 1s).count()}};
  timerfd_settime(timer_.get_value(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

bool SendFence::submit_poll() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  auto* header = reinterpret_cast<RingHeader*>(context_);
  io_event* event = reinterpret_cast<io_event*>(header + 1) + header->tail;
  iocb request{.aio_data = kInvalidAddress,
               .aio_lio_opcode = IOCB_CMD_POLL,
               .aio_fildes = static_cast<uint32_t>(timer_.get_value()),
               .aio_buf = POLLIN};
  iocb* requests = &request;
  next_event_ = syscall(SYS_io_submit, context_, 1, &requests) == 1 ? event : nullptr;
  return next_event_ != nullptr;
}

bool SendFence::wait_for_completion() {
  io_event event{};
  if (syscall(SYS_io_getevents, context_, 1, 1, &event, nullptr) != 1) {
    return false;
  }
  next_event_ = nullptr;
  return true;
}

int SendFence::run_send(const sockaddr_in& destination, Time deadline,
                        absl::FunctionRef<int(const sockaddr_in&)> send) {
  while (true) {
    // This store precedes the clock check, so it cannot replace the event unnoticed.
    const sockaddr_in* address =
        next_event_ != nullptr ? new (next_event_) sockaddr_in(destination) : nullptr;
    const Time now = read_clock();
    if (now >= deadline) {
      return ETIME;
    }
    if (address == nullptr) {
      set_timer(deadline);
      if (!submit_poll()) {
        return errno;
      }
    } else if (now >= expiry_) {
      if (!wait_for_completion() && errno != EINTR) {
        return errno;
      }
    } else if (deadline < expiry_) {
      set_timer(deadline);
    } else if (const int error = send(*address); error != EAFNOSUPPORT || read_clock() < expiry_) {
      return error;
    }
  }
}

}  // namespace zinnia
