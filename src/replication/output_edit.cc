#include "replication/output_edit.h"

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/protocol.h"
#include "packet/rewrite.h"
#include "state/changed_words.h"

namespace zinnia {
namespace {

constexpr size_t kBlockSize = 64;

struct [[gnu::packed]] PatchHeader {
  uint16_t block_index;
  uint32_t word_mask;
};

struct GroupHeader {
  FrameEdit::Kind kind;
  uint16_t frame_count;
};

constexpr size_t kMaxPatchSize = sizeof(PatchHeader) + kBlockSize;

// Returns the end of the patch, which is `patch` if the blocks are equal.
[[gnu::always_inline, gnu::target("sse4.2")]] inline uint8_t* write_patch(const uint8_t* block,
                                                                          const uint8_t* original,
                                                                          size_t block_index,
                                                                          uint8_t* patch) {
  uint8_t* end = patch + sizeof(PatchHeader);
  uint32_t block_mask = 0;
#pragma GCC unroll 4
  for (size_t offset = 0; offset < kBlockSize; offset += kWordVectorSize) {
    block_mask |= gather_changed_words(block + offset, original + offset, end)
                  << (offset / sizeof(ChangedWord));
  }
  store(patch, PatchHeader{static_cast<uint16_t>(block_index), block_mask});
  return block_mask == 0 ? patch : end;
}

// Covers the blocks from that of `offset` to the end of `input`.
[[gnu::target("sse4.2")]] void append_patches(Bytes input, Bytes original, size_t offset,
                                              ByteVector& output) {
  std::array<uint8_t, 64 * kMaxPatchSize> buffer;
  uint8_t* end = buffer.data();
  for (offset -= offset % kBlockSize; offset + kBlockSize <= input.size(); offset += kBlockSize) {
    end = write_patch(&input[offset], &original[offset], offset / kBlockSize, end);
    if (end > buffer.data() + buffer.size() - kMaxPatchSize) {
      append_bytes(output, Bytes(buffer.data(), std::exchange(end, buffer.data())));
    }
  }
  std::array<uint8_t, kBlockSize> last_block{};
  std::array<uint8_t, kBlockSize> last_original{};
  std::copy_n(input.data() + offset, input.size() - offset, last_block.data());
  std::copy_n(original.data() + offset, input.size() - offset, last_original.data());
  end = write_patch(last_block.data(), last_original.data(), offset / kBlockSize, end);
  append_bytes(output, Bytes(buffer.data(), end));
}

void append_arbitrary_patches(Bytes input, Bytes original, const ReportedEdits& reported,
                              ByteVector& output) {
  const auto& [frames, edits] = reported;
  for (size_t index = 0; index < edits.size(); ++index) {
    const size_t first_index = index;
    while (index < edits.size() && edits[index].kind == FrameEdit::Kind::kArbitrary) {
      ++index;
    }
    if (index > first_index) {
      append_patches(input.first(std::to_address(frames[index - 1].end()) - input.data()), original,
                     frames[first_index].data() - input.data(), output);
    }
  }
}

bool is_translation(FrameEdit::Kind kind) {
  return kind == FrameEdit::Kind::kSource || kind == FrameEdit::Kind::kDestination;
}

// Returns true if one of `edits` is arbitrary.
bool append_translations(std::span<const FrameEdit> edits, ByteVector& output) {
  const size_t begin = output.size();
  output.resize(begin + edits.size() * (sizeof(GroupHeader) + sizeof(FrameEdit)));
  uint8_t* end = &output[begin];
  bool has_arbitrary_edit = false;
  for (size_t index = 0; index < edits.size();) {
    const size_t first_index = index;
    const FrameEdit::Kind kind = edits[index].kind;
    uint8_t* endpoint = end + sizeof(GroupHeader);
    for (; index < edits.size() && edits[index].kind == kind; ++index) {
      // One store. The next overwrites the excess.
      store(endpoint, edits[index]);
      endpoint += sizeof(FrameEdit::Endpoint);
    }
    store(end, GroupHeader{kind, static_cast<uint16_t>(index - first_index)});
    end = is_translation(kind) ? endpoint : end + sizeof(GroupHeader);
    has_arbitrary_edit |= kind == FrameEdit::Kind::kArbitrary;
  }
  output.resize(end - output.data());
  return has_arbitrary_edit;
}

void apply_translations(Bytes translations, MutableBytes input) {
  for (ByteReader reader(translations); !reader.is_empty();) {
    const auto [kind, frame_count] = reader.read_object<GroupHeader>();
    for (size_t index = 0; index < frame_count; ++index) {
      if (input.size() < kRecordHeaderSize ||
          load_be32(input.data()) > input.size() - kRecordHeaderSize) {
        return;
      }
      const MutableBytes frame = input.subspan(kRecordHeaderSize, load_be32(input.data()));
      input = input.subspan(kRecordHeaderSize + frame.size());
      if (!is_translation(kind)) {
        continue;
      }
      const auto endpoint = reader.read_object<FrameEdit::Endpoint>();
      if (PacketView view; view.parse_frame(frame) == ParseResult::kOk &&
                           view.get_network_protocol() == NetworkProtocol::kIpv4) {
        rewrite_endpoint(
            view, kind == FrameEdit::Kind::kSource ? PacketEnd::kSource : PacketEnd::kDestination,
            endpoint.address, endpoint.port);
      }
    }
  }
}

using RecordBoundaries = absl::InlinedVector<uint32_t, 320>;

// Returns the offset of each whole record in `input`, and the end of the last.
RecordBoundaries list_record_boundaries(Bytes input) {
  RecordBoundaries boundaries{0};
  for (size_t offset = 0; offset + kRecordHeaderSize <= input.size();) {
    offset += kRecordHeaderSize + load_be32(&input[offset]);
    if (offset <= input.size()) {
      boundaries.push_back(static_cast<uint32_t>(offset));
    }
  }
  return boundaries;
}

// Joins each run to the latest one of its link, if it continues that in the output and follows it
// in the input.
class RunMerger {
 public:
  // Returns the index of the joined run, or kNoRun if there are too many.
  uint8_t add_run(const EditRun& run, bool is_control_run) {
    // A search would mispredict a branch for most packets.
    size_t index = hints_[run.link_serial % hints_.size()];
    if (index >= count_ || runs_[index].link_serial != run.link_serial) {
      for (index = count_ - 1; index < count_ && runs_[index].link_serial != run.link_serial;) {
        --index;
      }
    }
    if (index < count_ && !is_control_run && input_ends_[index] <= run.input_index &&
        runs_[index].output_offset + runs_[index].size == run.output_offset) {
      runs_[index].size += run.size;
    } else if (count_ == OutputEdit::kNoRun) {
      return OutputEdit::kNoRun;
    } else {
      index = count_++;
      runs_[index] = run;
    }
    input_ends_[index] = is_control_run ? UINT32_MAX : run.input_index + run.size;
    return hints_[run.link_serial % hints_.size()] = index;
  }

