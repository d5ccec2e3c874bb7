#include "failover/path_check.h"

namespace zinnia {
namespace {

// The reply must fit the smallest datagram.
constexpr size_t kMaxAddressesPerRequest = 40;
// A path that carries only datagrams smaller than its proofs for this long is unusable.
constexpr Duration kProofTimeout = 2 * kMaxUsableRtt;
// The primary's repetitions get the answers to further requests.
constexpr size_t kMaxOpenRequestCount = 16;

}  // namespace

Time PathCheck::ask_members(const Members& members, std::span<const Address> addresses, Time now,
                            Duration added_delay) {
  added_delay += context_.slice.local.get_contention_margin();
  if (!retry_.is_due(now, added_delay)) {
    return retry_.get_deadline(added_delay);
  }
  retry_.record_attempt(now);
  while (!addresses.empty()) {
    ByteVector body;
    append_object(body, check_);
    const size_t count = std::min(addresses.size(), kMaxAddressesPerRequest);
    for (const Address address : addresses.first(count)) {
      append_object(body, address);
    }
    addresses = addresses.subspan(count);
    for (const proto::Member& member : members) {
      if (member.replica_id() != header_.from_replica) {
        header_.to_replica = member.replica_id();
        context_.slice.get_writer(Address{member.address()})
            .send_message(MessageType::kCheckRequest, view_object(header_), body);
      }
    }
  }
  return retry_.get_deadline(added_delay);
}

void PathCheck::handle_reply(ReplicaId replica_id, ByteReader reader) {
  if (reader.read_object<CheckHeader>().series != check_.series) {
    return;
  }
  while (reader.get_remaining().size() >= sizeof(CheckResult)) {
    const auto result = reader.read_object<CheckResult>();
    states_[{replica_id, result.address}] = static_cast<PathState>(result.state);
  }
}

PathState PathCheck::get_state(ReplicaId replica_id, Address address) const {
  const auto entry = states_.find({replica_id, address});
  return entry == states_.end() ? PathState::kUnknown : entry->second;
}

PathState prove_path(const SliceContext& slice, Address address, Time start_time, Time now) {
  const PathState state = get_path_state(slice, address);
  if (address == slice.local.address) {
    return state;
  }
  PeerMonitor& monitor = slice.local.monitor;
  monitor.check_liveness(address);
  if (monitor.get_proof_time(address) >= start_time) {
    return state;
  }
  monitor.request_proof(address, start_time);
  const bool drops_proofs = state <= PathState::kDegraded && now > start_time + kProofTimeout;
  return std::max(state, drops_proofs ? PathState::kUnreachable : PathState::kUnknown);
}

void CheckResponder::handle_request(const ReplicaHeader& header, ByteReader reader, Address sender,
                                    Time now) {
  const auto check = reader.read_object<CheckHeader>();
  Request request{header, check, sender,
                  series_times_.try_emplace({header.view, check.series}, now).first->second};
  expiry_ = now + kRestorationDelay;
  while (reader.get_remaining().size() >= sizeof(Address)) {
    request.addresses.push_back(reader.read_object<Address>());
  }
  std::vector<Address> watched = watches_.get_addresses();
  watched.insert(watched.end(), request.addresses.begin(), request.addresses.end());
  watches_.set_addresses(std::move(watched));

  send_reply(request, now);
  std::erase_if(open_requests_, [&](const Request& other) {
    return other.check.series == check.series && other.addresses == request.addresses;
  });
  if (find_unproven_address(request).has_value() && open_requests_.size() < kMaxOpenRequestCount) {
    open_requests_.push_back(std::move(request));
  }
}

std::optional<Address> CheckResponder::find_unproven_address(const Request& request) const {
  const SwitchContext& local = context_.slice.local;
  const auto unproven = std::ranges::find_if(request.addresses, [&](Address address) {
    return address != local.address && local.monitor.get_proof_time(address) < request.series_time;
  });
  return unproven == request.addresses.end() ? std::nullopt : std::optional(*unproven);
}

void CheckResponder::send_reply(const Request& request, Time now) {
  PeerMonitor& monitor = context_.slice.local.monitor;
  ByteVector body;
  append_object(body, request.check);
  for (const Address address : request.addresses) {
    PathState state = prove_path(context_.slice, address, request.series_time, now);
    if (address != context_.slice.local.address && request.check.needs_low_loss != 0) {
      monitor.measure_loss(address, now);
      state = monitor.has_low_loss(address) ? state : std::max(state, PathState::kDegraded);
    }
    append_object(body, CheckResult{address, static_cast<uint64_t>(state)});
  }
  const ReplicaHeader& header = request.header;
  const ReplicaHeader reply{context_.id, header.from_replica, header.to_replica, header.view};
  context_.slice.get_writer(request.sender)
      .send_message(MessageType::kCheckReply, view_object(reply), body);
}

Time CheckResponder::run(Epoch log_epoch, Time now) {
  // A switch that a drain has emptied since then cannot answer, and a suspicion would keep it out
  // of the next plan.
  const bool is_outdated =
      !series_times_.empty() && series_times_.rbegin()->first.first.epoch < log_epoch;
  if (now >= expiry_ || is_outdated) {
    expiry_ = kNever;
    series_times_.clear();
    open_requests_.clear();
    watches_.set_addresses({});
  }
  std::erase_if(open_requests_, [&](const Request& request) {
    const std::optional<Address> address = find_unproven_address(request);
    if (address.has_value()) {
      context_.slice.local.monitor.notify_on_proof(*address, request.series_time);
    } else {
      send_reply(request, now);
    }
    return !address.has_value();
  });
  return expiry_;
}

}  // namespace zinnia
