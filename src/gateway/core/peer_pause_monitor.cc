#include "gateway/core/peer_pause_monitor.h"

namespace zinnia {

void PeerPauseMonitor::probe_gateway(Address gateway, Time now) {
  if (gateway != gateway_ || now - last_probe_time_ >= kSuccessorTimeout) {
    first_probe_time_ = now;
  }
  gateway_ = gateway;
  last_probe_time_ = now;
  answer_time_ = host_.probe_process(gateway);
}

bool PeerPauseMonitor::is_paused(Address gateway, bool has_floating_address, Time now) const {
  const Duration timeout = kSuccessorTimeout + 2 * slice_.estimate_rtt(gateway);
  const Time receive_time = slice_.local.monitor.get_receive_time(gateway);
  return gateway == gateway_ && answer_time_ > now - timeout &&
         receive_time < now - kSuccessorTimeout &&
         now < std::max(first_probe_time_, receive_time) +
                   (has_floating_address ? kMaxFloatingGatewayPause : kMaxGatewayPause);
}

}  // namespace zinnia
