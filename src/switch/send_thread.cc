#include "switch/send_thread.h"

#include <sys/prctl.h>

#include "transport/cpu_affinity.h"
#include "transport/event_loop.h"

namespace zinnia {
namespace {

// A send of this size wakes the thread, and is queued however long the queue is.
constexpr size_t kMinLargeSendSize = 8 * 1024;
// A smaller send stays on the calling thread once this many are queued. Its fixed cost makes that
// thread's batches grow, and so limits the number of system calls that this one must keep up with.
constexpr uint64_t kMaxQueueLengthForSmallSend = 2;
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

bool SendThread::defer_datagrams(const PlaintextDatagrams& datagrams) {
  const uint64_t queued_count = queued_count_.load(std::memory_order_relaxed);
  bool must_queue = false;
  for (uint64_t index = sent_count_; index < queued_count; ++index) {
    must_queue |=
        slots_[index % slots_.size()].datagrams.get_destination() == datagrams.destination;
  }
  const bool is_large = datagrams.bytes.size() >= kMinLargeSendSize;
  const bool has_short_queue = queued_count - sent_count_ < kMaxQueueLengthForSmallSend;
  // A sleeping thread would add its wake-up to the delay.
  const bool is_deferred = must_queue || ((is_large || has_short_queue) && is_awake_);
  if (is_deferred) {
    while (queued_count - sent_count_ == slots_.size()) {
      std::this_thread::yield();
    }
    slots_[queued_count % slots_.size()].datagrams.copy_datagrams(datagrams);
    queued_count_ = queued_count + 1;
  }
  // The thread may have fallen asleep since `is_awake_` was read above.
  if ((is_deferred || is_large) && !is_awake_) {
    wake_thread();
  }
  return is_deferred;
}

void SendThread::wake_thread() {
  is_awake_ = true;
  is_awake_.notify_one();
}

void SendThread::run() {
  for (uint64_t count = 0; wait_for_slot(count); sent_count_ = ++count) {
    DetachedDatagrams& datagrams = slots_[count % slots_.size()].datagrams;
    tunnel_.send_or_drop_datagrams(datagrams.get_destination(), datagrams.encrypt_frames(),
                                   datagrams.get_datagram_size());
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
