#include "function/nat/nat_port_claim.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "function/common/range_set.h"

namespace zinnia {
namespace {

constexpr size_t kBlocksPerScanStep = 256;
constexpr Duration kScanStepInterval = 250us;
constexpr Duration kClaimShrinkInterval = 60s;
// The lists share this many ranges of closed ports, which bounds the size of a claim.
constexpr size_t kMaxClosedRangeCount = 4096;
constexpr size_t kMaxClosedRangesPerList = 512;

// Joins the neighbors with the smallest gaps until at most `max_count` of `ranges` are left.
RangeBounds join_closest_ranges(const std::vector<PortRange>& ranges, size_t max_count) {
  // Of the ranges that follow a gap.
  std::vector<size_t> indexes(ranges.size() - 1);
  std::iota(indexes.begin(), indexes.end(), 1);
  if (indexes.size() >= max_count) {
    std::ranges::nth_element(indexes, indexes.begin() + static_cast<ptrdiff_t>(max_count) - 1,
                             std::greater{}, [&](size_t index) {
                               return std::pair(ranges[index].first - ranges[index - 1].last,
                                                index);
                             });
    indexes.resize(max_count - 1);
    std::ranges::sort(indexes);
  }
  RangeBounds bounds;
  bounds.Add(ranges.front().first);
  for (const size_t index : indexes) {
    bounds.Add(ranges[index - 1].last);
    bounds.Add(ranges[index].first);
  }
  bounds.Add(ranges.back().last);
  return bounds;
}

}  // namespace

void NatPortClaim::use_ledger(const PortLedger& ledger) {
  ledger_ = &ledger;
  claim_.reset();
  open_ports_.mark_outdated();
  next_step_ = Time::min();
}

void NatPortClaim::start_scan(Time clock) {
  open_ports_.reset_lists(*ledger_, clock);
  is_scanning_ = true;
  scan_start_ = clock;
  cursor_ = 0;
  closed_bitmaps_.clear();
  closed_ports_.Clear();
  next_step_ = Time::min();
}

void NatPortClaim::add_closed_ports(const NatPortBlocks::Entry& block) {
  const NatEndpoint first = block.key;
  if (const uint32_t address = first.get_address(); !settings_.pool.contains_address(address)) {
    RangeBounds& bounds = *closed_ports_.mutable_address_bounds();
    bounds.Resize(2, address);
    bounds[0] = std::min(bounds[0], address);
    bounds[1] = std::max(bounds[1], address);
  }
  const uint32_t list_index =
      NatOpenPorts::get_list_index(first.get_address(), first.get_protocol());
  PortBitmap closed_bits = block.value.used_bits;
  for (const PortRange segment : open_ports_.get_open_segments(list_index)) {
    if (segment.first / kPortsPerBlock == first.get_port() / kPortsPerBlock) {
      std::ranges::transform(closed_bits, make_port_bitmap(segment), closed_bits.begin(),
                             [](uint64_t used, uint64_t open) { return used & ~open; });
    }
  }
  if (closed_bits != PortBitmap{}) {
    PortBitmap& bits = closed_bitmaps_[list_index][first.get_port()];
    std::ranges::transform(bits, closed_bits, bits.begin(), std::bit_or{});
  }
}

void NatPortClaim::convert_first_list() {
  const size_t list_count = closed_bitmaps_.size() + closed_ports_.ports_size();
  const auto list = closed_bitmaps_.extract(closed_bitmaps_.begin());
  std::vector<PortRange> ranges;
  for (const auto& [first_port, bits] : list.mapped()) {
    for (uint32_t word = 0; word < kWordsPerBlock; ++word) {
      for (uint64_t rest = bits[word]; rest != 0; rest &= rest - 1) {
        const auto port = static_cast<uint16_t>(first_port + word * 64 + std::countr_zero(rest));
        if (ranges.empty() || ranges.back().last + 1 != port) {
          ranges.push_back({port, port});
        }
        ranges.back().last = port;
      }
    }
  }
  proto::PortClaim::Ports& entry = *closed_ports_.add_ports();
  entry.set_protocol(kNatProtocols[list.key() / NatOpenPorts::kGroupCount]);
  entry.mutable_address_groups()->push_back(
      static_cast<char>(list.key() % NatOpenPorts::kGroupCount));
  *entry.mutable_port_bounds() = join_closest_ranges(
      ranges, std::min(kMaxClosedRangeCount / list_count, kMaxClosedRangesPerList));
}

void NatPortClaim::publish_claim() {
  proto::PortClaim& claim = claim_.emplace(closed_ports_);
  claim.set_function_id(function_id_);
  claim.mutable_address_bounds()->MergeFrom(settings_.pool.list_bounds());
  open_ports_.add_to_claim(claim);
  for (const uint8_t protocol : kNatProtocols) {
    proto::ReplyPeriod& period = *claim.add_reply_periods();
    period.set_protocol(protocol);
    period.set_duration_s(
        std::chrono::ceil<std::chrono::seconds>(settings_.get_recovery_period(protocol)).count());
  }
  ledger_->report_claim_change();
}

void NatPortClaim::run_step(Time clock) {
  const auto get_shrink_time = [&] {
    return open_ports_.has_opened_further_tiers() || !closed_ports_.ports().empty() ||
                   !closed_ports_.address_bounds().empty()
               ? scan_start_ + kClaimShrinkInterval
               : kNever;
  };
  // A step for a new tier reports it first.
  if (open_ports_.is_outdated(clock) ||
      (!is_scanning_ && next_step_ != Time::min() && clock >= get_shrink_time())) {
    start_scan(clock);
  }
  if (cursor_ != kNoSlot) {
    cursor_ = blocks_.scan_entries(cursor_, kBlocksPerScanStep,
                                   [this](const auto& block) { add_closed_ports(block); });
  } else if (!closed_bitmaps_.empty()) {
    convert_first_list();
  }
  is_scanning_ = cursor_ != kNoSlot || !closed_bitmaps_.empty();
  if (is_scanning_) {
    next_step_ = clock + kScanStepInterval;
    return;
  }
  publish_claim();
  next_step_ = std::min(open_ports_.get_expiry(), get_shrink_time());
}

}  // namespace zinnia
