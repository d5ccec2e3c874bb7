#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "state/slot.h"

namespace zinnia {

class RawTable;

// A store that misses the cache delays every later load that store forwarding cannot serve, so
// sequential writers prefetch this many bytes ahead.
inline constexpr size_t kWritePrefetchDistance = 256;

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
    if (uint8_t* image = record_slots(table, sizeof(Slot) + entry.size())) {
      store(image, slot);
      if (!entry.empty()) {
        std::memcpy(image + sizeof(Slot), entry.data(), entry.size());
      }
    }
  }
  // Returns `size` bytes that the caller fills like the writes of a section, or with one free slot.
  // Returns null while recording is off.
  [[gnu::always_inline]] uint8_t* record_slots(RawTable& table, size_t size) {
    return is_recording_ ? append_image(&table, size) : nullptr;
  }

  // Keeps a dropped table until the drop is committed or undone.
  void record_drop(std::unique_ptr<RawTable> table);

  // Visits the writes since `mark`, the latest first. `former` is null if the slot was free.
  using SlotVisitor = absl::FunctionRef<void(const RawTable&, Slot, const uint8_t* former)>;
  void visit_slots(Mark mark, SlotVisitor visit) const;

  // Forgets everything below `mark`. Returns the tables whose drop is now final.
  Tables commit(Mark mark);

  // Restores the slots that were written since `mark`. Returns the tables dropped since then.
  Tables undo(Mark mark);

 private:
  // Follows an image.
  struct [[gnu::packed]] Trailer {
    // Null for a drop, which only needs a mark of its own.
    RawTable* table;
    uint32_t image_size;
  };

  [[gnu::always_inline]] uint8_t* append_image(RawTable* table, size_t image_size) {
    const size_t size = image_size + sizeof(Trailer);
    if (size_ + size > images_.size()) [[unlikely]] {
      images_.resize(2 * (size_ + size));
    }
    uint8_t* image = images_.data() + size_;
    __builtin_prefetch(image + kWritePrefetchDistance);
    size_ += size;
    store(image + image_size, Trailer{table, static_cast<uint32_t>(image_size)});
    return image;
  }

  bool is_recording_ = false;
  ByteVector images_;
  size_t size_ = 0;
  // The mark of the first byte of `images_`.
  Mark origin_ = 0;
  std::vector<std::pair<Mark, std::unique_ptr<RawTable>>> dropped_tables_;
};

}  // namespace zinnia
