#include "simulation/network.h"

namespace zinnia::simulation {
namespace {

constexpr Duration kLanDelay = 30us;
constexpr Duration kControlRetransmissionInterval = 20ms;

}  // namespace

absl::InlinedVector<Duration, 2> Network::transmit_datagram(const Process& from, const Process& to,
                                                            size_t size) {
  const PathFaults& faults = get_faults(from, to);
  const Profile& profile = environment_.profile;
  Random& random = environment_.random;
  const double loss_probability =
      faults.loss_burst_count > 0 ? profile.burst_loss_probability : profile.loss_probability;
  if (faults.cut_count + faults.datagram_cut_count > 0 ||
      size >
          (faults.reduced_mtu_count > 0 ? profile.reduced_datagram_size : profile.datagram_size) ||
      random.draw_boolean(std::max(loss_probability, faults.min_loss_probability))) {
    return {};
  }
  const std::optional<Duration> queueing_delay = enqueue_datagram(from, to, size);
  if (!queueing_delay.has_value()) {
    ++environment_.counters["datagrams_dropped_at_bottlenecks"];
    return {};
  }
  absl::InlinedVector<Duration, 2> delays(random.draw_boolean(profile.duplication_probability) ? 2
                                                                                               : 1);
  for (Duration& delay : delays) {
    delay = *queueing_delay + draw_delay(from, to);
    if (random.draw_boolean(profile.long_delay_probability)) {
      delay += random.draw_scaled_duration(100us, 200ms);
    }
  }
  return delays;
}

std::optional<Duration> Network::enqueue_datagram(const Process& from, const Process& to,
                                                  size_t size) {
  const Profile& profile = environment_.profile;
  const bool is_local = from.site == to.site;
  const uint64_t bytes_per_s = is_local ? profile.lan_bytes_per_s : profile.wan_bytes_per_s;
  if (bytes_per_s == 0) {
    return 0ns;
  }
  Time& idle_time = is_local ? lan_idle_times_[to.machine] : wan_idle_times_[{from.site, to.site}];
  const Time now = environment_.get_time();
  if (idle_time - now > profile.max_queueing_delay) {
    return std::nullopt;
  }
  idle_time = std::max(idle_time, now) + compute_transfer_time(size, bytes_per_s);
  return idle_time - now;
}

Duration Network::draw_delay(const Process& from, const Process& to) {
  return (from.site == to.site ? kLanDelay : environment_.profile.wan_delay) +
         environment_.random.draw_duration(environment_.profile.jitter);
}

void Network::send_control_message(const Process& from, Process& to, Action action) {
  Path& path = get_path(from, to);
  const Duration delay = draw_delay(from, to);
  path.control_messages.push_back({environment_.get_time() + delay, std::move(action)});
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
      to.post_action(std::move(messages.front().action));
    }
    if (messages.empty()) {
      return;
    }
    delay = messages.front().arrival_time - environment_.get_time();
  }
  environment_.schedule_action(delay, [this, &path, &to] { deliver_control_messages(path, to); });
}

}  // namespace zinnia::simulation
