#include "state/index_updates.h"

#include <utility>

namespace zinnia {

[[gnu::always_inline]] inline void IndexUpdates::prefetch_buckets() const {
  std::array<const HashIndex::Bucket*, std::tuple_size_v<decltype(updates_)>> buckets;
  for (size_t position = 0; position < count_;) {
    const HashIndex& index = *updates_[position].index;
    const HashIndex::Locator locator = index.get_locator();
    index.prefetch_next_split();
    for (; position < count_ && updates_[position].index == &index; ++position) {
      buckets[position] = &locator.get_bucket(updates_[position].hash);
    }
  }
  prefetch_all(buckets.data(), count_);
  // A branch on each bucket would be mispredicted.
  std::array<uint16_t, buckets.size()> chained_positions;
  size_t chained_count = 0;
  for (size_t position = 0; position < count_; ++position) {
    chained_positions[chained_count] = position;
    chained_count += buckets[position]->next != HashIndex::kNoBucket ? 1 : 0;
  }
  for (const size_t position : std::span(chained_positions).first(chained_count)) {
    updates_[position].index->prefetch_next_bucket(*buckets[position]);
  }
}

[[gnu::noinline, gnu::flatten]] void IndexUpdates::apply_updates() {
  prefetch_buckets();
  for (const Update& update : std::span(updates_).first(std::exchange(count_, 0))) {
    update.is_insertion ? update.index->insert_slot(update.hash, update.slot)
                        : update.index->erase_slot(update.hash, update.slot);
  }
}

}  // namespace zinnia
