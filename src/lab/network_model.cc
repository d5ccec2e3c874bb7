#include "lab/network_model.h"

#include <algorithm>

#include "lab/wait.h"

namespace zinnia::lab {
namespace {

constexpr Duration kReorderingDelay = 2ms;
constexpr Duration kDefaultQueueLimit = 50ms;
// IPv4 and UDP.
constexpr size_t kHeaderSize = 28;

bool matches_sides(const NetworkRule& rule, const std::string& source,
                   const std::string& destination) {
  const auto matches_side = [](const NodeNames& side, const NodeNames& other_side,
                               const std::string& name) {
    return side.empty() ? !other_side.contains(name) : side.contains(name);
  };
  return matches_side(rule.sources, rule.destinations, source) &&
         matches_side(rule.destinations, rule.sources, destination);
}

}  // namespace

NetworkModel::RuleId NetworkModel::add_rule(NetworkRule rule) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[++last_rule_id_];
  entry.rule = std::move(rule);
  entry.forward.rule = entry.reverse.rule = &entry.rule;
  matches_.clear();
  ++version_;
  return last_rule_id_;
}

NetworkModel::RuleId NetworkModel::partition_nodes(NodeNames nodes, NodeNames peers) {
  return add_rule({.sources = std::move(nodes),
                   .destinations = std::move(peers),
                   .is_symmetric = true,
                   .is_blocked = true});
}

void NetworkModel::remove_rule(RuleId id) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(id);
  matches_.clear();
  ++version_;
}

const NetworkModel::Directions& NetworkModel::find_directions(const NetworkPath& path) {
  const auto [match, is_new] = matches_.try_emplace({path.source, path.destination, path.channel});
  if (!is_new || path.source == path.destination) {
    return match->second;
  }
  for (auto& [id, entry] : entries_) {
    if (!entry.rule.channels.empty() && !entry.rule.channels.contains(path.channel)) {
      continue;
    }
    if (matches_sides(entry.rule, path.source, path.destination)) {
      match->second.push_back(&entry.forward);
    } else if (entry.rule.is_symmetric &&
               matches_sides(entry.rule, path.destination, path.source)) {
      match->second.push_back(&entry.reverse);
    }
  }
  return match->second;
}

bool NetworkModel::draw_event(double probability) {
  return probability > 0 && std::bernoulli_distribution(probability)(random_);
}

Duration NetworkModel::draw_rule_delay(const proto::Impairment& impairment) {
  const double jitter_ms = impairment.jitter_ms() > 0 ? std::uniform_real_distribution<double>(
                                                            0, impairment.jitter_ms())(random_)
                                                      : 0;
  return from_seconds((impairment.delay_ms() + jitter_ms) / 1e3);
}

bool NetworkModel::has_rule(const NetworkPath& path) {
  const std::scoped_lock lock(mutex_);
  return !find_directions(path).empty();
}

bool NetworkModel::is_blocked(const NetworkPath& path) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(find_directions(path), [](const Direction* direction) {
    return direction->rule->is_blocked;
  });
}

Duration NetworkModel::draw_delay(const NetworkPath& path) {
  const std::scoped_lock lock(mutex_);
  Duration delay{};
  for (const Direction* direction : find_directions(path)) {
    delay += draw_rule_delay(direction->rule->impairment);
  }
  return delay;
}

Time NetworkModel::pass_direction(Direction& direction, size_t size, Time time) {
  const proto::Impairment& impairment = direction.rule->impairment;
  if (time == kNever || direction.rule->is_blocked || draw_event(impairment.loss())) {
    return kNever;
  }
  if (impairment.mtu() > 0 && size + kHeaderSize > impairment.mtu()) {
    return kNever;
  }
  if (impairment.bits_per_s() > 0) {
    const Duration queue_limit =
        impairment.queue_ms() > 0 ? from_seconds(impairment.queue_ms() / 1e3) : kDefaultQueueLimit;
    if (direction.idle_time - time > queue_limit) {
      return kNever;
    }
    time = direction.idle_time =
        std::max(time, direction.idle_time) +
        from_seconds(8.0 * static_cast<double>(size + kHeaderSize) / impairment.bits_per_s());
  }
  return time + draw_rule_delay(impairment) +
         (draw_event(impairment.reordering()) ? kReorderingDelay : Duration{});
}

void NetworkModel::schedule_datagrams(const NetworkPath& path, size_t total_size,
                                      size_t datagram_size, Time now,
                                      std::vector<Arrival>& arrivals) {
  const std::scoped_lock lock(mutex_);
  const Directions& directions = find_directions(path);
  arrivals.clear();
  for (size_t index = 0; index * datagram_size < total_size; ++index) {
    const size_t size = std::min(datagram_size, total_size - index * datagram_size);
    Time time = now;
    bool is_duplicated = false;
    for (Direction* direction : directions) {
      time = pass_direction(*direction, size, time);
      is_duplicated |= draw_event(direction->rule->impairment.duplication());
    }
    if (time != kNever) {
      arrivals.insert(arrivals.end(), is_duplicated ? 2 : 1, {index, time});
    }
  }
}

}  // namespace zinnia::lab
