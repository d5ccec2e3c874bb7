#include "controller/generation_monitor.h"

#include <gtest/gtest.h>

#include "reconciler/interface.h"
#include "reconciler/state/records.h"

namespace zinnia::generation_monitor_test {
namespace {

constexpr uint64_t kVSwitchId = (uint64_t{1} << 32) + 1;
constexpr uint64_t kAttachmentId = kVSwitchId + 1;
constexpr uint64_t kRebuiltVersion = (uint64_t{2} << 32) + 1;

// A store after a lossless rebuild into generation 2, with one unconfirmed vswitch.
class GenerationMonitorTest : public testing::Test, public kv::Store {
 public:
  void commit_transaction(const kv::Transaction& /*transaction*/,
                          kv::Callback<kv::TransactionResult> /*callback*/) override {
    ++increase_count;
  }
  void read_prefix(const std::string& prefix,
                   kv::Callback<absl::StatusOr<kv::Snapshot>> callback) override {
    kv::Snapshot snapshot{.generation = 2, .entries = entries};
    std::erase_if(snapshot.entries,
                  [&](const kv::Entry& entry) { return !entry.key.starts_with(prefix); });
    std::exchange(on_next_read, [] {})();
    callback(snapshot);
  }
  std::unique_ptr<kv::Subscription> watch_prefix(const std::string& /*prefix*/,
                                                 kv::WatchHandlers /*handlers*/) override {
    return nullptr;
  }
  void check_quorum(kv::Callback<absl::StatusOr<kv::Revision>> /*callback*/) override {}
  void get_member_status(kv::Callback<absl::StatusOr<kv::MemberStatus>> /*callback*/) override {}
  std::unique_ptr<kv::Subscription> announce_replica(
      const std::string& /*name*/, const std::string& /*value*/,
      kv::Callback<std::vector<kv::Entry>> /*callback*/) override {
    return nullptr;
  }

 protected:
  void SetUp() override {
    proto::StoreRecord record;
    record.mutable_vswitch()->mutable_placement()->set_version(kVSwitchId);
    add_record(reconciler::kVSwitchPrefix, record);
    monitor.handle_reload(2, 2);
  }

  void add_record(std::string_view prefix, proto::StoreRecord record) {
    record.set_format_version(kMinFeatureLevel);
    entries.push_back({std::string(kStateKeyPrefix).append(prefix), record.SerializeAsString()});
  }

  void report_vswitch() {
    proto::SwitchMessage report;
    report.add_vswitches()->set_placement_version(kRebuiltVersion);
    monitor.handle_report(report);
  }

  void report_attachment() {
    proto::SwitchMessage report;
    proto::AttachmentStatus& status = *report.add_attachments();
    status.set_attachment_id(kAttachmentId);
    status.set_version(kRebuiltVersion);
    monitor.handle_report(report);
  }

  std::vector<kv::Entry> entries;
  std::function<void()> on_next_read = [] {};
  int increase_count = 0;
  GenerationMonitor monitor{*this};
};

TEST_F(GenerationMonitorTest, AttachmentVersionThatTheStoreLacksRaisesTheGeneration) {
  report_attachment();
  EXPECT_EQ(increase_count, 1);
}

// RST-58. If it were parsed, the record would keep the generation.
TEST_F(GenerationMonitorTest, RecordsOfSlicesAreNotParsed) {
  proto::StoreRecord record;
  record.mutable_deletion()->add_endpoint_ids(kAttachmentId);
  add_record(reconciler::kSlicePrefix, record);
  report_attachment();
  EXPECT_EQ(increase_count, 1);
}

TEST_F(GenerationMonitorTest, OnlyVSwitchReportsCountOnceAnAttachmentIsConfirmed) {
  proto::StoreRecord record;
  record.mutable_attachment()->mutable_update()->set_version(kRebuiltVersion);
  add_record(reconciler::kAttachmentPrefix, record);
  report_attachment();
  ASSERT_EQ(increase_count, 0);
  report_vswitch();
  EXPECT_EQ(increase_count, 1);
}

TEST_F(GenerationMonitorTest, ReportThatIsNewerThanTheReadKeepsTheGeneration) {
  proto::StoreRecord record;
  record.mutable_attachment()->mutable_update()->set_version(kRebuiltVersion);
  add_record(reconciler::kAttachmentPrefix, record);
  on_next_read = [&] {
    record.mutable_vswitch()->mutable_placement()->set_version(kRebuiltVersion);
    add_record(reconciler::kVSwitchPrefix, record);
    report_vswitch();
  };
  report_attachment();
  EXPECT_EQ(increase_count, 0);
}

TEST_F(GenerationMonitorTest, ReportOfADeletedEndpointKeepsTheGeneration) {
  proto::StoreRecord record;
  record.mutable_deletion()->add_endpoint_ids(kAttachmentId);
  add_record(reconciler::kDeletionPrefix, record);
  report_attachment();
  EXPECT_EQ(increase_count, 0);
}

}  // namespace
}  // namespace zinnia::generation_monitor_test
