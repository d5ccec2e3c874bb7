#pragma once

#include "store/store.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// A restore takes its generation from one replica's clock, which may be behind the clock of an
// earlier restore. The switches would then ignore the store, so this raises it above theirs.
class GenerationMonitor {
 public:
  explicit GenerationMonitor(kv::Store& store) : store_(store) {}

  void handle_reload(kv::Generation generation, uint32_t lossless_rebuild_count);
  // Each switch reports once a second, which also repeats a failed transaction.
  void handle_report(const proto::SwitchMessage& report);

 private:
  kv::Store& store_;
  // Zero unless the store's generation derives from a clock.
  kv::Generation generation_ = 0;
  kv::Generation reported_generation_ = 0;
  bool is_transaction_pending_ = false;
};

}  // namespace zinnia
