#include "controller/generation_monitor.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "store/rebuild_history.h"

namespace zinnia {
namespace {

// Keeps a faulty switch from using up the 2^32 generations.
constexpr Duration kMaxClockOffset = std::chrono::years(1);

}  // namespace

void GenerationMonitor::handle_reload(kv::Generation generation, uint32_t lossless_rebuild_count) {
  generation_ = generation > lossless_rebuild_count ? generation : 0;
}

void GenerationMonitor::handle_report(const proto::SwitchMessage& report) {
  const auto record_version = [&](uint64_t version) {
    if (const kv::Generation generation = version >> 32;
        generation > reported_generation_ &&
        std::cmp_less(generation, (read_unix_time() + kMaxClockOffset) / 1s)) {
      reported_generation_ = generation;
    }
  };
  for (const proto::VSwitchStatus& status : report.vswitches()) {
    record_version(status.placement_version());
  }
  for (const proto::AttachmentStatus& status : report.attachments()) {
    record_version(status.version());
  }
  if (generation_ == 0 || reported_generation_ <= generation_ ||
      std::exchange(is_transaction_pending_, true)) {
    return;
  }
  // It conflicts if this replica has merely not loaded the reported generation yet.
  store_.commit_transaction(kv::build_generation_increase(generation_, reported_generation_),
                            [this](const kv::TransactionResult& result) {
                              is_transaction_pending_ = false;
                              if (result.outcome == kv::Outcome::kSuccess) {
                                spdlog::warn(
                                    "raised the store generation above {}, which a switch reports",
                                    reported_generation_);
                              }
                            });
}

}  // namespace zinnia
