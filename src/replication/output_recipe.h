#pragma once

// A recipe describes the outputs of one batch as edits of its input, so that a successor can
// rebuild identical bytes without running a function. See journal/output-encodings.md.
//
// It is a RecipeHeader, the translations, the edits, and `run_count` times RecipeRun.
// - Translations are groups of consecutive frames: a FrameEdit::Kind, a 16-bit frame count, and for
//   kSource and kDestination one FrameEdit::Endpoint per frame.
// - An edit is the 16-bit index of a 64-byte block of the input, a mask with one bit for each
//   changed 16-bit word, and those words. Edits are applied after the translations.
//
// From feature level 3 on, a recipe may be *indexed*, for a batch whose packets alternate between
// links. Its runs are followed by a 16-bit record count, and for each record of the input by one
// byte: the index of its run, or kNoRun. A recipe of that level may also end with *control
// records* for its output links. Their runs address them as if they followed the input.

#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/bytes.h"
#include "packet/frame_edit.h"

namespace zinnia {

struct [[gnu::packed]] RecipeHeader {
  uint64_t input_offset;
  uint32_t input_size;
  // Checkpoint.Link.serial
  uint32_t link_serial;
  uint32_t edit_size;
  uint16_t translation_size;
  uint16_t run_count : 15;
  uint16_t is_indexed : 1;
};
static_assert(sizeof(RecipeHeader) == 24);

// Records of the edited input that are consecutive on an output link. Unless the recipe is indexed,
// they are consecutive in the input too.
struct [[gnu::packed]] RecipeRun {
  uint64_t output_offset;
  uint32_t link_serial;
  // Of the first record, from the start of the batch.
  uint32_t input_index;
  uint32_t size;
};

struct Recipe {
  static constexpr uint8_t kNoRun = UINT8_MAX;

  RecipeHeader header;
  ByteVector translations;
  ByteVector edits;
  std::vector<RecipeRun> runs;
  // Empty unless the recipe is indexed.
  ByteVector run_indexes;
  ByteVector control_records;

  bool is_control_run(const RecipeRun& run) const { return run.input_index >= header.input_size; }
};

// The frames of a batch, and the edit of each. `edits` is empty if they are unknown.
struct ReportedEdits {
  std::span<const MutableBytes> frames;
  std::span<const FrameEdit> edits;
};

// Appends one recipe.
class RecipeWriter {
 public:
  // `original` is `input` as it was before the functions ran, or empty if they edit nothing.
  RecipeWriter(ByteVector& output, uint32_t link_serial, uint64_t input_offset, Bytes input,
               Bytes original, const ReportedEdits& reported = {});

  void add_run(const RecipeRun& run) { runs_.push_back(run); }

  void add_control_record(uint64_t output_offset, uint32_t link_serial, Bytes record);

  // Makes the recipe indexed if that is shorter. Call it after the last add_run().
  void index_runs(Bytes input);
  // Leaves nothing in the output if there was no run.
  void finish_recipe();

 private:
  ByteVector& output_;
  size_t begin_;
  RecipeHeader header_;
  // A steered batch has a run for each of its 256 records.
  absl::InlinedVector<RecipeRun, 288> runs_;
  // Empty unless the recipe is indexed.
  absl::InlinedVector<uint8_t, 256> run_indexes_;
  absl::InlinedVector<uint8_t, 40> control_records_;
};

// Returns nullopt if the recipe is malformed.
std::optional<Recipe> read_recipe(ByteReader& reader);

void append_recipe(ByteVector& output, const Recipe& recipe);

// Changes `input` as the functions did. Ignores translations and edits that do not fit it.
void apply_edits(const Recipe& recipe, MutableBytes input);

// Returns the outputs of `recipe` as runs that are consecutive in `input`, which is its whole
// batch and then its control records. Ignores records that do not fit their run.
std::vector<RecipeRun> list_consecutive_runs(const Recipe& recipe, Bytes input);

}  // namespace zinnia
