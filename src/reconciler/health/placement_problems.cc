#include "reconciler/health/placement_problems.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/fleet/fleet_policy.h"
#include "reconciler/fleet/home_switches.h"
#include "reconciler/fleet/site_selection.h"
#include "reconciler/state/attachment_records.h"

namespace zinnia::reconciler {
namespace {

constexpr size_t kMaxListedNames = 10;

// Returns the SITE/RACK that has at least `count` of `members`, or an empty string.
std::string find_shared_rack(const ClusterState& state,
                             const google::protobuf::RepeatedPtrField<proto::Member>& members,
                             int count) {
  std::map<std::string, int> counts;
  for (const proto::Member& member : members) {
    std::string rack = get_rack_path(state.get_identity(member.switch_name()));
    if (!rack.empty() && ++counts[rack] == count) {
      return rack;
    }
  }
  return "";
}

std::string find_majority_rack(const ClusterState& state, const proto::VSwitchRecord& vswitch) {
  return find_shared_rack(state, vswitch.placement().current().members(), 2);
}

std::string format_names(std::span<const std::string> names) {
  return names.size() <= kMaxListedNames
             ? fmt::to_string(fmt::join(names, ", "))
             : fmt::format("{} and {} more", fmt::join(names.first(kMaxListedNames), ", "),
                           names.size() - kMaxListedNames);
}

}  // namespace

void PlacementProblems::add_vswitch(const proto::VSwitchRecord& vswitch) {
  const StoreCache& store = state_.store;
  if (const std::string rack = find_majority_rack(state_, vswitch); !rack.empty()) {
    vswitches_by_rack_[rack].push_back(store.get_full_name(vswitch));
  }
  const std::string& site =
      state_.get_identity(get_primary(vswitch.placement().current()).switch_name()).site();
  if (is_displaced_from_site(store, vswitch)) {
    site_problems_.push_back(fmt::format(
        "vswitch {} is in site {}, and returns once its site {} has switches with headroom",
        store.get_full_name(vswitch), site, vswitch.displaced_from_site()));
  }
  const proto::SliceRecord& slice = store.get_slice_of(vswitch);
  if (slice.spec().max_rtt_ms() == 0) {
    return;
  }
  for (const std::string& gateway_site : list_gateway_sites(state_, slice)) {
    const double rtt_ms = state_.load_history.get_site_rtt_ms(store, site, gateway_site);
    if (rtt_ms > slice.spec().max_rtt_ms() && rtt_ms != planner::kInfinity) {
      site_problems_.push_back(fmt::format(
          "vswitch {} in site {} is {:.1f} ms from its gateway in site {}, above max_rtt_ms ({})",
          store.get_full_name(vswitch), site, rtt_ms, gateway_site, slice.spec().max_rtt_ms()));
    }
  }
}

void PlacementProblems::add_attachment(const proto::AttachmentRecord& attachment) {
  const auto& members = attachment.update().members();
  if (const std::string rack = find_shared_rack(state_, members, std::max(members.size(), 2));
      !rack.empty()) {
    attachments_by_rack_[rack].push_back(get_full_name(attachment));
  }
}

std::vector<std::string> PlacementProblems::list_problems() const {
  std::vector<std::string> problems;
  problems.reserve(vswitches_by_rack_.size() + attachments_by_rack_.size() + site_problems_.size());
  for (const auto& [rack, names] : vswitches_by_rack_) {
    problems.push_back(
        fmt::format("rack {} holds a majority of the replicas of {}", rack, format_names(names)));
  }
  for (const auto& [rack, names] : attachments_by_rack_) {
    problems.push_back(fmt::format("rack {} holds all gateways of {}", rack, format_names(names)));
  }
  problems.insert(problems.end(), site_problems_.begin(), site_problems_.end());
  return problems;
}

bool has_displaced_endpoint(const ClusterState& state) {
  const StoreCache& store = state.store;
  return std::ranges::any_of(store.list_records(kVSwitchPrefix),
                             [&](const proto::StoreRecord* record) {
                               const proto::VSwitchRecord& vswitch = record->vswitch();
                               return !vswitch.home_switches().empty() ||
                                      is_displaced_from_site(store, vswitch) ||
                                      !find_majority_rack(state, vswitch).empty();
                             }) ||
         std::ranges::any_of(store.get_indexes().movable_attachment_ids, [&](EndpointId id) {
           const proto::AttachmentRecord& attachment = *store.find_attachment(id);
           return !attachment.home_gateway().empty() &&
                  !is_in_site_of(state, attachment.home_gateway(), make_gateway_member(attachment));
         });
}

}  // namespace zinnia::reconciler
