#pragma once

#include <array>
#include <atomic>
#include <thread>

#include "base/time.h"
#include "io/tunnel_socket.h"
#include "tunnel/cipher/plaintext_datagrams.h"

namespace zinnia {

// Takes sends off the packet thread, which then copies the datagrams instead of encrypting
// them and waiting for the kernel. One thread calls defer_datagrams().
class SendThread {
 public:
  // `tunnel` outlives this.
  SendThread(TunnelSocket& tunnel, int cpu);
  SendThread(const SendThread&) = delete;
  SendThread& operator=(const SendThread&) = delete;
  // Sends what is queued.
  ~SendThread();

  // See Host::defer_datagrams(). Returns false only if nothing is queued for the destination, so
  // that its datagrams stay in order.
  bool defer_datagrams(const PlaintextDatagrams& datagrams);

 private:
  struct alignas(64) Slot {
    DetachedDatagrams datagrams;
  };

  void run();
  // Returns false once the thread must stop.
  bool wait_for_slot(uint64_t sent_count);
  void wake_thread();

  TunnelSocket& tunnel_;
  std::array<Slot, 16> slots_;
  alignas(64) std::atomic<uint64_t> queued_count_ = 0;
  alignas(64) std::atomic<uint64_t> sent_count_ = 0;
  alignas(64) std::atomic<bool> is_awake_ = true;
  std::atomic<bool> is_stopped_ = false;
  std::thread thread_;
};

}  // namespace zinnia
