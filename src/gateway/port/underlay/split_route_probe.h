#pragma once

#include "gateway/port/underlay/echo_reply_monitor.h"
#include "gateway/port/underlay/hairpin_path.h"

namespace zinnia {

// For the source of a move, from its withdrawal on. If the routers spread the floating address over
// both gateways by ECMP, a frame at the target does not show that all flows have left the source.
// This sends the routers datagrams for that address from many ports. If only some come back, it
// repeats that until none does, for at most kRouteConvergenceTime. Never blocks.
class SplitRouteProbe {
 public:
  // `on_finished` runs from the poller.
  SplitRouteProbe(std::vector<HairpinPath> paths, uint32_t floating_ip, AttachmentContext& context,
                  std::function<void()> on_finished);
  SplitRouteProbe(const SplitRouteProbe&) = delete;
  SplitRouteProbe& operator=(const SplitRouteProbe&) = delete;
  ~SplitRouteProbe() { finish_probe(); }

  bool is_split() const { return is_split_; }
  bool is_finished() const { return monitor_ == nullptr; }

 private:
  void start_round(Time now);
  void poll_round();
  void finish_probe();

  std::vector<HairpinPath> paths_;
  uint32_t floating_ip_;
  Poller& poller_;
  std::function<void()> on_finished_;
  std::shared_ptr<EchoReplyMonitor> monitor_;
  Poller::Handler handler_{[this](uint32_t /*events*/) { poll_round(); }};
  FileDescriptor timer_;
  Time deadline_;
  bool is_split_ = false;
  // Of the present round.
  uint64_t token_ = 0;
  Time round_end_{};
  EchoReplyMonitor::ReturnCounts counts_;
};

}  // namespace zinnia
