// Reads and watches make progress whatever the size of the values.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "store/blocking_calls.h"
#include "store/etcd_json.h"
#include "store/supervisor_server.h"
#include "store/test_cluster.h"

namespace zinnia::kv::large_store_test {
namespace {

constexpr size_t kValueSize = size_t{2} << 20;

// Forwards requests to etcd, and fails those whose response has over two large values, as the
// timeout does with a slow member.
class SizeLimitingProxy {
 public:
  explicit SizeLimitingProxy(const HostPort& etcd_address)
      : client_(loop_.get_context(), etcd_address),
        acceptor_(
            start_supervisor_server(loop_, {"127.0.0.1", 0}, nullptr,
                                    std::bind_front(&SizeLimitingProxy::forward_request, this))
                .value()),
        address_{"127.0.0.1", acceptor_->get_port()},
        thread_([this] { loop_.run(); }) {}

  ~SizeLimitingProxy() {
    loop_.post_task([this] { loop_.stop(); });
    thread_.join();
  }

  const HostPort& get_address() const { return address_; }

  // The requests that need a round trip to a majority.
  std::atomic<int> linearizable_count = 0;
  // Refuses the other requests, as a member does that has yet to apply their revision.
  std::atomic<bool> is_lagging = false;

 private:
  void forward_request(const std::string& path, const Json& body, const JsonCallback& callback) {
    if (!get_flag(body, "serializable")) {
      ++linearizable_count;
    } else if (is_lagging) {
      callback(absl::OutOfRangeError("required revision is a future revision"));
      return;
    }
    client_.post_request(path, body, 60s, [callback](absl::StatusOr<Json> response) {
      if (response.ok() && response->dump().size() > 3 * kValueSize) {
        response = absl::UnavailableError("the response is too large");
      }
      callback(std::move(response));
    });
  }

  EventLoop loop_;
  HttpClient client_;
  std::unique_ptr<Acceptor> acceptor_;
  HostPort address_;
  std::thread thread_;
};

class LargeStoreTest : public ClusterTest {
 protected:
  LargeStoreTest() {
    configure_members(1);
    start_plain_members({0});
    call_etcd(0, kTransactionPath, encode_generation_creation(0));
  }

  Revision write_values(const std::string& prefix, size_t count, const std::string& value) {
    Transaction transaction;
    for (size_t index = 0; index < count; ++index) {
      transaction.writes.push_back({fmt::format("{}{}", prefix, index), value});
    }
    TransactionResult result;
    wait_until("a commit", [&] {
      result = commit_transaction(0, transaction);
      return result.outcome == Outcome::kSuccess;
    });
    return result.revision;
  }

  Snapshot read_through_proxy(const SizeLimitingProxy& proxy) {
    const auto store = create_etcd_store(io_context, {.endpoints = {proxy.get_address()}});
    absl::StatusOr<Snapshot> snapshot;
    wait_until("a complete read", [&] {
      snapshot = await_result<Snapshot>(
          io_context, [&](const auto& callback) { store->read_prefix("test/", callback); });
      return snapshot.ok();
    });
    return snapshot.value();
  }
};

TEST_F(LargeStoreTest, ReadsLargeValuesThatFollowSmallOnes) {
  write_values("test/a", 100, "small");
  for (const char* prefix : {"test/b", "test/c", "test/d"}) {
    write_values(prefix, 3, std::string(kValueSize, 'x'));
  }
  write_values("test/e", 100, "small");
  SizeLimitingProxy proxy(members[0].options.client_listen);
  const Snapshot snapshot = read_through_proxy(proxy);
  EXPECT_EQ(snapshot.entries.size(), 209);
  EXPECT_TRUE(get_contents(snapshot) == read_contents(0));
}

TEST_F(LargeStoreTest, PagesNeedAMajorityOnlyAtALaggingMember) {
  write_values("test/", 400, "small");
  SizeLimitingProxy proxy(members[0].options.client_listen);
  EXPECT_EQ(read_through_proxy(proxy).entries.size(), 400);
  EXPECT_LT(proxy.linearizable_count, 10);
  proxy.is_lagging = true;
  EXPECT_EQ(read_through_proxy(proxy).entries.size(), 400);
}

TEST_F(LargeStoreTest, AWatchThatIsFarBehindCatchesUpInWholeTransactions) {
  constexpr size_t kWritesPerTransaction = 3;
  constexpr int kTransactionCount = 10;
  // The watch has its own event loop, which runs only while the test waits for it.
  boost::asio::io_context watch_context;
  const auto store = create_etcd_store(watch_context, {{members[0].options.client_listen}});
  Revision delivered_revision = 0;
  const auto check_changes = [&](const std::vector<Change>& changes) {
    EXPECT_EQ(changes.size(),
              (changes.back().revision - delivered_revision) * kWritesPerTransaction);
    EXPECT_LE(changes.size() * kValueSize, 3 * kMaxTransactionBytes);
  };
  const auto watch = store->watch_prefix(
      "test/", {.on_reload = [](const Snapshot&) {},
                .on_changes = check_changes,
                .on_progress = [&](Revision revision) { delivered_revision = revision; }});
  const auto wait_for_revision = [&](Revision revision) {
    wait_until("the watch", [&] {
      watch_context.run_for(10ms);
      return delivered_revision >= revision;
    });
  };
  wait_for_revision(1);
  crash_members({0});
  start_plain_members({0});
  Revision last_revision = 0;
  for (int index = 0; index < kTransactionCount; ++index) {
    last_revision = write_values("test/", kWritesPerTransaction, std::string(kValueSize, 'x'));
  }
  while (delivered_revision < last_revision) {
    wait_for_revision(delivered_revision + 1);
  }
}

}  // namespace
}  // namespace zinnia::kv::large_store_test
