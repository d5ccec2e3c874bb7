#pragma once

// An edit describes the outputs of one batch as changes to its input, so that a successor can
// rebuild identical bytes without running a function. See journal/output-encodings.md.
//
// It is an EditHeader, the translations, the patches, and `run_count` times EditRun.
// - Translations are groups of consecutive frames: a FrameEdit::Kind, a 16-bit frame count, and for
//   kSource and kDestination one FrameEdit::Endpoint per frame.
// - A patch is the 16-bit index of a 64-byte block of the input, a mask with one bit for each
//   changed 16-bit word, and those words. Patches are applied after the translations.
//
// From feature level 3 on, an edit may be *indexed*, for a batch whose packets alternate between
// links. Its runs are followed by a 16-bit record count, and for each record of the input by one
// byte: the index of its run, or kNoRun. An edit of that level may also end with *control
// records* for its output links. Their runs address them as if they followed the input.

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/bytes.h"
#include "packet/frame_edit.h"

namespace zinnia {

struct [[gnu::packed]] EditHeader {
  uint64_t input_offset;
  uint32_t input_size;
  // Checkpoint.Link.serial
  uint32_t link_serial;
  uint32_t patch_size;
  uint16_t translation_size;
  uint16_t run_count : 15;
  uint16_t is_indexed : 1;
};
static_assert(sizeof(EditHeader) == 24);

// Records of the edited input that are consecutive on an output link. Unless the edit is indexed,
// they are consecutive in the input too.
struct [[gnu::packed]] EditRun {
  uint64_t output_offset;
  uint32_t link_serial;
  // Of the first record, from the start of the batch.
  uint32_t input_index;
  uint32_t size;
};

struct OutputEdit {
  static constexpr uint8_t kNoRun = UINT8_MAX;

  EditHeader header;
  ByteVector translations;
  ByteVector patches;
  std::vector<EditRun> runs;
  // Empty unless the edit is indexed.
  ByteVector run_indexes;
  ByteVector control_records;

  bool is_control_run(const EditRun& run) const { return run.input_index >= header.input_size; }
};

// The frames of a batch, and the edit of each. `edits` is empty if they are unknown.
struct ReportedEdits {
  std::span<const MutableBytes> frames;
  std::span<const FrameEdit> edits;
};

// Appends one edit.
class EditWriter {
 public:
  // `original` is `input` as it was before the functions ran, or empty if they edit nothing.
  EditWriter(ByteVector& output, uint32_t link_serial, uint64_t input_offset, Bytes input,
             Bytes original, const ReportedEdits& reported = {});

  // A copy of the whole `run` would load what separate stores have just written. It would then wait
  // for all earlier stores, which miss the cache in the output queues.
  [[gnu::always_inline]] void add_run(const EditRun& run) {
    runs_.emplace_back(uint64_t{run.output_offset}, uint32_t{run.link_serial},
                       uint32_t{run.input_index}, uint32_t{run.size});
  }

  void add_control_record(uint64_t output_offset, uint32_t link_serial, Bytes record);

  // Makes the edit indexed if that is shorter. Call it after the last add_run().
  void index_runs(Bytes input);
  // Leaves nothing in the output if there was no run.
  void finish_edit();

 private:
  ByteVector& output_;
  size_t begin_;
  EditHeader header_;
  // A steered batch has a run for each of its 256 records.
  absl::InlinedVector<EditRun, 288> runs_;
  // Empty unless the edit is indexed.
  absl::InlinedVector<uint8_t, 256> run_indexes_;
  absl::InlinedVector<uint8_t, 40> control_records_;
};

// Returns nullopt if the edit is malformed.
std::optional<OutputEdit> read_edit(ByteReader& reader);

void append_edit(ByteVector& output, const OutputEdit& edit);

// Changes `input` as the functions did. Ignores translations and patches that do not fit it.
void apply_edit(const OutputEdit& edit, MutableBytes input);

// Returns the outputs of `edit` as runs that are consecutive in `input`, which is its whole
// batch and then its control records. Ignores records that do not fit their run.
std::vector<EditRun> list_consecutive_runs(const OutputEdit& edit, Bytes input);

}  // namespace zinnia
