#pragma once

#include <absl/status/status.h>
#include <linux/aio_abi.h>

#include "io/file_descriptor.h"

namespace zinnia::memif {

// Increments the eventfd of an untrusted process without blocking. A write() would block if that
// process cleared O_NONBLOCK and filled the counter, and has no flag to prevent it. The kernel
// instead increments the counter itself, for an AIO request that completes at once.
class InterruptSender {
 public:
  InterruptSender() = default;
  InterruptSender(const InterruptSender&) = delete;
  InterruptSender& operator=(const InterruptSender&) = delete;
  ~InterruptSender();

  // Precedes send_interrupt(). It has no effect after a success.
  absl::Status open_context();
  void send_interrupt(int event_descriptor);

 private:
  aio_context_t context_ = 0;
  // The requests poll it.
  FileDescriptor writable_descriptor_;
  size_t completion_count_ = 0;
};

}  // namespace zinnia::memif
