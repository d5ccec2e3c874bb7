#include "reconciler/state/store_cache.h"

#include <boost/crc.hpp>

#include <algorithm>

#include "reconciler/state/claim_keys.h"
#include "reconciler/state/endpoint_groups.h"
#include "spec/attachment_spec.h"
#include "spec/contract.h"

namespace zinnia::reconciler {

bool StoreCache::update_record(const std::string& key, RecordPointer record, int64_t revision) {
  if (revision <= watch_revision_) {
    return false;
  }
  Entry& entry = entries_.find_or_insert(key);
  if (revision <= entry.revision) {
    return false;
  }
  if (entry.record) {
    update_indexes(key, *entry.record, false);
  }
  entry = {std::move(record), revision};
  latest_update_revision_ = std::max(latest_update_revision_, revision);
  if (entry.record) {
    update_indexes(key, *entry.record, true);
    if (key == kMetaKey) {
      feature_level_ = std::max(feature_level_.value_or(kFirstFeatureLevel),
                                entry.record->meta().feature_level());
    }
  } else {
    tombstones_.emplace(revision, key);
  }
  return true;
}

void StoreCache::update_indexes(const std::string& key, const proto::StoreRecord& record,
                                bool present) {
  const auto update_set = [&](auto& values, const auto& value) {
    if (present) {
      values.insert(value);
    } else {
      values.erase(value);
    }
  };
  const auto update_count = [&](size_t& count, size_t amount = 1) {
    count = present ? count + amount : count - amount;
  };
  const auto update_history = [&](double created_at_s) {
    update_set(indexes_.history, std::pair(created_at_s, key));
  };
  if (record.has_vswitch()) {
    const proto::Placement& placement = record.vswitch().placement();
    for (const proto::Member* member : list_named_members(placement)) {
      indexes_.vswitches_by_incarnation.update(member->incarnation(), placement.vswitch_id(),
                                               present);
      indexes_.vswitches_by_address.update(member->address(), placement.vswitch_id(), present);
    }
    update_count(indexes_.vswitch_count);
    update_count(indexes_.confirmed_vswitch_count, is_confirmed(*this, placement) ? 1 : 0);
    if (placement.has_pending()) {
      update_set(indexes_.moving_vswitch_ids, placement.vswitch_id());
    }
  } else if (record.has_attachment()) {
    const proto::AttachmentUpdate& update = record.attachment().update();
    indexes_.attachments_by_gateway.update(update.spec().gateway(), update.attachment_id(),
                                           present);
    indexes_.attachments_by_active_gateway.update(update.spec().gateway(), update.attachment_id(),
                                                  present);
    for (const proto::Member& member : update.members()) {
      indexes_.attachments_by_gateway.update(member.switch_name(), update.attachment_id(), present);
      if (update.has_lanes()) {
        indexes_.attachments_by_active_gateway.update(member.switch_name(), update.attachment_id(),
                                                      present);
      }
    }
    for (const std::string& claim_key : list_claim_index_keys(update)) {
      indexes_.attachments_by_claim_key.update(claim_key, update.attachment_id(), present);
    }
    if (is_movable(update.spec())) {
      update_set(indexes_.movable_attachment_ids, update.attachment_id());
    }
  } else if (record.has_slice()) {
    const SliceSize size = measure_slice(record.slice());
    update_count(indexes_.total_slice_size.endpoint_count, size.endpoint_count);
    update_count(indexes_.total_slice_size.spec_bytes, size.spec_bytes);
    if (has_contract(record.slice().spec())) {
      update_set(indexes_.contract_slice_names, record.slice().spec().name());
      update_set(indexes_.contract_slice_ids, record.slice().id());
    }
  } else if (record.has_reservation()) {
    for (int index = 0; index < record.reservation().entries_size(); ++index) {
      const proto::ReservationRecord::Entry& entry = record.reservation().entries(index);
      indexes_.reservations_by_slice.update(entry.slice_name(), key, present);
      for (const std::string& claim_key : list_claim_index_keys(entry.spec())) {
        indexes_.reservations_by_claim_key.update(claim_key, {key, index}, present);
      }
    }
  } else if (record.has_switch_record()) {
    const proto::Hello& identity = record.switch_record().identity();
    if (identity.gateway()) {
      // Unlike std::hash, it is the same in every release.
      boost::crc_optimal<64, 0x42f0e1eba9ea3693, ~0ULL> hash;
      hash.process_bytes(identity.name().data(), identity.name().size());
      indexes_.gateway_name_hash += present ? hash.checksum() : -hash.checksum();
    }
    indexes_.sites_by_address.update(identity.address(), {identity.site(), identity.name()},
                                     present);
    (identity.gateway() ? indexes_.gateways_by_site : indexes_.switches_by_site)
        .update(identity.site(), identity.name(), present);
  } else if (record.has_operation()) {
    indexes_.operation_keys_by_id.update(record.operation().view().id(), key, present);
    if (is_finished(record.operation())) {
      update_history(record.operation().created_at_s());
    } else if (is_planned(record.operation())) {
      update_set(indexes_.running_planned_operation_ids, record.operation().view().id());
    } else if (record.operation().atomic() && record.operation().move_ids_size() > 1) {
      update_set(indexes_.reversible_operation_ids, record.operation().view().id());
    }
  } else if (record.has_receipt()) {
    indexes_.receipts_by_retry.update(record.receipt().is_retry(),
                                      {record.receipt().sequence(), key}, present);
  } else if (record.has_move()) {
    const proto::MoveRecord& move = record.move();
    const uint64_t operation_id = move.view().operation_id();
    update_count(indexes_.move_count);
    indexes_.moves_by_operation.update(operation_id, {move.created_at_s(), move.view().id()},
                                       present);
    if (!is_finished(move)) {
      indexes_.active_moves_by_operation.update(operation_id, move.view().id(), present);
    } else if (operation_id == 0) {
      update_history(move.created_at_s());
    }
  }
}

void StoreCache::set_watch_revision(int64_t revision) {
  watch_revision_ = std::max(watch_revision_, revision);
  while (!tombstones_.empty() && tombstones_.begin()->first <= watch_revision_) {
    const auto tombstone = tombstones_.extract(tombstones_.begin());
    const Entry* entry = entries_.find_value(tombstone.mapped());
    if (entry != nullptr && entry->revision == tombstone.key()) {
      entries_.erase_value(tombstone.mapped());
    }
  }
}

uint64_t StoreCache::get_successor(uint64_t value) const {
  return std::max(value, uint64_t{generation_} << 32) + 1;
}

int64_t StoreCache::get_mod_revision(const std::string& key) const {
  const Entry* entry = entries_.find_value(key);
  return entry != nullptr && entry->record ? entry->revision : 0;
}

RecordPointer StoreCache::find_record(const std::string& key) const {
  ++read_count_;
  const Entry* entry = entries_.find_value(key);
  return entry != nullptr ? entry->record : nullptr;
}

std::vector<const proto::StoreRecord*> StoreCache::list_records(std::string_view prefix) const {
  std::vector<const proto::StoreRecord*> records;
  const auto& entries = entries_.get_entries();
  for (auto entry = entries.lower_bound(prefix);
       entry != entries.end() && entry->first.starts_with(prefix); ++entry) {
    if (entry->second.record) {
      records.push_back(entry->second.record.get());
    }
  }
  read_count_ += records.size();
  return records;
}

RecordPointer StoreCache::find_next_record(std::string_view prefix, std::string& key) const {
  ++read_count_;
  const auto& entries = entries_.get_entries();
  for (auto entry = entries.upper_bound(key);
       entry != entries.end() && entry->first.starts_with(prefix); ++entry) {
    if (entry->second.record) {
      key = entry->first;
      return entry->second.record;
    }
  }
  return nullptr;
}

const proto::SwitchRecord* StoreCache::find_switch(const std::string& name) const {
  const RecordPointer record = find_record(make_key(kSwitchPrefix, name));
  return record ? &record->switch_record() : nullptr;
}

const proto::SliceRecord* StoreCache::find_slice(const std::string& name) const {
  const RecordPointer record = find_record(make_key(kSlicePrefix, name));
  return record ? &record->slice() : nullptr;
}

const proto::VSwitchRecord* StoreCache::find_vswitch(EndpointId id) const {
  const RecordPointer record = find_record(make_key(kVSwitchPrefix, id));
  return record ? &record->vswitch() : nullptr;
}

const proto::AttachmentRecord* StoreCache::find_attachment(EndpointId id) const {
  const RecordPointer record = find_record(make_key(kAttachmentPrefix, id));
  return record ? &record->attachment() : nullptr;
}

const proto::OperationRecord* StoreCache::find_operation(uint64_t id) const {
  const std::set<std::string>& keys = indexes_.operation_keys_by_id.get_values(id);
  return keys.empty() ? nullptr : &find_record(*keys.begin())->operation();
}

const proto::MoveRecord* StoreCache::find_move(uint64_t id) const {
  const RecordPointer record = find_record(make_key(kMovePrefix, id));
  return record ? &record->move() : nullptr;
}

const proto::FleetRecord& StoreCache::get_fleet() const {
  const RecordPointer record = find_record(kFleetKey);
  return record ? record->fleet() : proto::FleetRecord::default_instance();
}

const proto::MetaRecord& StoreCache::get_meta() const {
  const RecordPointer record = find_record(kMetaKey);
  return record ? record->meta() : proto::MetaRecord::default_instance();
}

std::vector<uint64_t> StoreCache::list_move_ids(const proto::OperationRecord& operation) const {
  std::vector<uint64_t> ids;
  if (is_planned(operation)) {
    for (const auto& [created_at_s, id] :
         indexes_.moves_by_operation.get_values(operation.view().id())) {
      ids.push_back(id);
    }
  }
  std::ranges::copy_if(operation.move_ids(), std::back_inserter(ids),
                       [&](uint64_t id) { return find_move(id) != nullptr; });
  return ids;
}

const proto::SliceRecord& StoreCache::get_slice_of(const proto::VSwitchRecord& vswitch) const {
  const proto::SliceRecord* slice = find_slice(vswitch.slice_name());
  return slice != nullptr ? *slice : proto::SliceRecord::default_instance();
}

const proto::VSwitchConfig& StoreCache::get_config(const proto::VSwitchRecord& vswitch) const {
  return get_vswitch_entry(get_slice_of(vswitch), vswitch.placement().vswitch_id()).config();
}

std::string StoreCache::get_full_name(const proto::VSwitchRecord& vswitch) const {
  return vswitch.slice_name() + "/" + get_shard_name(*this, vswitch);
}

bool is_confirmed(const StoreCache& store, const proto::Placement& placement) {
  return store.is_current(placement.version());
}

}  // namespace zinnia::reconciler