  std::span<const EditRun> get_runs() const { return {runs_.data(), count_}; }

 private:
  size_t count_ = 0;
  std::array<EditRun, OutputEdit::kNoRun> runs_;
  std::array<uint32_t, OutputEdit::kNoRun> input_ends_;
  // By the low bits of a link's serial: the likely index of its latest run.
  std::array<uint8_t, 64> hints_{};
};

// Up to the end of the last control record that a run addresses.
uint64_t count_control_bytes(const OutputEdit& edit) {
  uint64_t end = edit.header.input_size;
  for (const EditRun& run : edit.runs) {
    end = std::max(end, uint64_t{run.input_index} + run.size);
  }
  return end - edit.header.input_size;
}

}  // namespace

EditWriter::EditWriter(ByteVector& output, uint32_t link_serial, uint64_t input_offset, Bytes input,
                       Bytes original, const ReportedEdits& reported)
    : output_(output),
      begin_(output.size()),
      header_{input_offset, static_cast<uint32_t>(input.size()), link_serial, 0, 0, 0, 0} {
  append_object(output, header_);
  if (!reported.edits.empty()) {
    const bool has_arbitrary_edit = append_translations(reported.edits, output);
    header_.translation_size = static_cast<uint16_t>(output.size() - begin_ - sizeof(header_));
    if (has_arbitrary_edit) {
      append_arbitrary_patches(input, original, reported, output);
    }
  } else if (!original.empty()) {
    append_patches(input, original, 0, output);
  }
  header_.patch_size =
      static_cast<uint32_t>(output.size() - begin_ - sizeof(header_) - header_.translation_size);
}

void EditWriter::add_control_record(uint64_t output_offset, uint32_t link_serial, Bytes record) {
  add_run({output_offset, link_serial,
           static_cast<uint32_t>(header_.input_size + control_records_.size()),
           static_cast<uint32_t>(record.size())});
  control_records_.insert(control_records_.end(), record.begin(), record.end());
}

void EditWriter::index_runs(Bytes input) {
  if (runs_.size() < 2) {
    return;
  }
  RunMerger merger;
  const RecordBoundaries boundaries = list_record_boundaries(input);
  decltype(run_indexes_) run_indexes(boundaries.size() - 1, OutputEdit::kNoRun);
  const std::span<const uint32_t> offsets = boundaries;
  const MutableBytes indexes = run_indexes;
  size_t record = 0;
  for (const EditRun& run : runs_) {
    const bool is_control_run = run.input_index >= header_.input_size;
    const uint8_t run_index = merger.add_run(run, is_control_run);
    if (run_index == OutputEdit::kNoRun) {
      return;
    }
    if (is_control_run) {
      continue;
    }
    if (offsets[record] != run.input_index) {
      record = std::ranges::lower_bound(offsets, uint32_t{run.input_index}) - offsets.begin();
    }
    for (const uint32_t end = run.input_index + run.size; offsets[record] < end; ++record) {
      // An index names one run, and a record may be in several.
      if (std::exchange(indexes[record], run_index) != OutputEdit::kNoRun) {
        return;
      }
    }
  }
  const std::span<const EditRun> merged = merger.get_runs();
  if (merged.size_bytes() + sizeof(uint16_t) + indexes.size() < std::span(runs_).size_bytes()) {
    runs_.assign(merged.begin(), merged.end());
    run_indexes_ = std::move(run_indexes);
  }
}

void EditWriter::finish_edit() {
  if (runs_.empty()) {
    output_.resize(begin_);
    return;
  }
  header_.run_count = runs_.size();
  header_.is_indexed = run_indexes_.empty() ? 0 : 1;
  store(&output_[begin_], header_);
  append_bytes(output_,
               {reinterpret_cast<const uint8_t*>(runs_.data()), std::span(runs_).size_bytes()});
  if (!run_indexes_.empty()) {
    append_object(output_, static_cast<uint16_t>(run_indexes_.size()));
    append_bytes(output_, run_indexes_);
  }
  append_bytes(output_, control_records_);
}

std::optional<OutputEdit> read_edit(ByteReader& reader) {
  OutputEdit edit{reader.read_object<EditHeader>()};
  append_bytes(edit.translations, reader.read_bytes(edit.header.translation_size));
  append_bytes(edit.patches, reader.read_bytes(edit.header.patch_size));
  for (int index = 0; index < edit.header.run_count && !reader.has_failed(); ++index) {
    const EditRun run = edit.runs.emplace_back(reader.read_object<EditRun>());
    if (!edit.is_control_run(run) &&
        uint64_t{run.input_index} + run.size > edit.header.input_size) {
      return std::nullopt;
    }
  }
  if (edit.header.is_indexed != 0) {
    append_bytes(edit.run_indexes, reader.read_bytes(reader.read_object<uint16_t>()));
  }
  append_bytes(edit.control_records, reader.read_bytes(count_control_bytes(edit)));
  return reader.has_failed() ? std::nullopt : std::optional(std::move(edit));
}

void append_edit(ByteVector& output, const OutputEdit& edit) {
  append_object(output, edit.header);
  append_bytes(output, edit.translations);
  append_bytes(output, edit.patches);
  for (const EditRun& run : edit.runs) {
    append_object(output, run);
  }
  if (edit.header.is_indexed != 0) {
    append_object(output, static_cast<uint16_t>(edit.run_indexes.size()));
    append_bytes(output, edit.run_indexes);
  }
  append_bytes(output, Bytes(edit.control_records).first(count_control_bytes(edit)));
}

std::vector<EditRun> list_consecutive_runs(const OutputEdit& edit, Bytes input) {
  if (edit.header.is_indexed == 0) {
    return edit.runs;
  }
  std::vector<EditRun> remainders = edit.runs;
  std::vector<EditRun> runs;
  std::ranges::copy_if(edit.runs, std::back_inserter(runs),
                       [&](const EditRun& run) { return edit.is_control_run(run); });
  const RecordBoundaries boundaries = list_record_boundaries(input);
  for (size_t record = 0; record < std::min(edit.run_indexes.size(), boundaries.size() - 1);
       ++record) {
    const size_t index = edit.run_indexes[record];
    const uint32_t size = boundaries[record + 1] - boundaries[record];
    if (index < remainders.size() && size <= remainders[index].size) {
      EditRun& remainder = remainders[index];
      runs.push_back({remainder.output_offset, remainder.link_serial, boundaries[record], size});
      remainder.output_offset += size;
      remainder.size -= size;
    }
  }
  return runs;
}

void apply_edit(const OutputEdit& edit, MutableBytes input) {
  apply_translations(edit.translations, input);
  for (ByteReader reader(edit.patches); !reader.is_empty();) {
    const auto header = reader.read_object<PatchHeader>();
    for (unsigned mask = header.word_mask; mask != 0; mask &= mask - 1) {
      const auto word = reader.read_object<ChangedWord>();
      const size_t offset =
          header.block_index * kBlockSize + std::countr_zero(mask) * sizeof(ChangedWord);
      if (offset < input.size()) {
        std::memcpy(&input[offset], &word, std::min(sizeof(ChangedWord), input.size() - offset));
      }
    }
  }
}

}  // namespace zinnia
