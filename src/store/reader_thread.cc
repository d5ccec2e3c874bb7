#include "store/reader_thread.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

namespace zinnia::kv {

class ReaderThread::Watch final : public Subscription {
 public:
  Watch(ReaderThread& reader, const std::string& prefix, WatchHandlers handlers)
      : reader_(reader), id_(++reader.last_watch_id_), handlers_(std::move(handlers)) {
    WatchHandlers forwarders{.on_reload = create_forwarder(handlers_.on_reload),
                             .on_changes = create_forwarder(handlers_.on_changes),
                             .on_progress = create_forwarder(handlers_.on_progress)};
    boost::asio::post(reader.context_,
                      [&reader, id = id_, prefix, forwarders = std::move(forwarders)] {
                        reader.watches_[id] = reader.store_->watch_prefix(prefix, forwarders);
                      });
  }

  // NOLINTNEXTLINE(bugprone-exception-escape): post() fails only for lack of memory.
  ~Watch() override {
    boost::asio::post(reader_.context_,
                      [&reader = reader_, id = id_] { reader.watches_.erase(id); });
  }

 private:
  // `handler` may destroy this object, so it is called through a copy.
  template <typename Argument>
  Callback<Argument> create_forwarder(const Callback<Argument>& handler) {
    if (!handler) {
      return nullptr;
    }
    return [&reader = reader_, &handler, token = guard_.get_token()](Argument argument) {
      reader.post_to_caller([&handler, token, argument = std::move(argument)]() mutable {
        if (!token.expired()) {
          std::invoke(Callback<Argument>(handler), std::move(argument));
        }
      });
    };
  }

  ReaderThread& reader_;
  const uint64_t id_;
  const WatchHandlers handlers_;
  const CallbackGuard guard_;
};

ReaderThread::ReaderThread(boost::asio::io_context& caller_context, EtcdStoreOptions options)
    : caller_context_(caller_context) {
  options.on_corruption = [this, handler = options.on_corruption](const absl::Status& status) {
    post_to_caller([handler, status] { handler(status); });
  };
  store_ = create_etcd_store(context_, options);
  thread_ = std::thread([this] {
    const auto work_guard = boost::asio::make_work_guard(context_);
    context_.run();
  });
}

ReaderThread::~ReaderThread() {
  context_.stop();
  thread_.join();
}

void ReaderThread::post_to_caller(std::function<void()> task) {
  boost::asio::post(caller_context_, guard_.wrap_callback(std::move(task)));
}

void ReaderThread::read_prefix(const std::string& prefix,
                               Callback<absl::StatusOr<Snapshot>> callback) {
  boost::asio::post(context_, [this, prefix, callback = std::move(callback)] {
    store_->read_prefix(prefix, [this, callback](absl::StatusOr<Snapshot> snapshot) {
      post_to_caller(
          [callback, snapshot = std::move(snapshot)]() mutable { callback(std::move(snapshot)); });
    });
  });
}

std::unique_ptr<Subscription> ReaderThread::watch_prefix(const std::string& prefix,
                                                         WatchHandlers handlers) {
  return std::make_unique<Watch>(*this, prefix, std::move(handlers));
}

}  // namespace zinnia::kv
