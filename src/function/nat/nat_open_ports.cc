#include "function/nat/nat_open_ports.h"

#include <algorithm>
#include <map>

#include "base/state_loss_count.h"
#include "function/common/range_set.h"

namespace zinnia {
namespace {

// A tier has this fraction of the usable ports. Each of several losses of state in one period then
// takes that fraction of what is left, unless it has used more.
constexpr uint32_t kTierDivisor = 8;

using GroupSizes = std::array<uint32_t, NatOpenPorts::kGroupCount>;

GroupSizes count_addresses_by_group(const RangeSet& addresses) {
  GroupSizes sizes{};
  for (const auto& range : addresses) {
    const uint64_t size = range.upper() - range.lower();
    for (uint64_t offset = 0; offset < std::min<uint64_t>(size, sizes.size()); ++offset) {
      sizes[(range.lower() + offset) % sizes.size()] += (size - offset - 1) / sizes.size() + 1;
    }
  }
  return sizes;
}

}  // namespace

auto NatOpenPorts::list_quarantined_ports(const PortLedger& ledger)
    -> std::vector<QuarantinedPorts> {
  std::vector<QuarantinedPorts> lists(kListCount);
  if (settings_.recovery_port_count == 0) {
    return lists;
  }
  const RangeSet pool = parse_bounds(settings_.pool.list_bounds());
  for (const proto::PortQuarantine& quarantine : ledger.quarantines) {
    const RangeSet addresses = parse_bounds(quarantine.claim().address_bounds()) & pool;
    if (addresses.empty()) {
      continue;
    }
    is_descending_ = !quarantine.claim().is_descending();
    assumed_claim_.Clear();
    const GroupSizes group_sizes = count_addresses_by_group(addresses);
    for (const proto::PortClaim::Ports& ports : quarantine.claim().ports()) {
      const auto add_group = [&](uint8_t group) {
        if (group_sizes[group] != 0) {
          lists[get_list_index(group, ports.protocol())].push_back(&ports);
        }
      };
      std::ranges::for_each(ports.address_groups(), add_group);
      for (uint32_t group = 0; ports.address_groups().empty() && group < kGroupCount; ++group) {
        add_group(group);
      }
    }
  }
  for (const proto::PortClaim::Ports& ports : assumed_claim_.ports()) {
    is_descending_ = true;
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      lists[get_list_index(group, ports.protocol())].push_back(&ports);
    }
  }
  return lists;
}

// Release 0.3.1 alternated between two ranges of the first tier's size. Consecutive generations
// without a claim also start in different halves of the ports above those.
void NatOpenPorts::assume_lost_ports(uint8_t protocol, uint32_t loss_count) {
  const uint32_t size = settings_.get_first_tier_size();
  const uint64_t begin = settings_.ports.first;
  const uint64_t end = settings_.ports.last + 1;
  const uint64_t ranges_end = std::min(begin + 2 * size, end);
  const uint64_t middle = (ranges_end + end) / 2;
  RangeSet ports;
  if (loss_count % 2 != 0) {
    ports.add({begin, begin + size}).add({ranges_end, middle});
  } else {
    ports.add({begin + size, ranges_end}).add({middle, end});
  }
  proto::PortClaim::Ports& entry = *assumed_claim_.add_ports();
  entry.set_protocol(protocol);
  *entry.mutable_port_bounds() = format_bounds(ports);
}

auto NatOpenPorts::make_plan(std::optional<PortRange> allowed_ports,
                             const QuarantinedPorts& quarantined_ports) const -> Plan {
  RangeSet usable;
  if (allowed_ports) {
    usable += make_closed_range(allowed_ports->first, allowed_ports->last);
  }
  for (const proto::PortClaim::Ports* ports : quarantined_ports) {
    usable -= parse_bounds(ports->port_bounds());
  }
  std::vector<RangeSet::interval_type> ranges(usable.begin(), usable.end());
  if (is_descending_) {
    std::ranges::reverse(ranges);
  }
  Plan plan{.tier_ends = {0}, .port_count = static_cast<uint32_t>(boost::icl::length(usable))};
  const uint32_t tier_size = (plan.port_count + kTierDivisor - 1) / kTierDivisor;
  // The ports that the current tier still lacks.
  uint32_t missing_count = quarantined_ports.empty() ? settings_.get_first_tier_size() : tier_size;
  for (const auto& range : ranges) {
    for (uint32_t begin = range.lower(), end = range.upper(); begin < end;) {
      const uint32_t block_rest =
          is_descending_ ? (end - 1) % kPortsPerBlock + 1 : kPortsPerBlock - begin % kPortsPerBlock;
      const uint32_t size = std::min({end - begin, block_rest, missing_count});
      const uint32_t first = is_descending_ ? end - size : begin;
      (is_descending_ ? end : begin) = is_descending_ ? first : first + size;
      plan.segments.push_back(
          {static_cast<uint16_t>(first), static_cast<uint16_t>(first + size - 1)});
      missing_count -= size;
      if (missing_count == 0) {
        plan.tier_ends.push_back(plan.segments.size());
        missing_count = tier_size;
      }
    }
  }
  if (plan.segments.empty() || plan.tier_ends.back() != plan.segments.size()) {
    plan.tier_ends.push_back(plan.segments.size());
  }
  return plan;
}

