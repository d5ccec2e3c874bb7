#include "reconciler/switches/upgrade.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/fleet/written_levels.h"
#include "reconciler/state/switch_records.h"
#include "reconciler/switches/registration.h"

namespace zinnia::reconciler {
namespace {

constexpr size_t kMaxBlockersInError = 3;

// A process that was idle at its Hello may have got that level from another store, and has
// followed this store's since.
bool belongs_to_store(const ClusterState& state, const Session& session) {
  return !has_foreign_registration(state.store, session.identity) &&
         (session.had_endpoints_at_hello ? !is_from_other_store(state, session)
                                         : session.identity.registration().version() != 0);
}

// The latest Hello of the process in `stored`. Null unless it is connected.
const proto::Hello* find_connected_identity(const ClusterState& state, const proto::Hello& stored) {
  const Session* session = state.observations.find_session(stored.incarnation());
  return session != nullptr && session->reachable ? &session->identity : nullptr;
}

// Empty if the registered process reads kMaxFeatureLevel.
std::string describe_blocker(const ClusterState& state, const proto::Hello& stored) {
  const proto::Hello* current = find_connected_identity(state, stored);
  const FeatureLevel level = std::min(
      get_max_feature_level(stored), get_max_feature_level(current != nullptr ? *current : stored));
  if (current != nullptr) {
    return level < kMaxFeatureLevel
               ? fmt::format("switch {} supports levels up to {}: upgrade it", stored.name(), level)
               : "";
  }
  if (level < kMaxFeatureLevel) {
    return fmt::format(
        "switch {0} is not connected, and last supported levels up to {1}: upgrade "
        "it, or run `zinnia delete switch {0}`",
        stored.name(), level);
  }
  // Unlike any other restart, one in place keeps the endpoints without a new registration.
  if (!state.store.get_indexes().attachments_by_gateway.get_values(stored.name()).empty()) {
    return fmt::format(
        "gateway {} is not connected, and may have restarted in place as an earlier "
        "program: start or reconnect it",
        stored.name());
  }
  return "";
}

std::vector<std::string> list_switch_blockers(const ClusterState& state) {
  std::vector<std::string> blockers;
  for (const proto::StoreRecord* record : state.store.list_records(kSwitchPrefix)) {
    if (std::string blocker = describe_blocker(state, record->switch_record().identity());
        !blocker.empty()) {
      blockers.push_back(std::move(blocker));
    }
  }
  return blockers;
}

}  // namespace

FeatureLevel get_max_feature_level(const proto::Hello& hello) {
  return std::max(hello.max_feature_level(), hello.protocol_version());
}

absl::Status check_switch_levels(const StoreCache& store, const proto::Hello& hello) {
  if (!is_feature_level_known(hello.protocol_version())) {
    return absl::InvalidArgumentError(fmt::format(
        "the switch speaks control protocol version {}; the controller requires {} to {}",
        hello.protocol_version(), kMinFeatureLevel, kMaxFeatureLevel));
  }
  // In a store below kMinFeatureLevel, the session of an earlier release stops OldStoreUpgrade.
  if (get_max_feature_level(hello) < store.get_feature_level()) {
    return absl::FailedPreconditionError(fmt::format(
        "the switch supports feature levels up to {}, but level {} is active; upgrade the switch",
        get_max_feature_level(hello), store.get_feature_level()));
  }
  return absl::OkStatus();
}

void exclude_finalization(Step& step, const proto::Hello& identity) {
  if (get_max_feature_level(identity) < kMaxFeatureLevel) {
    step.edit_record(kMetaKey).mutable_meta();
  }
}

void record_program_change(Step& step, const std::string& name) {
  const proto::Hello& stored = step.state.get_identity(name);
  const proto::Hello* current = find_connected_identity(step.state, stored);
  if (step.has_writes() || current == nullptr ||
      (current->version() == stored.version() &&
       current->max_feature_level() == stored.max_feature_level())) {
    return;
  }
  proto::Hello& identity =
      *step.edit_record(make_key(kSwitchPrefix, name)).mutable_switch_record()->mutable_identity();
  identity.set_version(current->version());
  identity.set_protocol_version(current->protocol_version());
  identity.set_max_feature_level(current->max_feature_level());
  exclude_finalization(step, identity);
}

proto::UpgradeStatus build_upgrade_status(const ClusterState& state) {
  proto::UpgradeStatus status;
  status.set_active_level(state.get_feature_level());
  status.set_target_level(kMaxFeatureLevel);
  for (const proto::StoreRecord* record : state.store.list_records(kSwitchPrefix)) {
    const proto::Hello& identity = record->switch_record().identity();
    proto::UpgradeStatus::Process& process = *status.add_switches();
    process.set_name(identity.name());
    process.set_version(identity.version());
    process.set_max_level(get_max_feature_level(identity));
    process.set_connected(find_connected_identity(state, identity) != nullptr);
  }
  if (status.active_level() < status.target_level()) {
    const std::vector<std::string> blockers = list_switch_blockers(state);
    status.mutable_blockers()->Assign(blockers.begin(), blockers.end());
  }
  return status;
}

absl::Status finalize_upgrade(Step& step, const std::vector<std::string>& controller_blockers) {
  if (step.state.get_feature_level() == kMaxFeatureLevel) {
    return absl::OkStatus();
  }
  if (are_lost_registrations_pending(step)) {
    return absl::UnavailableError("switches are still registering after a restore; try again");
  }
  std::vector<std::string> blockers = list_switch_blockers(step.state);
  blockers.insert(blockers.begin(), controller_blockers.begin(), controller_blockers.end());
  if (const size_t count = blockers.size(); count > kMaxBlockersInError) {
    blockers.resize(kMaxBlockersInError);
    blockers.push_back(
        fmt::format("`zinnia upgrade status` lists {} more", count - blockers.size()));
  }
  if (!blockers.empty()) {
    return absl::FailedPreconditionError(fmt::format("cannot activate feature level {}: {}",
                                                     kMaxFeatureLevel, fmt::join(blockers, "; ")));
  }
  step.raise_feature_level(kMaxFeatureLevel);
  step.events.push_back(fmt::format("feature level {} is active", kMaxFeatureLevel));
  return absl::OkStatus();
}

bool adopt_feature_level(Step& step, const std::string& name) {
  for (const IncarnationId& incarnation : step.state.observations.get_incarnations(name)) {
    const Session& session = *step.state.observations.find_session(incarnation);
    const FeatureLevel level = session.identity.protocol_version();
    if (level > step.state.get_feature_level() && belongs_to_store(step.state, session)) {
      step.raise_feature_level(level);
      step.events.push_back(
          fmt::format("feature level {} is active, because switch {} writes it", level, name));
      return true;
    }
  }
  return false;
}

}  // namespace zinnia::reconciler
