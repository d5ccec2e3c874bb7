#include "reconciler/state/switch_records.h"

#include <algorithm>

namespace zinnia::reconciler {

bool has_lost_registration(const StoreCache& store, const proto::Hello& hello) {
  const proto::Registration& registration = hello.registration();
  const proto::SwitchRecord* record = store.find_switch(hello.name());
  return registration.store_id() == store.get_meta().slice_id_offset() &&
         !store.is_lossless_since(registration.version()) &&
         registration.version() > (record != nullptr
                                       ? record->registration_version()
                                       : store.get_meta().deleted_registration_version());
}

const proto::Registration& get_last_registration(const proto::Hello& hello) {
  return hello.has_saved_registration() ? hello.saved_registration() : hello.registration();
}

bool has_seen_unknown_writes(const StoreCache& store, const proto::Hello& hello) {
  const proto::Registration& seen = get_last_registration(hello);
  if (store.get_generation() == 0 || seen.store_id() != store.get_meta().slice_id_offset() ||
      seen.first_generation() != store.get_first_generation()) {
    return false;
  }
  if ((seen.first_id() >> 32) + 1 == store.get_generation()) {
    return store.get_former_revision() != 0 && seen.revision() > store.get_former_revision();
  }
  return store.is_current(seen.first_id()) && seen.first_id() != store.get_meta().first_id();
}

bool is_from_other_store(const ClusterState& state, const Session& session) {
  const StoreCache& store = state.store;
  const IncarnationId& incarnation = session.identity.incarnation();
  if (state.get_identity(session.identity.name()).incarnation() == incarnation ||
      std::ranges::count(store.get_meta().deleted_incarnations(), incarnation) != 0 ||
      !store.get_indexes().vswitches_by_incarnation.get_values(incarnation).empty()) {
    return false;
  }
  const auto is_foreign_vswitch = [&](const auto& entry) {
    const uint64_t version = entry.second.placement_version();
    const proto::VSwitchRecord* stored = store.find_vswitch(entry.first);
    // The placement of an adopted vswitch may reach a former member before its registration.
    const bool is_adopted = stored != nullptr && !store.is_current(entry.first) &&
                            version <= stored->placement().version();
    return store.is_current(version) && !is_adopted;
  };
  // This store has sent the process nothing else. Versions of earlier generations are adopted.
  return std::ranges::any_of(session.vswitches, is_foreign_vswitch) ||
         std::ranges::any_of(session.attachments, [&](const auto& entry) {
           return store.is_current(entry.second.version());
         });
}

bool is_switch_confirmed(const StoreCache& store, const proto::SwitchRecord& record) {
  return store.is_lossless_since(uint64_t{record.confirmed_generation()} << 32);
}

bool is_proved_gone(const ClusterState& state, const proto::Member& member) {
  const proto::SwitchRecord* record = state.store.find_switch(member.switch_name());
  return state.is_gone(member) &&
         is_switch_confirmed(state.store,
                             record != nullptr ? *record : proto::SwitchRecord::default_instance());
}

}  // namespace zinnia::reconciler
