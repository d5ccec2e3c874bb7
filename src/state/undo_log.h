#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "state/slot.h"

namespace zinnia {

class RawTable;

// The before-images of a primary's uncommitted writes. A mark is a point in their sequence.
class UndoLog {
 public:
  using Mark = uint64_t;
  using Tables = std::vector<std::unique_ptr<RawTable>>;

  UndoLog();
  UndoLog(const UndoLog&) = delete;
  UndoLog& operator=(const UndoLog&) = delete;
  ~UndoLog();

  // Off at first.
  void set_recording(bool is_recording) { is_recording_ = is_recording; }
  bool is_recording() const { return is_recording_; }
  Mark get_mark() const { return origin_ + size_; }

  // `entry` is the slot's content before the write, or empty if the slot was free.
  [[gnu::always_inline]] void record_slot(RawTable& table, Slot slot, Bytes entry) {
    if (is_recording_) {
      append_image(&table, slot, entry);
    }
  }

  // Keeps a dropped table until the drop is committed or undone.
  void record_drop(std::unique_ptr<RawTable> table);

  // Forgets everything below `mark`. Returns the tables whose drop is now final.
  Tables commit(Mark mark);

  // Restores the slots that were written since `mark`. Returns the tables dropped since then.
  Tables undo(Mark mark);

 private:
  // Follows a slot number and its entry.
  struct [[gnu::packed]] Trailer {
    // Null for a drop, which only needs a mark of its own.
    RawTable* table;
    uint32_t entry_size;
  };

  [[gnu::always_inline]] void append_image(RawTable* table, Slot slot, Bytes entry) {
    const size_t size = sizeof(Slot) + entry.size() + sizeof(Trailer);
    if (size_ + size > images_.size()) [[unlikely]] {
      images_.resize(2 * (size_ + size));
    }
    uint8_t* image = images_.data() + size_;
    size_ += size;
    store(image, slot);
    std::ranges::copy(entry, image + sizeof(Slot));
    store(image + size - sizeof(Trailer), Trailer{table, static_cast<uint32_t>(entry.size())});
  }

  bool is_recording_ = false;
  ByteVector images_;
  size_t size_ = 0;
  // The mark of the first byte of `images_`.
  Mark origin_ = 0;
  std::vector<std::pair<Mark, std::unique_ptr<RawTable>>> dropped_tables_;
};

}  // namespace zinnia
