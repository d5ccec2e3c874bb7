#include "store/election_monitor.h"

#include <boost/asio/steady_timer.hpp>
#include <optional>

#include "store/callback_guard.h"
#include "store/etcd_json.h"

namespace zinnia::kv {
namespace {

constexpr Duration kPollInterval = 100ms;

class ElectionMonitor final : public Subscription {
 public:
  ElectionMonitor(EtcdClient& client, std::function<void()> on_election)
      : client_(client), on_election_(std::move(on_election)), timer_(client.get_io_context()) {
    schedule_poll();
  }

 private:
  void schedule_poll() {
    timer_.expires_after(kPollInterval);
    timer_.async_wait(guard_.wrap_callback([this](boost::system::error_code) {
      client_.post_request(
          kStatusPath, Json::object(), kQuorumTimeout,
          guard_.wrap_callback(std::bind_front(&ElectionMonitor::handle_status, this)));
    }));
  }

  void handle_status(const absl::StatusOr<Json>& status) {
    if (status.ok()) {
      const uint64_t term = get_unsigned(*status, "raftTerm");
      first_term_ = first_term_.value_or(term);
      if (term != first_term_ && get_unsigned(*status, "leader") != 0) {
        // The callback may destroy this object.
        std::exchange(on_election_, nullptr)();
        return;
      }
    }
    schedule_poll();
  }

  EtcdClient& client_;
  std::function<void()> on_election_;
  boost::asio::steady_timer timer_;
  std::optional<uint64_t> first_term_;
  CallbackGuard guard_;
};

}  // namespace

std::unique_ptr<Subscription> start_election_monitor(EtcdClient& client,
                                                     std::function<void()> on_election) {
  return std::make_unique<ElectionMonitor>(client, std::move(on_election));
}

}  // namespace zinnia::kv
