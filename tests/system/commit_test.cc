// A packet is released only after a backup holds the state change that it caused.
#include "system/cluster_test_base.h"

namespace zinnia::lab::commit_test {
namespace {

class CommitTest : public ClusterTest {
 protected:
  // The primary must stay on s1, and a paused backup must not be replaced.
  CommitTest() { topology_options = "failure_timeout_ms: 600000"; }

  // The bytes of the primary's log that a backup lacks.
  absl::StatusOr<uint64_t> get_replication_lag() {
    ZINNIA_ASSIGN_OR_RETURN(const proto::SliceStatistics statistics,
                            lab->get_api().get_slice_statistics("acme"));
    for (const auto& endpoint : statistics.endpoints()) {
      if (endpoint.switch_name() == "s1") {
        return endpoint.statistics().replication_lag_bytes();
      }
    }
    return absl::UnavailableError(statistics.ShortDebugString());
  }

  // Waits until the replication lag is nonzero if `is_lag_expected`, and zero otherwise.
  absl::Status wait_for_lag(bool is_lag_expected) {
    return lab->wait_until([&]() -> absl::Status {
      ZINNIA_ASSIGN_OR_RETURN(const uint64_t lag_bytes, get_replication_lag());
      return (lag_bytes > 0) == is_lag_expected
                 ? absl::OkStatus()
                 : absl::UnavailableError("replication_lag_bytes is " + std::to_string(lag_bytes));
    });
  }

  // Waits until every packet that was sent has arrived, and returns their count.
  absl::StatusOr<uint64_t> wait_for_quiescence() {
    traffic::Progress progress;
    ZINNIA_RETURN_IF_ERROR(lab->wait_until([&] {
      progress = workload->get_progress();
      return progress.delivered == progress.sent ? absl::OkStatus()
                                                 : absl::UnavailableError("packets are in flight");
    }));
    return progress.delivered;
  }

  void expect_no_release_without_backups(const std::string& vswitch, uint64_t meter_count) {
    ASSERT_OK(start_cluster(vswitch));
    const auto delivered_before = wait_for_quiescence();
    ASSERT_OK(delivered_before);
    ASSERT_OK(wait_for_lag(/*is_lag_expected=*/false));
    lab->get_cluster().pause_node("s2");
    lab->get_cluster().pause_node("s3");

    workload->start_traffic();
    // The primary then holds outputs that it has not committed, and further packets queue up.
    ASSERT_OK(wait_for_lag(/*is_lag_expected=*/true));
    const uint64_t expected_sent = workload->get_progress().sent + 2000;
    ASSERT_OK(lab->wait_until([&] {
      return workload->get_progress().sent >= expected_sent
                 ? absl::OkStatus()
                 : absl::UnavailableError("still sending");
    }));
    EXPECT_EQ(workload->get_progress().delivered, *delivered_before);

    lab->get_cluster().resume_node("s2");
    lab->get_cluster().resume_node("s3");
    ASSERT_OK(wait_for_deliveries(2000));
    expect_clean_traffic(meter_count);
  }
};

TEST_F(CommitTest, NoPacketIsReleasedWhileAllBackupsArePaused) {
  expect_no_release_without_backups(kFirewallWithMeter, 1);
}

TEST_F(CommitTest, PacketsThatChangeNoEntryAlsoWaitForABackup) {
  expect_no_release_without_backups(kFirewall, 0);
}

TEST_F(CommitTest, EitherBackupAloneCommits) {
  ASSERT_OK(start_cluster(kFirewallWithMeter));
  workload->start_traffic();
  for (const char* backup : {"s2", "s3"}) {
    lab->get_cluster().pause_node(backup);
    ASSERT_OK(wait_for_deliveries(1000));
    lab->get_cluster().resume_node(backup);
  }
  expect_clean_traffic(1);
}

}  // namespace
}  // namespace zinnia::lab::commit_test
