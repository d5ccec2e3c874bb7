#include "switch/send_thread.h"

#include <sys/prctl.h>

#include "transport/cpu_affinity.h"
#include "transport/event_loop.h"

namespace zinnia {
namespace {

// Smaller sends stay on the calling thread. Their fixed cost makes its batches grow to this size,
// and so limits the number of system calls that this thread must keep up with.
constexpr size_t kMinQueuedSize = 8 * 1024;
constexpr size_t kMaxSendSize = 64 * 1024;
constexpr Duration kSpinDuration = 2ms;

// Leaves the core to its other hardware thread for about a microsecond.
void pause_cpu() {
#ifdef __x86_64__
  for (int count = 0; count < 32; ++count) {
    __builtin_ia32_pause();
  }
#endif
}

}  // namespace

SendThread::SendThread(TunnelSocket& tunnel, int cpu) : tunnel_(tunnel) {
  for (Slot& slot : slots_) {
    slot.datagrams.resize(kMaxSendSize);
  }
  thread_ = std::thread([this, cpu] {
    prctl(PR_SET_NAME, "zinnia-send");
    set_thread_cpus({cpu});
    run();
  });
}

SendThread::~SendThread() {
  is_stopped_ = true;
  wake_thread();
  thread_.join();
}

void SendThread::send_datagrams(Address destination, Bytes datagrams, size_t datagram_size) {
  const uint64_t queued_count = queued_count_.load(std::memory_order_relaxed);
  bool must_queue = false;
  for (uint64_t index = sent_count_; index < queued_count; ++index) {
    must_queue |= slots_[index % slots_.size()].destination == destination;
  }
  const bool is_large = datagrams.size() >= kMinQueuedSize;
  if (must_queue || (is_large && is_awake_)) {
    while (queued_count - sent_count_ == slots_.size()) {
      std::this_thread::yield();
    }
    Slot& slot = slots_[queued_count % slots_.size()];
    slot.destination = destination;
    slot.datagram_size = datagram_size;
    slot.datagrams.assign(datagrams.begin(), datagrams.end());
    queued_count_ = queued_count + 1;
  } else {
    // A sleeping thread would add its wake-up to the delay.
    tunnel_.send_datagrams(destination, datagrams, datagram_size);
  }
  if ((must_queue || is_large) && !is_awake_) {
    wake_thread();
  }
}

void SendThread::wake_thread() {
  is_awake_ = true;
  is_awake_.notify_one();
}

void SendThread::run() {
  for (uint64_t count = 0; wait_for_slot(count); sent_count_ = ++count) {
    const Slot& slot = slots_[count % slots_.size()];
    tunnel_.send_datagrams(slot.destination, slot.datagrams, slot.datagram_size);
  }
}

bool SendThread::wait_for_slot(uint64_t sent_count) {
  Time spin_end = read_clock() + kSpinDuration;
  while (true) {
    // Read first, so that a slot which was queued before the stop is still seen.
    const bool is_stopped = is_stopped_;
    if (queued_count_ != sent_count) {
      return true;
    }
    if (is_stopped) {
      return false;
    }
    if (read_clock() < spin_end) {
      pause_cpu();
      continue;
    }
    is_awake_ = false;
    // Whoever changes one of these after the check also sees the store above, and wakes the thread.
    if (queued_count_ == sent_count && !is_stopped_) {
      is_awake_.wait(false);
    }
    is_awake_ = true;
    spin_end = read_clock() + kSpinDuration;
  }
}

}  // namespace zinnia
