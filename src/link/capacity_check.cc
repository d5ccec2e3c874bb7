#include "link/capacity_check.h"

#include "tunnel/path/capacity_prover.h"

namespace zinnia {
namespace {

using enum CapacityVerdict::State;

constexpr Duration kMinWanRtt = 1ms;
constexpr Duration kRecentLossDuration = 1s;
// A bottleneck is at most this many times as fast as its fastest train.
constexpr double kMaxTrainError = 1.25;

// Whether `target` is next to this switch, whose long path to `neighbor` is congested.
bool shares_congested_link(const SwitchContext& local, Address target, Address neighbor) {
  if (!is_much_closer(local, target, neighbor)) {
    return false;
  }
  const Path& path = local.outbox.get_tunnel(neighbor).path;
  return path.get_rtt().has_queue() ||
         path.get_last_loss_time() > path.get_last_ack_time() - kRecentLossDuration;
}

}  // namespace

bool is_much_closer(const SwitchContext& local, Address near, Address distant) {
  const std::optional<Duration> near_rtt = local.monitor.get_rtt(near);
  return near_rtt.has_value() && local.monitor.get_rtt(distant) >= kMinWanRtt + 4 * *near_rtt;
}

void LinkRateMeter::add_sample(Link& port, Time now) {
  const LinkReceiver& receiver = port.get_receiver();
  input_.add_sample(receiver.get_cursor() + receiver.count_unread_bytes(), kTrafficInterval, now);
  output_.add_sample(port.get_sender().get_cursor(), kTrafficInterval, now);
  committed_output_.add_sample(port.get_sender().get_peer_committed(), kTrafficInterval, now);
}

void LinkRateMeter::add_demands(const SwitchContext& local, Address target, Address neighbor,
                                PathDemands& demands) const {
  // That link carries the traffic already, and has no room for padding. Only the target's access to
  // it is new.
  if (shares_congested_link(local, target, neighbor)) {
    neighbor = local.address;
  }
  demands[{neighbor, target}] += get_input_bytes_per_s();
  demands[{target, neighbor}] += get_output_bytes_per_s();
}

CapacityCheck::CapacityCheck(SliceContext& slice, EndpointId endpoint_id, Task* listener)
    : slice_(slice), endpoint_id_(endpoint_id), listener_(listener) {
  slice.capacity_checks.push_back(this);
}

CapacityCheck::~CapacityCheck() { std::erase(slice_.capacity_checks, this); }

const proto::SiteTraffic* CapacityCheck::find_site_traffic(const PathEnds& path) const {
  const auto entries = slice_.site_traffic.find(endpoint_id_);
  if (entries == slice_.site_traffic.end() || unshared_paths_.contains(path)) {
    return nullptr;
  }
  const auto entry = std::ranges::find_if(entries->second, [&](const proto::SiteTraffic& traffic) {
    return PathEnds{{traffic.from_address()}, {traffic.to_address()}} == path &&
           static_cast<double>(traffic.present_bytes_per_s()) < CapacityProver::kMaxBytesPerS;
  });
  return entry == entries->second.end() ? nullptr : &*entry;
}

uint64_t CapacityCheck::sum_shared_traffic(const PathEnds& path, const PathDemands& demands) {
  const proto::SiteTraffic* traffic = find_site_traffic(path);
  if (traffic == nullptr) {
    return 0;
  }
  uint64_t sum = 0;
  for (const auto& [other_path, bytes_per_s] : demands) {
    const proto::SiteTraffic* other = find_site_traffic(other_path);
    sum += other != nullptr && other->site_pair_index() == traffic->site_pair_index() ? bytes_per_s
                                                                                      : 0;
  }
  // Competing senders do not fill a link: one was congested at 80% of its rate, and another at 86%
  // by the paths of one slice. No rate includes the headers or the acknowledgements.
  const uint64_t planned = traffic->planned_bytes_per_s();
  Margin& margin = margins_[path];
  margin.bytes_per_s =
      std::min((planned + sum) * 6 / 5, static_cast<uint64_t>(CapacityProver::kMaxBytesPerS));
  return std::max(planned * 3 / 2 + sum, margin.needs_proof ? margin.bytes_per_s : 0);
}

Time CapacityCheck::ask_switches(const PathDemands& demands, Time now) {
  is_proven_ = true;
  narrow_path_.reset();
  // The first narrow path is reported. The padding of later ones would only load a shared link.
  const auto first_narrow = std::ranges::find_if(demands, [&](const auto& demand) {
    return demand.second != 0 && verdicts_[demand.first].state == kNarrow;
  });
  for (const auto& [path, bytes_per_s] : demands) {
    const auto [from, to] = path;
    const CapacityVerdict& verdict = verdicts_[path];
    if (from == to || bytes_per_s == 0 || verdict.state == kProven) {
      continue;
    }
    is_proven_ = false;
    if (verdict.state == kNarrow && !narrow_path_.has_value()) {
      narrow_path_.emplace().set_from_address(from.value);
      narrow_path_->set_to_address(to.value);
      narrow_path_->set_required_bytes_per_s(verdict.required_bytes_per_s);
      narrow_path_->set_measured_bytes_per_s(verdict.measured_bytes_per_s);
    }
    if (now >= next_query_time_ && (first_narrow == demands.end() || path <= first_narrow->first)) {
      // The gateways of an attachment need not reach each other.
      const bool needs_relay = from != slice_.local.address &&
                               slice_.local.monitor.get_state(from) > PathState::kDegraded;
      const CapacityQuery query{
          endpoint_id_,
          slice_.local.address,
          from,
          to,
          bytes_per_s,
          has_parallel_peers() ? parallel_bytes_per_s_ : sum_shared_traffic(path, demands)};
      ByteVector peers;
      for (const Address peer : parallel_peers_) {
        append_object(peers, peer);
      }
      slice_.get_writer(needs_relay ? to : from)
          .send_message(MessageType::kCapacityQuery, view_object(query), peers);
    }
  }
  if (is_proven_) {
    return kNever;
  }
  if (now >= next_query_time_) {
    next_query_time_ = now + query_interval_ + slice_.local.get_contention_margin();
    query_interval_ = std::min(query_interval_ * 5 / 4, kMaxRetryInterval);
  }
  return next_query_time_;
}

void CapacityCheck::set_parallel_peers(std::vector<Address> peers, uint64_t total_bytes_per_s) {
  parallel_peers_ = std::move(peers);
  parallel_bytes_per_s_ = total_bytes_per_s;
  verdicts_.clear();
}

void CapacityCheck::handle_reply(const CapacityQuery& query, const CapacityVerdict& verdict) {
  const auto entry = verdicts_.find({query.from, query.to});
  if (query.endpoint_id != endpoint_id_ || entry == verdicts_.end()) {
    return;
  }
  const proto::SiteTraffic* site_traffic = find_site_traffic(entry->first);
  if ((query.shared_bytes_per_s == 0) != (site_traffic == nullptr && !has_parallel_peers())) {
    return;
  }
  if (site_traffic != nullptr && verdict.state == kNarrow && verdict.train_bytes_per_s != 0 &&
      static_cast<double>(verdict.train_bytes_per_s) * kMaxTrainError <
          static_cast<double>(site_traffic->present_bytes_per_s())) {
    unshared_paths_.insert(entry->first);
  } else if (Margin& margin = margins_[entry->first];
             site_traffic != nullptr && verdict.state == kProven &&
             verdict.measured_bytes_per_s != 0 &&
             std::max(verdict.measured_bytes_per_s, query.shared_bytes_per_s) <
                 margin.bytes_per_s) {
    margin.needs_proof = true;
  } else if (entry->second.state != kProven && entry->second.state != verdict.state) {
    // The first rates are kept, because each change of the status causes a report.
    entry->second = verdict;
    if (listener_ != nullptr) {
      listener_->wake();
    }
  }
}

bool handle_capacity_message(SliceContext& slice, MessageType type, Bytes body, Address sender,
                             Time now) {
  ByteReader reader(body);
  const auto query = reader.read_object<CapacityQuery>();
  const bool is_query = type == MessageType::kCapacityQuery;
  CapacityVerdict verdict = is_query ? CapacityVerdict{} : reader.read_object<CapacityVerdict>();
  std::vector<Address> parallel_peers;
  while (is_query && reader.get_remaining().size() >= sizeof(Address) &&
         parallel_peers.size() < kMaxParallelPeers) {
    parallel_peers.push_back(reader.read_object<Address>());
  }
  if (reader.has_failed() || !reader.is_empty() || verdict.state > kProven) {
    return false;
  }
  if (const Address addressee = is_query ? query.from : query.source;
      addressee != slice.local.address) {
    if (query.to == slice.local.address) {
      slice.get_writer(addressee).send_message(type, body);
    }
  } else if (is_query) {
    verdict = slice.local.monitor.add_demand(query, now, parallel_peers);
    slice.get_writer(sender).send_message(MessageType::kCapacityReply, view_object(query),
                                          view_object(verdict));
  } else {
    for (CapacityCheck* check : slice.capacity_checks) {
      check->handle_reply(query, verdict);
    }
  }
  return true;
}

}  // namespace zinnia
