#include "reconciler/fleet/written_levels.h"

#include <fmt/format.h>

namespace zinnia::reconciler {

bool has_foreign_registration(const StoreCache& store, const proto::Hello& hello) {
  return hello.registration().version() != 0 &&
         hello.registration().store_id() != store.get_meta().slice_id_offset();
}

bool retains_foreign_level(const StoreCache& store, const Session& session) {
  return session.had_endpoints_at_hello && has_foreign_registration(store, session.identity) &&
         session.identity.protocol_version() > store.get_feature_level();
}

absl::Status check_written_level(const ClusterState& state, const std::string& name) {
  const Session* session = state.observations.find_session(state.get_identity(name).incarnation());
  if (session == nullptr || !retains_foreign_level(state.store, *session)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      fmt::format("switch {} writes feature level {} of another store until it is empty; "
                  "delete that store's slices and drain it, or run `zinnia upgrade finalize`",
                  name, session->identity.protocol_version()));
}

}  // namespace zinnia::reconciler
