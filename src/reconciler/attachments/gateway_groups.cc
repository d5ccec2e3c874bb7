#include "reconciler/attachments/gateway_groups.h"

#include <fmt/format.h>

#include "reconciler/claims/held_claim.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/claim_keys.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

using Lane = proto::EndpointGroup::Member;

constexpr size_t kMaxEditsPerTransaction = 64;
// A gateway's disconnection causes no evaluation of its groups.
constexpr Duration kPollInterval = 1s;

const std::set<EndpointId>& get_attachment_ids(const StoreCache& store, uint32_t anycast_ip) {
  return store.get_indexes().attachments_by_claim_key.get_values(make_anycast_key(anycast_ip));
}

// What the connected gateways report about a group. After a restore, that includes attachments that
// the store lacks.
class GroupReports {
 public:
  GroupReports(const Observations& observations, uint32_t anycast_ip) {
    for (const auto& [incarnation, id] :
         observations.get_claim_reports(make_anycast_key(anycast_ip))) {
      const Session& session = *observations.find_session(incarnation);
      const proto::LaneStatus& lane = session.attachments.at(id).lane();
      if (!session.reachable || lane.state() == proto::LaneStatus::STATE_IDLE) {
        continue;
      }
      if (lane.state() == proto::LaneStatus::STATE_STARTED) {
        started_ids_.insert(id);
        ++started_counts_[incarnation];
      }
      if (lane.lacks_bgp_session()) {
        gateways_without_bgp_.insert(incarnation);
      } else {
        uses_bgp_ = true;
      }
    }
  }

  // An attachment that has started nowhere, as without its vswitch, must not delay the others.
  bool has_started_all_lanes(const IncarnationId& incarnation) const {
    const size_t* count = find_value(started_counts_, incarnation);
    return count != nullptr && *count == started_ids_.size();
  }
  // If no gateway has a session, the underlay may use another routing protocol.
  bool lacks_bgp_session(const IncarnationId& incarnation) const {
    return uses_bgp_ && gateways_without_bgp_.contains(incarnation);
  }

 private:
  std::set<EndpointId> started_ids_;
  std::map<IncarnationId, size_t> started_counts_;
  std::set<IncarnationId> gateways_without_bgp_;
  bool uses_bgp_ = false;
};

absl::Status check_network_namespaces(const ClusterState& state, std::string_view path,
                                      const std::vector<std::string>& gateways) {
  for (const std::string& first : gateways) {
    for (const std::string& second : gateways) {
      if (find_common_scope(get_latest_identity(state, first),
                            get_latest_identity(state, second)) == ClaimScope::kNetworkNamespace) {
        return absl::FailedPreconditionError(
            fmt::format("{}: gateways {} and {} share a network namespace, so only one can have "
                        "the anycast address",
                        path, first, second));
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status check_gateway_group(const ClusterState& state, const proto::SliceRecord& slice,
                                 int index) {
  const StoreCache& store = state.store;
  const proto::AttachmentSpec& spec = slice.spec().attachments(index);
  const uint32_t anycast_ip = get_anycast_ip(spec);
  if (anycast_ip == 0) {
    return absl::OkStatus();
  }
  const std::string_view path = spec.site().empty() ? "gateways" : "site";
  std::vector<std::string> common = list_gateways(store);
  const auto restrict_gateways = [&](const proto::AttachmentSpec& member) {
    std::erase_if(common, [&](const std::string& name) {
      return !is_gateway_allowed(member, state.get_identity(name));
    });
  };
  const std::set<EndpointId>& ids = get_attachment_ids(store, anycast_ip);
  const proto::AttachmentRecord* other = nullptr;
  bool is_new_slice = true;
  for (const EndpointId id : ids) {
    if (const auto* member = store.find_attachment(id);
        member->slice_name() != slice.spec().name()) {
      other = member;
      restrict_gateways(member->update().spec());
    } else {
      is_new_slice = false;
    }
  }
  const std::vector<std::string> group = common;
  for (const proto::AttachmentSpec& member : slice.spec().attachments()) {
    if (get_anycast_ip(member) == anycast_ip) {
      restrict_gateways(member);
    }
  }
  // After a restore, a slice that the store lacks may be a member already.
  if (other != nullptr &&
      (common.empty() || (is_new_slice && store.is_current(slice.id()) && common != group))) {
    return absl::FailedPreconditionError(
        fmt::format("{}: the anycast address {} belongs to the gateways [{}], as for attachment "
                    "{}; list them, or use another vxlan.listen",
                    path, spec.vxlan().listen(), fmt::join(group, ", "), get_full_name(*other)));
  }
  if (common.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("{}: the attachments with the anycast address {} have no gateway in common",
                    path, spec.vxlan().listen()));
  }
  return check_network_namespaces(state, path, list_allowed_gateways(store, spec));
}

bool may_announce(const StoreCache& store, uint32_t anycast_ip, const IncarnationId& incarnation) {
  return !store.get_indexes()
              .attachments_by_claim_key.get_values(make_announcement_key(anycast_ip, incarnation))
              .empty();
}

const proto::AttachmentRecord* find_unserved_attachment(const StoreCache& store,
                                                        uint32_t anycast_ip,
                                                        const IncarnationId& incarnation) {
  for (const EndpointId id : get_attachment_ids(store, anycast_ip)) {
    const proto::AttachmentRecord* attachment = store.find_attachment(id);
    const auto& lanes = attachment->update().lanes().members();
    const auto lane = std::ranges::find(lanes, incarnation, &Lane::incarnation);
    if ((lane == lanes.end() || lane->is_draining()) && is_confirmed(store, *attachment)) {
      return attachment;
    }
  }
  return nullptr;
}

void reconcile_gateway_group(Step& step, uint32_t anycast_ip) {
  const GroupReports reports(step.state.observations, anycast_ip);
  std::map<IncarnationId, bool> eligibility;
  const auto should_announce = [&](const Lane& lane) {
    const IncarnationId& incarnation = lane.incarnation();
    const auto [entry, is_new] = eligibility.try_emplace(incarnation);
    if (is_new) {
      entry->second = !reports.lacks_bgp_session(incarnation) &&
                      find_unserved_attachment(step.store, anycast_ip, incarnation) == nullptr;
    }
    // After a fault of a started lane, the gateways decide on a withdrawal themselves.
    return entry->second && (lane.may_announce() || reports.has_started_all_lanes(incarnation));
  };
  size_t edit_count = 0;
  for (const EndpointId id : get_attachment_ids(step.store, anycast_ip)) {
    step.schedule_retry(kPollInterval);
    const proto::AttachmentRecord& attachment = *step.store.find_attachment(id);
    if (!is_confirmed(step.store, attachment) ||
        std::ranges::all_of(attachment.update().lanes().members(), [&](const Lane& lane) {
          return lane.may_announce() == should_announce(lane);
        })) {
      continue;
    }
    proto::EndpointGroup& lanes = *step.edit_attachment(id).mutable_update()->mutable_lanes();
    lanes.set_version(step.store.get_successor(lanes.version()));
    for (Lane& lane : *lanes.mutable_members()) {
      lane.set_may_announce(should_announce(lane));
    }
    if (++edit_count == kMaxEditsPerTransaction) {
      return;
    }
  }
}

}  // namespace zinnia::reconciler
