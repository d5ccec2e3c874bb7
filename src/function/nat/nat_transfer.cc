// The state of a Nat in a bucket transfer.
#include "function/nat/nat.h"
#include "function/sharding/shard.h"

namespace zinnia {

EntryScope Nat::get_entry_scope(uint8_t table_index, const uint8_t* entry,
                                const EntrySteering& steering) const {
  switch (table_index) {
    case kNatInsideSessions:
    case kNatOutsideSessions: {
      const NatMapping mapping = NatSessions::get_mapping(
          table_index == kNatInsideSessions ? Side::kInside : Side::kOutside,
          load<NatSessions::Entry>(entry));
      const uint32_t subscriber = mapping.inside.get_address();
      return mapping.is_static
                 ? steering.get_address_scope(subscriber)
                 : steering.get_paired_scope(subscriber, mapping.outside.get_address());
    }
    // These keys start with the address of a subscriber or of the pool.
    case kNatMappings:
    case kNatPorts:
    case kNatPortBlocks:
    case kNatSubscribers:
    case kNatPendingErrors:
      return steering.get_address_scope(load<NatEndpoint>(entry).get_address());
    case kNatIdentifications:
      return identifications_.get_entry_scope(entry);
    case TcpTracker::kTableIndex:
      return kCommonScope;
    default:
      return get_flow_scope(table_index - kNatFilterFlows, entry, steering);
  }
}

Slot Nat::take_unsharded_state(Slot /*cursor*/, ResidueSink emit) {
  return mappings_.get_log().take_records(shard_->get_index(), emit) ? kNoSlot : 0;
}

void Nat::add_residue(Bytes record, const ImportTime& time) {
  mappings_.get_log().import_record(record, time, settings_.log_record_count);
}

}  // namespace zinnia
