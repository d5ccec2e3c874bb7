#include "replication/deferred_edits.h"

namespace zinnia {
namespace {

constexpr size_t kEditBytesPerTurn = size_t{32} << 10;

}  // namespace

DeferredEdits::DeferredEdits(const ReplicaLog& log, std::vector<OutputEdit> edits)
    : log_(log),
      edits_(std::move(edits)),
      former_position_(log.get_edit_floor()),
      last_position_(log.get_position()) {}

void DeferredEdits::restart_logging() {
  former_position_ = get_first_position();
  last_position_ = log_.get_position();
  logged_count_ = 0;
}

bool DeferredEdits::select_edits(ByteVector& edits) {
  for (; logged_count_ < edits_.size() && edits.size() < kEditBytesPerTurn; ++logged_count_) {
    last_position_ = log_.get_position();
    first_position_ = logged_count_ == 0 ? last_position_ : first_position_;
    append_edit(edits, edits_[logged_count_]);
  }
  return logged_count_ < edits_.size();
}

bool DeferredEdits::is_logged() const {
  return edits_.empty() ||
         (logged_count_ == edits_.size() && log_.get_commit_position() > last_position_);
}

uint64_t DeferredEdits::get_first_position() const {
  if (edits_.empty()) {
    return log_.get_position();
  }
  return is_logged() ? first_position_ : former_position_;
}

}  // namespace zinnia
