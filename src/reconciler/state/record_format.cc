#include "reconciler/state/record_format.h"

#include "reconciler/state/records.h"

namespace zinnia::reconciler {
namespace {

using proto::Placement;

// No process that format 1 names can connect, so the conversion only has to keep naming them: the
// vswitch starts again once they have all restarted.
void convert_format_1_placement(Placement& placement) {
  const auto start_first_term = [](proto::ReplicaSet& set) {
    set.set_term(1);
    set.set_planned_primary_id(get_primary(set).replica_id());
  };
  start_first_term(*placement.mutable_current());
  if (placement.has_pending()) {
    start_first_term(*placement.mutable_pending());
  }
  // Format 1 had one more phase and one more origin, both for failovers by the controller.
  if (!Placement::Phase_IsValid(placement.phase())) {
    placement.set_phase(placement.has_pending() ? Placement::PHASE_ABORTING
                                                : Placement::PHASE_STABLE);
  }
  if (!Placement::Origin_IsValid(placement.origin())) {
    placement.set_origin(Placement::ORIGIN_HANDOFF);
  }
}

}  // namespace

std::optional<proto::StoreRecord> parse_record(const std::string& value) {
  proto::StoreRecord record;
  if (!record.ParseFromString(value)) {
    return std::nullopt;
  }
  if (record.format_version() == 1) {
    if (record.has_vswitch()) {
      convert_format_1_placement(*record.mutable_vswitch()->mutable_placement());
    }
    record.DiscardUnknownFields();
  } else if (!is_feature_level_known(record.format_version())) {
    return std::nullopt;
  }
  return record;
}

std::shared_ptr<const proto::StoreRecord> parse_event(const StateEvent& event) {
  if (event.record || !event.value) {
    return event.record;
  }
  std::optional<proto::StoreRecord> record = parse_record(*event.value);
  return record ? std::make_shared<proto::StoreRecord>(*std::move(record)) : nullptr;
}

}  // namespace zinnia::reconciler
