#include "state/undo_log.h"

#include "base/check.h"
#include "state/raw_table.h"

namespace zinnia {

UndoLog::UndoLog() = default;
UndoLog::~UndoLog() = default;

void UndoLog::record_drop(std::unique_ptr<RawTable> table) {
  dropped_tables_.emplace_back(get_mark(), std::move(table));
  append_image(nullptr, 0);
}

void UndoLog::visit_slots(Mark mark, SlotVisitor visit) const {
  ZINNIA_CHECK(origin_ <= mark);
  for (size_t end = size_; origin_ + end > mark;) {
    const auto trailer = load<Trailer>(&images_[end - sizeof(Trailer)]);
    end -= trailer.image_size + sizeof(Trailer);
    for (size_t offset = 0; offset < trailer.image_size;
         offset += sizeof(Slot) + trailer.table->get_entry_size()) {
      const uint8_t* image = &images_[end + offset];
      visit(*trailer.table, load<Slot>(image),
            trailer.image_size == sizeof(Slot) ? nullptr : image + sizeof(Slot));
    }
  }
}

UndoLog::Tables UndoLog::commit(Mark mark) {
  ZINNIA_CHECK(origin_ <= mark && mark <= get_mark());
  // Moves at most one byte for each that was committed.
  if (const size_t committed_size = mark - origin_; 2 * committed_size >= size_) {
    size_ -= committed_size;
    std::copy_n(images_.data() + committed_size, size_, images_.data());
    origin_ = mark;
  }
  Tables tables;
  while (!dropped_tables_.empty() && dropped_tables_.front().first < mark) {
    tables.push_back(std::move(dropped_tables_.front().second));
    dropped_tables_.erase(dropped_tables_.begin());
  }
  return tables;
}

UndoLog::Tables UndoLog::undo(Mark mark) {
  ZINNIA_CHECK(origin_ <= mark);
  while (get_mark() > mark) {
    const auto trailer = load<Trailer>(images_.data() + size_ - sizeof(Trailer));
    size_ -= trailer.image_size + sizeof(Trailer);
    if (RawTable* table = trailer.table) {
      const uint8_t* image = images_.data() + size_;
      const size_t write_count = trailer.image_size / (sizeof(Slot) + table->get_entry_size());
      const size_t deletion_count = write_count == 0 ? 1 : 0;
      table->apply_section(
          {table->get_id(), table->get_entry_size(), write_count, deletion_count, image, image},
          RawTable::Source::kLog);
    }
  }
  Tables tables;
  while (!dropped_tables_.empty() && dropped_tables_.back().first >= mark) {
    tables.push_back(std::move(dropped_tables_.back().second));
    dropped_tables_.pop_back();
  }
  return tables;
}

}  // namespace zinnia
