#include "store/log_compaction.h"

#include "base/clock.h"
#include "store/log_segment.h"

namespace zinnia::kv {
namespace {

// At a snapshot, etcd keeps this many entries for slow followers.
constexpr uint64_t kRetainedEntryCount = 5000;
// Concurrent requests share a write to the disk and a round trip to the followers.
constexpr uint64_t kBatchEntryCount = 64;
constexpr Duration kMaxPaddingDuration = 1s;
// Never written, so its deletion creates no revision.
constexpr std::string_view kPaddingKey = "zinnia-store/padding";

}  // namespace

void pad_log(MemberContext& context, const std::filesystem::path& directory) {
  const uint64_t segment_index = read_last_segment_index(directory);
  if (segment_index == 0) {
    return;
  }
  const auto status = context.call_etcd(kStatusPath, Json::object());
  if (!status.ok() || get_unsigned(*status, "leader") != get_member_id(*status)) {
    return;
  }
  const uint64_t end_index = segment_index + kRetainedEntryCount + kSnapshotEntryCount;
  const Time deadline = read_clock() + kMaxPaddingDuration;
  for (uint64_t index = get_unsigned(*status, "raftIndex");
       index < end_index + kBatchEntryCount && read_clock() < deadline && !context.is_stopped();
       index += kBatchEntryCount) {
    context.call_etcd_concurrently("/v3/kv/deleterange", {{"key", encode_bytes(kPaddingKey)}},
                                   kBatchEntryCount);
  }
}

}  // namespace zinnia::kv
