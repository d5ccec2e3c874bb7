#pragma once

#include <gmock/gmock.h>

#include <map>
#include <thread>

#include "api_client/api_client.h"
#include "base/feature_level.h"
#include "controller/fake_switch.h"
#include "lab/address_range.h"
#include "lab/temporary_directory.h"

namespace zinnia {

// Controller processes with their etcd members, and fake switches on a thread of this process.
class DaemonTest : public testing::Test {
 protected:
  struct Replica {
    std::string name;
    std::string api_address;
    std::string switch_address;
    std::vector<std::string> arguments;
    std::unique_ptr<lab::Process> process;
    // Tries this replica once.
    std::unique_ptr<ApiClient> client;
  };
  struct RawReply {
    int status = 0;
    std::string body;
  };

  void SetUp() override;
  void TearDown() override;

  // Starts the replicas, gateway gw and switches s1, s2, ..., and waits until all are connected.
  void start_cluster(size_t replica_count, size_t switch_count = 4);
  void start_replica(Replica& replica, const std::vector<std::string>& extra_arguments = {});
  proto::Hello create_hello(const std::string& name);
  void start_switch(const std::string& key, const proto::Hello& hello);
  void stop_switch(const std::string& key);
  // Runs `function` on the thread of the switches.
  void access_switch(const std::string& key, const std::function<void(FakeSwitch&)>& function);

  // Two vswitches in series, `a` and `b`, whose primary is s1 and whose backups are s2 and s3.
  static proto::SliceSpec create_slice(const std::string& name);
  // Applies create_slice(name), waits until it is protected and returns its ID.
  uint64_t deploy_slice(const std::string& name);
  static proto::OperationRequest create_move(const std::string& slice, const std::string& target);

  ApiClient& get_client(size_t index = 0) { return *replicas_[index].client; }
  RawReply send_request(const std::string& method, const std::string& target,
                        const std::string& body = "", size_t replica_index = 0);
  // Throws after a timeout, which fails the test.
  static void wait_until(const std::string& description, const std::function<bool()>& condition);

  std::unique_ptr<lab::AddressRange> addresses_;
  std::unique_ptr<lab::TemporaryDirectory> directory_;
  std::vector<Replica> replicas_;

 private:
  EventLoop loop_;
  std::thread loop_thread_;
  std::map<std::string, std::unique_ptr<FakeSwitch>> switches_;
  uint16_t last_tunnel_port_ = 0;
};

// Returns the value, or throws, which fails the test with the error's text.
template <typename Value>
Value get_value(absl::StatusOr<Value> result) {
  if (!result.ok()) {
    throw std::runtime_error(result.status().ToString());
  }
  return *std::move(result);
}

}  // namespace zinnia
