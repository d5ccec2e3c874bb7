#include "api_client/connection_pool.h"

#include <httplib.h>

#include <csignal>

#include "base/clock.h"

namespace zinnia {
namespace {

// Far below the server's idle timeout, so that a request does not race with the server's close.
constexpr Duration kMaxIdleTime = 1s;

// OpenSSL writes without MSG_NOSIGNAL. The process may rely on SIGPIPE for its standard output.
class SigpipeSuppressor {
 public:
  SigpipeSuppressor() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &signals_, &previous_mask_);
  }
  SigpipeSuppressor(const SigpipeSuppressor&) = delete;
  SigpipeSuppressor& operator=(const SigpipeSuppressor&) = delete;
  ~SigpipeSuppressor() {
    const timespec no_wait{};
    sigtimedwait(&signals_, nullptr, &no_wait);
    pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr);
  }

 private:
  sigset_t signals_{};
  sigset_t previous_mask_{};
};

}  // namespace

void ConnectionPool::ClientDeleter::operator()(httplib::Client* client) const {
  const SigpipeSuppressor suppressor;
  delete client;
}

ConnectionPool::ClientPointer ConnectionPool::take_idle_connection(const std::string& endpoint) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(idle_connections_,
                [now = read_clock()](const auto& entry) { return entry.second.expiry < now; });
  auto node = idle_connections_.extract(endpoint);
  return node.empty() ? nullptr : std::move(node.mapped().client);
}

httplib::Result ConnectionPool::send_request(const std::string& endpoint,
                                             const httplib::Request& request,
                                             ClientFactory create_client) {
  ClientPointer client = take_idle_connection(endpoint);
  if (client == nullptr) {
    client.reset(create_client().release());
    client->set_keep_alive(true);
  }
  const SigpipeSuppressor suppressor;
  httplib::Result result = client->send(request);
  if (result) {
    const std::scoped_lock lock(mutex_);
    idle_connections_.emplace(endpoint,
                              IdleConnection{std::move(client), read_clock() + kMaxIdleTime});
  }
  return result;
}

}  // namespace zinnia
