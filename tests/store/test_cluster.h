#pragma once

#include <gtest/gtest.h>

#include <boost/asio/executor_work_guard.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "lab/temporary_directory.h"
#include "store/connection.h"
#include "store/etcd_process.h"
#include "store/etcd_store.h"
#include "store/http_client.h"
#include "store/supervisor.h"

namespace zinnia::kv {

using Contents = std::map<std::string, std::string>;

// Members with real etcd processes on loopback, either supervised or plain. Helpers throw on
// failure, which fails the test.
class ClusterTest : public testing::Test {
 protected:
  struct Member {
    SupervisorOptions options;
    std::unique_ptr<Store> store;  // a client of this member only
    std::unique_ptr<Supervisor> supervisor;
    std::unique_ptr<EtcdProcess> plain_etcd;
  };

  ~ClusterTest() override;

  void configure_members(size_t member_count, bool is_external = false);
  void start_members(const std::vector<size_t>& indexes);
  void start_plain_members(const std::vector<size_t>& indexes);
  // Kills etcd first, so that nothing is shut down cleanly.
  void crash_members(const std::vector<size_t>& indexes);
  void signal_etcd(size_t index, int signal_number);
  std::vector<size_t> list_indexes() const;
  // Configures and starts supervised members, and waits until all vote.
  void start_cluster(size_t member_count);

  // These need the member's etcd to be stopped or paused.
  void erase_disk(size_t index);
  void save_disk(size_t index);
  void restore_disk(size_t index);

  // Runs the event loop until `condition` is true.
  void wait_until(const std::string& description, const std::function<bool()>& condition);
  void wait_for_quorum(size_t index);
  void wait_for_voters(const std::vector<size_t>& indexes);
  std::string wait_for_description(size_t index, const std::string& substring);

  absl::StatusOr<Revision> check_quorum(size_t index);
  absl::StatusOr<MemberStatus> get_member_status(size_t index);
  TransactionResult commit_transaction(size_t index, const Transaction& transaction);
  // These retry until they succeed.
  Snapshot read_snapshot(size_t index, const std::string& prefix = "test/");
  Contents read_contents(size_t index);
  Revision write_value(size_t index, const std::string& key, const std::string& value);
  Json call_etcd(size_t index, std::string_view path, const Json& body);
  Json call_etcd(const HostPort& address, std::string_view path, const Json& body);

  // Returns a port that stays reserved until the end of the test.
  HostPort reserve_address();

  boost::asio::io_context io_context;
  std::filesystem::path directory;
  std::vector<Member> members;

 private:
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_guard_ =
      boost::asio::make_work_guard(io_context);
  std::vector<Stream::Socket> reservations_;
  // In memory, because an fsync on a disk that other tests share can outlast a transaction's
  // timeout.
  std::unique_ptr<lab::TemporaryDirectory> temporary_directory_;
};

Contents get_contents(const Snapshot& snapshot);

}  // namespace zinnia::kv
