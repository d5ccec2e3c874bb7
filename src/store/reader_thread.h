#pragma once

#include <boost/asio/io_context.hpp>
#include <map>
#include <thread>

#include "store/callback_guard.h"
#include "store/etcd_store.h"

namespace zinnia::kv {

// Runs watches and reads of prefixes on a thread of its own, because the time to decode and verify
// a response grows with the store. Callbacks follow the rules of Store: they run on
// `caller_context`.
class ReaderThread {
 public:
  ReaderThread(boost::asio::io_context& caller_context, EtcdStoreOptions options);
  ~ReaderThread();

  void read_prefix(const std::string& prefix, Callback<absl::StatusOr<Snapshot>> callback);
  std::unique_ptr<Subscription> watch_prefix(const std::string& prefix, WatchHandlers handlers);

 private:
  class Watch;

  // Called on `thread_`.
  void post_to_caller(std::function<void()> task);

  boost::asio::io_context& caller_context_;
  const CallbackGuard guard_;
  uint64_t last_watch_id_ = 0;
  boost::asio::io_context context_{1};
  // These two are used on `thread_` only.
  std::unique_ptr<Store> store_;
  std::map<uint64_t, std::unique_ptr<Subscription>> watches_;
  std::thread thread_;
};

}  // namespace zinnia::kv
