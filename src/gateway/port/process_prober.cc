#include "gateway/port/process_prober.h"

#include <poll.h>
#include <sys/socket.h>

namespace zinnia {
namespace {

// All attachments share the attempts. A paused process accepts none, so its backlog must hold those
// of all its standbys.
constexpr Duration kProcessProbeInterval = 40ms;
// Above the round trip between any two sites.
constexpr Duration kProcessProbeTimeout = 500ms;

}  // namespace

void ProcessProber::collect_result(Probe& probe) {
  pollfd event{probe.socket.get_value(), POLLOUT, 0};
  if (!probe.socket.is_open() || poll(&event, 1, 0) <= 0) {
    return;
  }
  probe.answer_time = (event.revents & POLLERR) == 0 ? probe.start_time : Time::min();
  probe.socket = {};
}

Time ProcessProber::probe_process(Address gateway, Time now) {
  Probe& probe = probes_[gateway];
  collect_result(probe);
  if (now >=
      probe.start_time + (probe.socket.is_open() ? kProcessProbeTimeout : kProcessProbeInterval)) {
    probe.start_time = now;
    probe.socket = FileDescriptor(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    const sockaddr_in address = convert_address(gateway);
    if (connect(probe.socket.get_value(), reinterpret_cast<const sockaddr*>(&address),
                sizeof(address)) != 0 &&
        errno != EINPROGRESS) {
      probe = {.start_time = now};
    }
  }
  return probe.answer_time;
}

}  // namespace zinnia
