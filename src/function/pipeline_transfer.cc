// The part of Pipeline that copies the entries of some buckets to another shard.
#include "function/function.h"
#include "function/pipeline.h"
#include "function/sharding/shard.h"

namespace zinnia {

std::optional<Bucket> Pipeline::find_entry_bucket(TableId table, const uint8_t* entry) const {
  const auto stage = std::ranges::find(stages_, table.function_id, &Stage::id);
  const std::optional<EntryAddresses> addresses =
      stage != stages_.end() ? stage->function->get_entry_addresses(table.index, entry)
                             : std::nullopt;
  if (!addresses.has_value()) {
    return std::nullopt;
  }
  const Steering& steering = shard_->get_steering();
  for (auto earlier = stages_.begin(); earlier != stage && addresses->address_size == 4;
       ++earlier) {
    if (const auto address = earlier->function->find_bucket_address(
            load_be32(addresses->bytes.data()), addresses->inside_port, addresses->protocol)) {
      return steering.get_address_bucket(*address);
    }
  }
  return steering.get_pair_bucket(Bytes(addresses->bytes).first(2 * addresses->address_size),
                                  Side::kInside);
}

bool Pipeline::is_entry_in(const BucketSet& buckets, TableId table, const uint8_t* entry) const {
  const std::optional<Bucket> bucket = find_entry_bucket(table, entry);
  return bucket.has_value() && buckets[*bucket];
}

bool Pipeline::copy_buckets(const BucketSet& buckets, EntryCopier::Cursor& cursor, size_t max_count,
                            ByteVector& output) const {
  return EntryCopier(store_).copy_entries(
      cursor, max_count, std::bind_front(&Pipeline::is_entry_in, this, buckets), output);
}

void Pipeline::copy_bucket_changes(const BucketSet& buckets, UndoLog::Mark mark,
                                   ByteVector& output) const {
  EntryCopier(store_).copy_changes(mark, std::bind_front(&Pipeline::is_entry_in, this, buckets),
                                   output);
}

bool Pipeline::erase_buckets(const BucketSet& buckets, EntryCopier::Cursor& cursor,
                             size_t max_count) {
  return EntryCopier(store_).erase_entries(cursor, max_count,
                                           std::bind_front(&Pipeline::is_entry_in, this, buckets));
}

bool Pipeline::apply_copied_entries(Bytes records, Duration clock_offset) {
  return EntryCopier(store_).apply_entries(
      records, clock_offset, [&](TableId table, uint8_t* entry, Duration offset) {
        if (const auto stage = std::ranges::find(stages_, table.function_id, &Stage::id);
            stage != stages_.end()) {
          stage->function->shift_entry_times(table.index, entry, offset);
        }
      });
}

bool Pipeline::take_residue(ByteVector& /*output*/) { return true; }

void Pipeline::set_transferring(bool is_transferring) {
  if (!is_transferring) {
    store_.set_expiry_filter(nullptr);
    return;
  }
  store_.set_expiry_filter([this](TableId table, const uint8_t* entry) {
    const std::optional<Bucket> bucket = find_entry_bucket(table, entry);
    return !bucket.has_value() || shard_->owns_bucket(*bucket);
  });
}

}  // namespace zinnia
