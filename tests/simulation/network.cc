#include "simulation/network.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kLanDelay = 30us;
constexpr Duration kControlRetransmissionInterval = 20ms;
constexpr double kBurstLossProbability = 0.5;

}  // namespace

int Network::draw_copy_count(const Process& from, const Process& to) {
  const PathFaults& faults = get_faults(from, to);
  const Profile& profile = environment_.profile;
  if (faults.cut_count + faults.datagram_cut_count > 0 ||
      environment_.random.draw_boolean(faults.loss_burst_count > 0 ? kBurstLossProbability
                                                                   : profile.loss_probability)) {
    return 0;
  }
  return environment_.random.draw_boolean(profile.duplication_probability) ? 2 : 1;
}

Duration Network::draw_delay(const Process& from, const Process& to) {
  return (from.site == to.site ? kLanDelay : environment_.profile.wan_delay) +
         environment_.random.draw_duration(environment_.profile.jitter);
}

Duration Network::draw_datagram_delay(const Process& from, const Process& to) {
  const Duration delay = draw_delay(from, to);
  return environment_.random.draw_boolean(environment_.profile.long_delay_probability)
             ? delay + environment_.random.draw_scaled_duration(100us, 200ms)
             : delay;
}

void Network::send_control_message(const Process& from, Process& to, Action action, Thread thread) {
  Path& path = get_path(from, to);
  const Duration delay = draw_delay(from, to);
  path.control_messages.push_back({environment_.get_time() + delay, std::move(action), thread});
  if (path.control_messages.size() == 1) {
    environment_.schedule_action(delay, [this, &path, &to] { deliver_control_messages(path, to); });
  }
}

void Network::deliver_control_messages(Path& path, Process& to) {
  path.backoff = std::clamp(2 * path.backoff, kControlRetransmissionInterval,
                            environment_.profile.max_control_backoff);
  Duration delay = path.backoff;
  if (path.faults.cut_count + path.faults.control_delay_count == 0) {
    path.backoff = {};
    auto& messages = path.control_messages;
    for (; !messages.empty() && messages.front().arrival_time <= environment_.get_time();
         messages.pop_front()) {
      to.post_action(std::move(messages.front().action), messages.front().thread);
    }
    if (messages.empty()) {
      return;
    }
    delay = messages.front().arrival_time - environment_.get_time();
  }
  environment_.schedule_action(delay, [this, &path, &to] { deliver_control_messages(path, to); });
}

}  // namespace zinnia::simulation
