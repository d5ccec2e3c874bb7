#include "switch/port/bgp_session.h"

#include <fstream>
#include <limits>
#include <string>

#include "transport/event_loop.h"

namespace zinnia {
namespace {

// The kernel walks all TCP connections for each read, and every floating address asks.
constexpr Duration kResultLifetime = 100ms;

bool lists_bgp_connection(const char* path) {
  // Port 179 and TCP_ESTABLISHED.
  constexpr std::string_view kPortSuffix = ":00B3";
  constexpr std::string_view kEstablished = "01";
  std::ifstream table(path);
  for (std::string index, local, remote, state; table >> index >> local >> remote >> state;
       table.ignore(std::numeric_limits<std::streamsize>::max(), '\n')) {
    if (state == kEstablished && (local.ends_with(kPortSuffix) || remote.ends_with(kPortSuffix))) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool has_bgp_session() {
  thread_local Time expiry = Time::min();
  thread_local bool result = false;
  if (read_clock() >= expiry) {
    result = lists_bgp_connection("/proc/net/tcp") || lists_bgp_connection("/proc/net/tcp6");
    expiry = read_clock() + kResultLifetime;
  }
  return result;
}

}  // namespace zinnia
