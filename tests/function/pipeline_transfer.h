#pragma once

#include <functional>

#include "function/pipeline.h"

namespace zinnia {

// One bucket transfer between two pipelines, whose link has no delay.
class PipelineTransfer {
 public:
  struct End {
    Pipeline& pipeline;
    StateStore& store;
    // Its clock minus the test's.
    Duration clock_offset;
  };
  enum class Phase : uint8_t { kCopying, kErasing, kDiscarding, kFinished };

  // `cut_over` runs after the scan. It gives `buckets` to the target, or returns false to abort.
  PipelineTransfer(End source, End target, const BucketSet& buckets, std::function<bool()> cut_over)
      : source_(source), target_(target), buckets_(buckets), cut_over_(std::move(cut_over)) {
    set_transferring(true);
  }

  Phase get_phase() const { return phase_; }

  // Sends the source's changes since the last call, and examines at most `max_count` entries.
  void run_step(size_t max_count, Time clock) {
    EntryCopier& copier = source_.pipeline.get_copier();
    ByteVector records;
    bool is_at_end = false;
    if (phase_ == Phase::kCopying) {
      copier.copy_changes(buckets_, mark_, records, &cursor_);
      is_at_end = copier.copy_entries(buckets_, cursor_, max_count, records);
    } else if (phase_ == Phase::kDiscarding) {
      is_at_end = target_.pipeline.get_copier().erase_entries(buckets_, cursor_, max_count);
    } else if (is_source_kept() || copier.take_unsharded_state(records)) {
      is_at_end = copier.erase_entries(buckets_, cursor_, max_count);
    }
    mark_ = source_.store.get_undo_mark();
    source_.store.commit_changes(mark_);
    ZINNIA_CHECK(target_.pipeline.get_copier().apply_entries(
        records, {clock + target_.clock_offset, target_.clock_offset - source_.clock_offset}));
    if (is_at_end && phase_ == Phase::kCopying) {
      phase_ = cut_over_() ? Phase::kErasing : Phase::kDiscarding;
      cursor_ = {};
    } else if (is_at_end) {
      phase_ = Phase::kFinished;
      set_transferring(false);
    }
  }

 private:
  void set_transferring(bool is_transferring) {
    source_.store.set_undo_recording(is_transferring);
    source_.pipeline.get_copier().set_transferring(is_transferring);
    target_.pipeline.get_copier().set_transferring(is_transferring);
  }

  bool is_source_kept() const {
    for (Bucket bucket = 0; bucket < kMaxBucketCount; ++bucket) {
      if (source_.pipeline.get_shard()->owns_bucket(bucket)) {
        return true;
      }
    }
    return source_.pipeline.get_shard()->get_index() == 0;
  }

  End source_;
  End target_;
  BucketSet buckets_;
  std::function<bool()> cut_over_;
  Phase phase_ = Phase::kCopying;
  EntryCopier::Cursor cursor_;
  UndoLog::Mark mark_ = source_.store.get_undo_mark();
};

}  // namespace zinnia
