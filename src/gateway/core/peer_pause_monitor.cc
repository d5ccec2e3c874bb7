#include "gateway/core/peer_pause_monitor.h"

namespace zinnia {

void PeerPauseMonitor::probe_gateway(Address gateway, Time now) {
  if (gateway != gateway_ || now - last_probe_time_ >= kSuccessorTimeout) {
    first_probe_time_ = now;
    paused_time_ = Time::min();
  }
  gateway_ = gateway;
  last_probe_time_ = now;
  answer_time_ = host_.probe_process(gateway);
  if (is_only_kernel_answering(now)) {
    paused_time_ = now;
  }
}

bool PeerPauseMonitor::is_only_kernel_answering(Time now) const {
  return answer_time_ > now - kSuccessorTimeout - 2 * slice_.estimate_rtt(gateway_) &&
         slice_.local.monitor.get_receive_time(gateway_) < now - kSuccessorTimeout;
}

bool PeerPauseMonitor::is_paused(Address gateway, bool has_floating_address, Time now) const {
  if (gateway != gateway_) {
    return false;
  }
  const Time receive_time = slice_.local.monitor.get_receive_time(gateway);
  const bool has_just_resumed =
      receive_time >= paused_time_ &&
      paused_time_ > now - kDisputedTakeoverDelay - 2 * slice_.estimate_rtt(gateway);
  return has_just_resumed ||
         (is_only_kernel_answering(now) &&
          now < std::max(first_probe_time_, receive_time) +
                    (has_floating_address ? kMaxFloatingGatewayPause : kMaxGatewayPause));
}

}  // namespace zinnia
