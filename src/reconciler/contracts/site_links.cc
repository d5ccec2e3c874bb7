#include "reconciler/contracts/site_links.h"

#include <fmt/format.h>

#include "reconciler/fleet/name_checks.h"
#include "spec/slice_validation.h"

namespace zinnia::reconciler {
namespace {

constexpr size_t kMaxSiteLinkCount = 20'000;
constexpr uint64_t kMinLinkBitsPerS = 100'000;
constexpr uint64_t kMaxLinkBitsPerS = 100'000'000'000'000;

absl::Status check_site_link(const ClusterState& state,
                             const proto::PlannerSettings::SiteLink& link) {
  if (!validate_name(link.from()).ok() || !validate_name(link.to()).ok() ||
      link.from() == link.to()) {
    return absl::InvalidArgumentError("from and to must be two different site names");
  }
  // An entry of a former site may be removed.
  if (link.bits_per_s() == 0) {
    return absl::OkStatus();
  }
  if (link.bits_per_s() < kMinLinkBitsPerS || link.bits_per_s() > kMaxLinkBitsPerS) {
    return absl::InvalidArgumentError(fmt::format("bits_per_s must be from {} to {}, not {}",
                                                  kMinLinkBitsPerS, kMaxLinkBitsPerS,
                                                  link.bits_per_s()));
  }
  absl::Status status = check_site_name(state.store, link.from());
  status.Update(check_site_name(state.store, link.to()));
  return status;
}

}  // namespace

absl::Status merge_site_links(const ClusterState& state, const proto::PlannerSettings& changes,
                              proto::PlannerSettings& settings) {
  if (changes.site_links().empty() && !changes.has_committable_packets_per_s()) {
    return absl::OkStatus();
  }
  if (absl::Status status = state.check_feature_level(
          5, changes.site_links().empty() ? "`committable_packets_per_s`" : "`site_links`");
      !status.ok()) {
    return status;
  }
  for (const proto::PlannerSettings::SiteLink& link : changes.site_links()) {
    if (const absl::Status status = check_site_link(state, link); !status.ok()) {
      return absl::InvalidArgumentError("site_links: " + std::string(status.message()));
    }
  }
  std::map<std::pair<std::string, std::string>, uint64_t> rates;
  for (const proto::PlannerSettings::SiteLink& link : settings.site_links()) {
    rates[std::minmax(link.from(), link.to())] = link.bits_per_s();
  }
  std::erase_if(rates, [](const auto& entry) { return entry.second == 0; });
  if (rates.size() > kMaxSiteLinkCount) {
    return absl::InvalidArgumentError(fmt::format(
        "site_links: {} entries is above the maximum of {}", rates.size(), kMaxSiteLinkCount));
  }
  settings.clear_site_links();
  for (const auto& [sites, bits_per_s] : rates) {
    proto::PlannerSettings::SiteLink& link = *settings.add_site_links();
    link.set_from(sites.first);
    link.set_to(sites.second);
    link.set_bits_per_s(bits_per_s);
  }
  return absl::OkStatus();
}

}  // namespace zinnia::reconciler
