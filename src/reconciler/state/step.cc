#include "reconciler/state/step.h"

namespace zinnia::reconciler {

std::string get_operation_key(const proto::OperationRecord& operation) {
  return make_key(kOperationPrefix, operation.view().request().idempotency_key());
}

bool Step::has_elapsed(Time since, Duration timeout) {
  if (since == kNever) {
    return false;
  }
  if (since + timeout <= now) {
    return true;
  }
  wakeup = std::min(wakeup, since + timeout);
  return false;
}

void Step::require_unchanged(const std::string& key) {
  comparisons[key] = store.get_mod_revision(key);
}

RecordPointer Step::find_written_record(const std::string& key) const {
  const auto* write = find_value(writes, key);
  return write != nullptr ? *write : store.find_record(key);
}

proto::StoreRecord& Step::edit_record(const std::string& key) {
  std::shared_ptr<proto::StoreRecord>& record = writes[key];
  if (!record) {
    require_unchanged(key);
    record = std::make_shared<proto::StoreRecord>();
    if (const RecordPointer cached = store.find_record(key)) {
      *record = *cached;
      store.count_copy(record->has_slice() ? record->ByteSizeLong() : 0);
    }
    record->set_format_version(store.get_feature_level());
    if (key == kMetaKey) {
      record->mutable_meta()->set_feature_level(store.get_feature_level());
    }
  }
  return *record;
}

void Step::raise_feature_level(FeatureLevel level) {
  proto::StoreRecord& record = edit_record(kMetaKey);
  record.set_format_version(level);
  record.mutable_meta()->set_feature_level(level);
}

void Step::erase_record(const std::string& key) {
  require_unchanged(key);
  writes[key] = nullptr;
}

proto::VSwitchRecord& Step::edit_vswitch(EndpointId id) {
  const proto::VSwitchRecord* cached = store.find_vswitch(id);
  proto::VSwitchRecord& record = *edit_record(make_key(kVSwitchPrefix, id)).mutable_vswitch();
  record.mutable_placement()->set_version(
      store.get_successor(cached != nullptr ? cached->placement().version() : 0));
  if (cached != nullptr && !store.is_lossless_since(cached->placement().version())) {
    record.set_restored_generation(store.get_generation());
  }
  return record;
}

proto::AttachmentRecord& Step::edit_attachment(EndpointId id) {
  const proto::AttachmentRecord* cached = store.find_attachment(id);
  proto::AttachmentRecord& record =
      *edit_record(make_key(kAttachmentPrefix, id)).mutable_attachment();
  record.mutable_update()->set_version(
      store.get_successor(cached != nullptr ? cached->update().version() : 0));
  return record;
}

proto::MoveRecord& Step::edit_move(uint64_t id) {
  return *edit_record(make_key(kMovePrefix, id)).mutable_move();
}

proto::OperationRecord& Step::edit_operation(const proto::OperationRecord& operation) {
  return *edit_record(get_operation_key(operation)).mutable_operation();
}

}  // namespace zinnia::reconciler
