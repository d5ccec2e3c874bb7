#include "spec/contract.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "spec/link_end.h"

namespace zinnia {
namespace {

// Relates the two committed rates of a contract that sets only one.
constexpr uint64_t kDefaultFrameBits = uint64_t{512} * 8;
constexpr uint32_t kMaxWeight = 100;
constexpr double kMaxDelayMs = 60'000;

using EndpointNames = std::pair<std::string, std::string>;

// The attachments on one side of a link.
struct LinkSide {
  uint64_t bits_per_s = 0;
  uint64_t packets_per_s = 0;
  bool has_uncommitted_attachment = false;

  // Whether its contracts limit all committed traffic that crosses the link.
  bool is_bounded() const { return bits_per_s != 0 && !has_uncommitted_attachment; }
};

LinkSide sum_contracts(const proto::SliceSpec& slice, const std::set<std::string>& names) {
  LinkSide side;
  for (const proto::AttachmentSpec& attachment : slice.attachments()) {
    if (!names.contains(attachment.name())) {
      continue;
    }
    const uint64_t bits_per_s = attachment.contract().committed_bits_per_s();
    const uint64_t packets_per_s = attachment.contract().committed_packets_per_s();
    const proto::SliceLimits limits = get_attachment_limits(slice, attachment);
    side.bits_per_s += bits_per_s != 0
                           ? bits_per_s
                           : std::min(packets_per_s * kDefaultFrameBits, limits.bits_per_s());
    side.packets_per_s += packets_per_s != 0
                              ? packets_per_s
                              : std::min((bits_per_s + kDefaultFrameBits - 1) / kDefaultFrameBits,
                                         limits.packets_per_s());
    side.has_uncommitted_attachment |= bits_per_s == 0 && packets_per_s == 0;
  }
  return side;
}

// The endpoints that `origin` reaches without `excluded_link`, an element of `links`.
std::set<std::string> list_reachable_endpoints(const std::vector<EndpointNames>& links,
                                               const EndpointNames& excluded_link,
                                               const std::string& origin) {
  std::set<std::string> names{origin};
  for (size_t former_count = 0; former_count != names.size();) {
    former_count = names.size();
    for (const EndpointNames& link : links) {
      if (&link != &excluded_link && (names.contains(link.first) || names.contains(link.second))) {
        names.insert({link.first, link.second});
      }
    }
  }
  return names;
}

uint64_t combine_sides(const LinkSide& first, const LinkSide& second, uint64_t LinkSide::* rate) {
  if (first.is_bounded() && second.is_bounded()) {
    return std::min(first.*rate, second.*rate);
  }
  if (first.is_bounded() || second.is_bounded()) {
    return first.is_bounded() ? first.*rate : second.*rate;
  }
  return first.*rate + second.*rate;
}

absl::Status check_rate(std::string_view field, uint64_t rate, std::string_view limit_field,
                        uint64_t limit) {
  return rate <= limit ? absl::OkStatus()
                       : absl::InvalidArgumentError(fmt::format("contract.{}: {} is above {} ({})",
                                                                field, rate, limit_field, limit));
}

}  // namespace

bool has_contract(const proto::SliceSpec& slice) {
  return std::ranges::any_of(slice.attachments(), &proto::AttachmentSpec::has_contract);
}

absl::Status validate_contract(const proto::SliceSpec& slice,
                               const proto::AttachmentSpec& attachment) {
  const proto::Contract& contract = attachment.contract();
  if (contract.ByteSizeLong() == 0) {
    return absl::InvalidArgumentError(
        "contract: expected committed_bits_per_s, committed_packets_per_s, peak_bits_per_s, weight "
        "or max_delay_ms");
  }
  if (std::ranges::any_of(slice.vswitches(), &proto::VSwitchSpec::has_sharding) ||
      std::ranges::any_of(slice.attachments(), &proto::AttachmentSpec::all_active)) {
    return absl::InvalidArgumentError(
        "contract: a slice with `sharding` or `all_active` cannot have a contract, because "
        "commitments are not divided among shards and lanes");
  }
  if (!(contract.max_delay_ms() >= 0 && contract.max_delay_ms() <= kMaxDelayMs)) {
    return absl::InvalidArgumentError(fmt::format("contract.max_delay_ms: {} is not from 0 to {}",
                                                  contract.max_delay_ms(), kMaxDelayMs));
  }
  const proto::SliceLimits& limits = slice.limits();
  absl::Status status = check_rate("weight", contract.weight(), "the maximum", kMaxWeight);
  status.Update(check_rate("peak_bits_per_s", contract.peak_bits_per_s(), "limits.bits_per_s",
                           limits.bits_per_s()));
  status.Update(
      check_rate("committed_bits_per_s", contract.committed_bits_per_s(),
                 contract.peak_bits_per_s() != 0 ? "peak_bits_per_s" : "limits.bits_per_s",
                 get_attachment_limits(slice, attachment).bits_per_s()));
  status.Update(check_rate("committed_packets_per_s", contract.committed_packets_per_s(),
                           "limits.packets_per_s", limits.packets_per_s()));
  return status;
}

proto::SliceLimits get_attachment_limits(const proto::SliceSpec& slice,
                                         const proto::AttachmentSpec& attachment) {
  proto::SliceLimits limits = slice.limits();
  if (attachment.contract().peak_bits_per_s() != 0) {
    limits.set_bits_per_s(attachment.contract().peak_bits_per_s());
  }
  return limits;
}

std::vector<proto::Commitment> compute_link_commitments(const proto::SliceSpec& slice) {
  uint32_t weight = 1;
  for (const proto::AttachmentSpec& attachment : slice.attachments()) {
    weight = std::max(weight, attachment.contract().weight());
  }
  std::vector<EndpointNames> links;
  for (const proto::LinkSpec& link : slice.links()) {
    links.emplace_back(parse_link_end(link.from()).value_or(LinkEnd{}).endpoint,
                       parse_link_end(link.to()).value_or(LinkEnd{}).endpoint);
  }
  std::vector<proto::Commitment> commitments;
  for (const EndpointNames& link : links) {
    const std::set<std::string> first_names = list_reachable_endpoints(links, link, link.first);
    const LinkSide first = sum_contracts(slice, first_names);
    // The routes decide which traffic crosses a link of a cycle, so it gets all commitments.
    const LinkSide second =
        first_names.contains(link.second)
            ? LinkSide()
            : sum_contracts(slice, list_reachable_endpoints(links, link, link.second));
    proto::Commitment& commitment = commitments.emplace_back();
    commitment.set_bits_per_s(combine_sides(first, second, &LinkSide::bits_per_s));
    commitment.set_packets_per_s(combine_sides(first, second, &LinkSide::packets_per_s));
    commitment.set_weight(weight);
  }
  return commitments;
}

}  // namespace zinnia
