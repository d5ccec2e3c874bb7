#include <absl/strings/match.h>
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "controller/inspection.h"
#include "reconciler/state/records.h"

namespace zinnia::trace_test {
namespace {

// Delivers only the snapshots that the test passes to `handlers`, and completes no request.
class SnapshotStore : public kv::Store {
 public:
  void commit_transaction(const kv::Transaction&, kv::Callback<kv::TransactionResult>) override {}
  void read_prefix(const std::string&, kv::Callback<absl::StatusOr<kv::Snapshot>>) override {}
  std::unique_ptr<kv::Subscription> watch_prefix(const std::string&,
                                                 kv::WatchHandlers watch_handlers) override {
    handlers = std::move(watch_handlers);
    return nullptr;
  }
  void check_quorum(kv::Callback<absl::StatusOr<kv::Revision>>) override {}
  void get_member_status(kv::Callback<absl::StatusOr<kv::MemberStatus>>) override {}
  std::unique_ptr<kv::Subscription> announce_replica(
      const std::string&, const std::string&, kv::Callback<std::vector<kv::Entry>>) override {
    return nullptr;
  }

  kv::WatchHandlers handlers;
};

kv::Snapshot build_snapshot(const std::string& attachment_name, uint64_t attachment_id) {
  proto::StoreRecord slice;
  slice.set_format_version(kMinFeatureLevel);
  proto::StoreRecord attachment = slice;
  slice.mutable_slice()->set_id(1);
  slice.mutable_slice()->mutable_spec()->set_name("acme");
  slice.mutable_slice()->mutable_spec()->add_attachments()->set_name(attachment_name);
  slice.mutable_slice()->add_attachment_ids(attachment_id);
  attachment.mutable_attachment()->set_slice_name("acme");
  attachment.mutable_attachment()->mutable_update()->set_attachment_id(attachment_id);
  attachment.mutable_attachment()->mutable_update()->mutable_spec()->set_name(attachment_name);
  const std::string prefix(kStateKeyPrefix);
  return {.revision = 1,
          .entries = {{prefix + reconciler::make_key(reconciler::kAttachmentPrefix, attachment_id),
                       attachment.SerializeAsString(), 1},
                      {prefix + "slices/acme", slice.SerializeAsString(), 1}}};
}

TEST(TraceTest, UsesOneVersionOfASliceWhoseAttachmentIsBeingReplaced) {
  spdlog::set_level(spdlog::level::warn);
  EventLoop loop;
  SnapshotStore store;
  Controller controller(loop, store, "c1");
  ASSERT_EQ(controller.start({"127.0.0.1", 0}, nullptr), absl::OkStatus());
  const std::array snapshots{build_snapshot("lan", 2), build_snapshot("wan", 3)};
  size_t update_count = 0;
  const std::function<void()> update_slice = [&] {
    store.handlers.on_reload(snapshots.at(++update_count % 2));
    loop.post_task(update_slice);
  };
  loop.post_task(update_slice);
  std::thread loop_thread([&] { loop.run(); });

  proto::TraceRequest request;
  request.set_attachment("wan");
  request.set_frame(std::string(64, '\0'));
  std::map<bool, int> result_counts;
  while (result_counts[true] < 200 || result_counts[false] < 200) {
    const absl::Status status = trace_frame(loop, controller, "acme", request).status();
    // No gateway is connected.
    const bool has_attachment =
        absl::IsUnavailable(status) &&
        absl::StrContains(status.message(), "acme/wan passes frames: gateway");
    if (!has_attachment && !absl::IsNotFound(status)) {
      ADD_FAILURE() << status;
      break;
    }
    ++result_counts[has_attachment];
  }
  loop.post_task([&] { loop.stop(); });
  loop_thread.join();
}

}  // namespace
}  // namespace zinnia::trace_test
