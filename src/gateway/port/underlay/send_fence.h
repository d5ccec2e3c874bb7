#pragma once

#include <absl/functional/function_ref.h>
#include <linux/aio_abi.h>
#include <netinet/in.h>

#include "base/time.h"
#include "io/file_descriptor.h"

namespace zinnia {

// Makes the kernel refuse a send that starts after its deadline, even if the process was paused
// between its last clock check and the system call. See
// journal/bugs/GW-181-late-send-after-pause.md.
//
// The kernel completes an AIO poll of a timerfd without running the process, by writing an event to
// a ring in the process's memory. The send's destination address is stored where that event will be
// written. Once the timer has expired, sendmsg() therefore reads an invalid address family.
class SendFence {
 public:
  SendFence() = default;
  SendFence(const SendFence&) = delete;
  SendFence& operator=(const SendFence&) = delete;
  ~SendFence();

  // Precedes run_send(). It has no effect after a success.
  absl::Status open_context();

  // `send` passes its argument to the kernel without copying it, and returns zero or an errno
  // value. Returns that result, or ETIME if `deadline` has passed and nothing was sent.
  int run_send(const sockaddr_in& destination, Time deadline,
               absl::FunctionRef<int(const sockaddr_in&)> send);

 private:
  void set_timer(Time expiry);
  // These return false after an error.
  bool submit_poll();
  bool wait_for_completion();

  // The address of the ring.
  aio_context_t context_ = 0;
  FileDescriptor timer_;
  Time expiry_ = kNever;
  // The ring's entry for the completion of the pending poll. Null if none is pending.
  io_event* next_event_ = nullptr;
};

}  // namespace zinnia
