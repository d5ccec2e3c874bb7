#pragma once

// A recipe describes the outputs of one batch as edits of its input, so that a successor can
// rebuild identical bytes without running a function. See journal/output-encodings.md.
//
// It is a RecipeHeader, the translations, the edits, and `run_count` times RecipeRun.
// - Translations are groups of consecutive frames: a FrameEdit::Kind, a 16-bit frame count, and for
//   kSource and kDestination one FrameEdit::Endpoint per frame.
// - An edit is the 16-bit index of a 64-byte block of the input, a mask with one bit for each
//   changed 16-bit word, and those words. Edits are applied after the translations.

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
  uint16_t run_count;
};

// Consecutive records of the edited input that are consecutive on an output link.
struct [[gnu::packed]] RecipeRun {
  uint64_t output_offset;
  uint32_t link_serial;
  // From the start of the batch.
  uint32_t input_index;
  uint32_t size;
};

struct Recipe {
  RecipeHeader header;
  ByteVector translations;
  ByteVector edits;
  std::vector<RecipeRun> runs;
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

  void add_run(const RecipeRun& run) {
    append_object(output_, run);
    ++header_.run_count;
  }

  // Leaves nothing in the output if there was no run.
  void finish_recipe();

 private:
  ByteVector& output_;
  size_t begin_;
  RecipeHeader header_;
};

// Returns nullopt if the recipe is malformed.
std::optional<Recipe> read_recipe(ByteReader& reader);

void append_recipe(ByteVector& output, const Recipe& recipe);

// Changes `input` as the functions did. Ignores translations and edits that do not fit it.
void apply_edits(const Recipe& recipe, MutableBytes input);

}  // namespace zinnia