void NatOpenPorts::reset_lists(const PortLedger& ledger, Time clock) {
  state_loss_count_ = store_.get_state_loss_count();
  const uint32_t loss_count = StateLossCount::decode_count(state_loss_count_).total;
  // The clock starts at an empty restart.
  const Time loss_clock = clock - std::min(store_.get_state_loss_age(clock), clock);
  valid_until_ = kNever;
  is_descending_ = false;
  assumed_claim_.Clear();
  std::array<std::optional<PortRange>, kNatProtocols.size()> allowed_ports;
  for (size_t index = 0; index < kNatProtocols.size(); ++index) {
    const Time period_end = loss_clock + settings_.get_recovery_period(kNatProtocols[index]);
    const bool is_recovering = loss_count != 0 && clock < period_end;
    allowed_ports[index] = settings_.get_allocatable_ports(is_recovering ? loss_count : 0);
    if (is_recovering) {
      valid_until_ = std::min(valid_until_, period_end);
      if (!settings_.reserves_recovery_ports && settings_.recovery_port_count != 0) {
        assume_lost_ports(kNatProtocols[index], loss_count);
      }
    }
  }
  const std::vector<QuarantinedPorts> quarantined_ports = list_quarantined_ports(ledger);
  lists_.assign(kListCount, {});
  plans_.clear();
  has_opened_further_tiers_ = false;
  for (size_t protocol_index = 0; protocol_index < kNatProtocols.size(); ++protocol_index) {
    std::map<QuarantinedPorts, uint16_t> plan_indexes;
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      const uint32_t index = protocol_index * kGroupCount + group;
      const auto [entry, is_new] =
          plan_indexes.try_emplace(quarantined_ports[index], plans_.size());
      if (is_new) {
        plans_.push_back(make_plan(allowed_ports[protocol_index], entry->first));
      }
      lists_[index].plan_index = entry->second;
    }
  }
}

auto NatOpenPorts::get_newest_segments(uint32_t list_index) const -> Segments {
  const List list = lists_[list_index];
  return get_open_segments(list_index)
      .subspan(plans_[list.plan_index].tier_ends[list.tier_count - 1]);
}

PortRange NatOpenPorts::find_segment(uint32_t list_index, uint16_t port) const {
  return *std::ranges::partition_point(get_open_segments(list_index), [&](PortRange segment) {
    return is_descending_ ? segment.first > port : segment.last < port;
  });
}

bool NatOpenPorts::open_tier(uint32_t list_index) {
  List& list = lists_[list_index];
  if (list.tier_count + 1U == plans_[list.plan_index].tier_ends.size()) {
    return false;
  }
  ++list.tier_count;
  has_opened_further_tiers_ = true;
  return true;
}

double NatOpenPorts::get_usable_port_count() const {
  double min_count = settings_.ports.last - settings_.ports.first + 1;
  if (lists_.empty()) {
    return min_count;
  }
  const GroupSizes sizes = count_addresses_by_group(parse_bounds(settings_.pool.list_bounds()));
  for (const uint8_t protocol : kNatProtocols) {
    double total_count = 0;
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      total_count += 1.0 * sizes[group] *
                     plans_[lists_[get_list_index(group, protocol)].plan_index].port_count;
    }
    min_count = std::min(min_count, total_count / settings_.pool.get_address_count());
  }
  return min_count;
}

void NatOpenPorts::add_to_claim(proto::PortClaim& claim) const {
  claim.set_is_descending(is_descending_);
  claim.MergeFrom(assumed_claim_);
  // A plan belongs to one protocol.
  std::map<std::pair<uint16_t, uint8_t>, proto::PortClaim::Ports*> entries;
  for (uint32_t index = 0; index < kListCount; ++index) {
    if (get_open_segments(index).empty()) {
      continue;
    }
    proto::PortClaim::Ports*& entry = entries[{lists_[index].plan_index, lists_[index].tier_count}];
    if (entry == nullptr) {
      entry = claim.add_ports();
      entry->set_protocol(kNatProtocols[index / kGroupCount]);
      RangeSet ports;
      for (const PortRange segment : get_open_segments(index)) {
        ports += make_closed_range(segment.first, segment.last);
      }
      *entry->mutable_port_bounds() = format_bounds(ports);
    }
    entry->mutable_address_groups()->push_back(static_cast<char>(index % kGroupCount));
    if (entry->address_groups().size() == kGroupCount) {
      entry->clear_address_groups();
    }
  }
}

}  // namespace zinnia
