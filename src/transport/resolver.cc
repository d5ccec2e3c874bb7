#include "transport/resolver.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <map>
#include <mutex>
#include <thread>

#include "base/time.h"

namespace zinnia {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// Callers poll, because a lookup cannot be cancelled and may outlast their event loop.
constexpr Duration kPollInterval = 5ms;

struct Lookup {
  std::mutex mutex;
  bool is_running = false;
  error_code error;
  // Of the last successful run.
  tcp::resolver::results_type results;
};

std::shared_ptr<Lookup> get_lookup(const HostPort& address, std::optional<tcp> protocol) {
  static std::mutex mutex;
  static std::map<std::pair<std::string, int>, std::shared_ptr<Lookup>> lookups;
  const std::scoped_lock lock(mutex);
  const std::pair key(format_host_port(address), protocol ? protocol->family() : AF_UNSPEC);
  return lookups.try_emplace(key, std::make_shared<Lookup>()).first->second;
}

void run_lookup(const std::shared_ptr<Lookup>& lookup, const HostPort& address,
                std::optional<tcp> protocol) {
  boost::asio::io_context context;
  tcp::resolver resolver(context);
  const std::string port = std::to_string(address.port);
  error_code error;
  auto results = protocol ? resolver.resolve(*protocol, address.host, port, error)
                          : resolver.resolve(address.host, port, error);
  const std::scoped_lock lock(lookup->mutex);
  lookup->is_running = false;
  lookup->error = error;
  if (!error) {
    lookup->results = std::move(results);
  }
}

void poll_lookup(const std::shared_ptr<boost::asio::steady_timer>& timer,
                 const std::shared_ptr<Lookup>& lookup, ResolveCallback callback) {
  timer->expires_after(kPollInterval);
  timer->async_wait([timer, lookup, callback = std::move(callback)](error_code) mutable {
    std::unique_lock lock(lookup->mutex);
    if (lookup->results.empty() && lookup->is_running) {
      poll_lookup(timer, lookup, std::move(callback));
      return;
    }
    const tcp::resolver::results_type results = lookup->results;
    const error_code error = results.empty() ? lookup->error : error_code();
    lock.unlock();
    callback(error, results);
  });
}

}  // namespace

void resolve_address(const boost::asio::any_io_executor& executor, const HostPort& address,
                     std::optional<tcp> protocol, ResolveCallback callback) {
  const std::shared_ptr<Lookup> lookup = get_lookup(address, protocol);
  if (const std::scoped_lock lock(lookup->mutex); !std::exchange(lookup->is_running, true)) {
    std::thread(run_lookup, lookup, address, protocol).detach();
  }
  poll_lookup(std::make_shared<boost::asio::steady_timer>(executor), lookup, std::move(callback));
}

}  // namespace zinnia
