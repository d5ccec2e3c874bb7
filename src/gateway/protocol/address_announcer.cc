#include "gateway/protocol/address_announcer.h"

#include <algorithm>

#include "packet/reply.h"

namespace zinnia {
namespace {

constexpr Duration kCorrectionInterval = 1s;

}  // namespace

// A proxy prefix may cover a next hop, whose address an announcement would take over.
bool AddressAnnouncer::can_announce(const HostAddress& address) const {
  ByteVector bytes;
  append_address(bytes, address);
  return is_unicast_address(bytes) && !address.is_address_of(config_.next_hops);
}

void AddressAnnouncer::start_rounds() {
  addresses_.clear();
  large_prefixes_.clear();
  for (const RoutingConfig::Route& own : config_.addresses) {
    addresses_.push_back({own.address, own.prefix.is_ipv6});
  }
  std::vector<IpPrefix> prefixes = config_.proxy_prefixes;
  std::ranges::sort(prefixes, {},
                    [](const IpPrefix& prefix) { return prefix.last - prefix.first; });
  for (const IpPrefix& prefix : prefixes) {
    if (prefix.last - prefix.first >= kMaxAddressCount - addresses_.size()) {
      large_prefixes_.push_back(prefix);
      continue;
    }
    for (uint32_t offset = 0; offset <= prefix.last - prefix.first; ++offset) {
      addresses_.push_back({prefix.first + offset, prefix.is_ipv6});
    }
  }
  has_large_ipv6_prefix_ = std::ranges::any_of(large_prefixes_, &IpPrefix::is_ipv6);
  next_index_ = report_index_ = 0;
  completed_round_count_ = 0;
  deadline_ = Time::zero();
}

void AddressAnnouncer::run_timers(Time now) {
  if (now >= deadline_) {
    has_report_request_ |= next_index_ == 0;
    send_announcements(now);
  }
  if (now >= get_report_deadline()) {
    send_reports(now);
  }
}

void AddressAnnouncer::send_reports(Time now) {
  if (report_index_ == 0) {
    has_report_request_ = false;
    if (has_large_ipv6_prefix_) {
      send_frame_(make_multicast_router_advertisement(config_.mac_address));
    }
  }
  for (size_t count = 0; count < kBurstSize && report_index_ < addresses_.size(); ++report_index_) {
    if (addresses_[report_index_].is_ipv6) {
      send_frame_(make_listener_report(config_.mac_address, addresses_[report_index_]));
      ++count;
    }
  }
  report_index_ = report_index_ < addresses_.size() ? report_index_ : 0;
  next_report_time_ = now + kBurstInterval;
}

void AddressAnnouncer::send_announcements(Time now) {
  for (const size_t end = std::min(next_index_ + kBurstSize, addresses_.size()); next_index_ < end;
       ++next_index_) {
    if (can_announce(addresses_[next_index_])) {
      send_announcement_(addresses_[next_index_], kBroadcastAddress);
    }
  }
  if (next_index_ < addresses_.size()) {
    deadline_ = now + kBurstInterval;
    return;
  }
  next_index_ = 0;
  announced_sources_.clear();
  deadline_ = now + kFirstRoundInterval * (1 << completed_round_count_);
  if (++completed_round_count_ == kRoundCount) {
    deadline_ = kNever;
    large_prefixes_.clear();
  }
}

void AddressAnnouncer::handle_source(const HostAddress& source, Time now) {
  if (source.is_in_any(large_prefixes_) && has_tokens(now) &&
      announced_sources_.insert(source).second) {
    send_extra_announcement(source, kBroadcastAddress);
  }
}

void AddressAnnouncer::correct_neighbor(const MacAddress& neighbor, const HostAddress& destination,
                                        Time now) {
  if (now >= correction_reset_time_) {
    corrections_.clear();
    correction_reset_time_ = now + kCorrectionInterval;
  }
  const auto correct_address = [&](const HostAddress& address) {
    if (has_tokens(now) && corrections_.emplace(neighbor, address).second) {
      send_extra_announcement(address, neighbor);
    }
  };
  // The frame does not show whether the neighbor resolved `destination` or used a next hop.
  if (destination.is_in_any(config_.proxy_prefixes)) {
    correct_address(destination);
  }
  for (const RoutingConfig::Route& own : config_.addresses) {
    if (own.prefix.is_ipv6 == destination.is_ipv6) {
      correct_address({own.address, own.prefix.is_ipv6});
    }
  }
}

bool AddressAnnouncer::has_tokens(Time now) {
  extra_tokens_.refill_tokens(now);
  return extra_tokens_.has_tokens();
}

void AddressAnnouncer::send_extra_announcement(const HostAddress& address,
                                               const MacAddress& destination) {
  extra_tokens_.consume_tokens(1);
  if (can_announce(address)) {
    send_announcement_(address, destination);
  }
}

}  // namespace zinnia
