#include "simulation/simulated_store.h"

#include <absl/strings/str_join.h>

#include "reconciler/state/records.h"
#include "simulation/cluster.h"

namespace zinnia::simulation {
namespace {

std::string format_members(const google::protobuf::RepeatedPtrField<proto::Member>& members) {
  return absl::StrJoin(members, ",", [](std::string* output, const proto::Member& member) {
    *output += fmt::format("{}#{}", member.switch_name(), member.replica_id());
  });
}

}  // namespace

std::string format_placement(const proto::Placement& placement) {
  return fmt::format(
      "vswitch {} version {} generation {} {} {} base {} current {}:[{}] pending {}:[{}] seal {} "
      "fallback {} proposal {}:[{}] retiring [{}]",
      placement.vswitch_id(), placement.version(), placement.generation(),
      proto::Placement::Phase_Name(placement.phase()),
      proto::Placement::Origin_Name(placement.origin()), placement.base_position(),
      placement.current().epoch(), format_members(placement.current().members()),
      placement.pending().epoch(), format_members(placement.pending().members()),
      placement.seal_epoch(), placement.fallback_epoch(),
      placement.proposal().replica_set().epoch(),
      format_members(placement.proposal().replica_set().members()),
      format_members(placement.retiring()));
}

bool SimulatedStore::commit_transaction(const StateTransaction& transaction) {
  if (!contents_.commit_transaction(transaction)) {
    return false;
  }
  Environment& environment = cluster_.environment;
  std::vector<RecordWrite> writes;
  writes.reserve(transaction.writes.size());
  for (const auto& [full_key, value] : transaction.writes) {
    const std::string key = full_key.substr(kStateKeyPrefix.size());
    if (!value.has_value()) {
      writes.push_back({std::move(records_[key]), proto::StoreRecord::default_instance()});
      records_.erase(key);
      continue;
    }
    proto::StoreRecord& record = records_[key];
    writes.push_back({std::exchange(record, {}), record});
    record.ParseFromString(*value);
    environment.add_to_digest(view_string(*value));
    if (environment.is_tracing() && record.has_vswitch()) {
      environment.write_trace("store: {}", format_placement(record.vswitch().placement()));
    }
  }
  cluster_.notify_observers(&Observer::handle_transaction, writes);
  return true;
}

const proto::StoreRecord& SimulatedStore::get_record(const std::string& key) const {
  const proto::StoreRecord* record = reconciler::find_value(records_, key);
  return record != nullptr ? *record : proto::StoreRecord::default_instance();
}

const proto::VSwitchRecord& SimulatedStore::get_vswitch(EndpointId id) const {
  return get_record(reconciler::make_key(reconciler::kVSwitchPrefix, id)).vswitch();
}

}  // namespace zinnia::simulation
