#include "replication/output_edit.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <random>

#include "base/protocol.h"
#include "function/pipeline.h"
#include "packet/frame_builder.h"

namespace zinnia::output_edit_test {
namespace {

ByteVector write_edit(Bytes input, Bytes original, uint32_t run_size) {
  ByteVector bytes;
  EditWriter writer(bytes, 3, 1000, input, original);
  writer.add_run({2000, 4, 0, run_size});
  writer.finish_edit();
  return bytes;
}

std::optional<OutputEdit> parse_edit(Bytes bytes) {
  ByteReader reader(bytes);
  return read_edit(reader);
}

TEST(OutputEdit, RebuildsRandomlyEditedInput) {
  std::mt19937 random(1);
  for (uint32_t step = 1; step < 400; ++step) {
    ByteVector original(step < 300 ? step : 1 + random() % 300'000);
    std::ranges::generate(original, std::ref(random));
    ByteVector edited = original;
    for (size_t count = random() % (step % 2 == 0 ? 4 : edited.size()); count > 0; --count) {
      ++edited[random() % edited.size()];
    }
    const OutputEdit edit = parse_edit(write_edit(edited, original, 1)).value_or(OutputEdit{});
    ASSERT_EQ(edit.runs.size(), 1);
    ASSERT_EQ(size_t{edit.header.input_size}, original.size());
    apply_edit(edit, original);
    ASSERT_EQ(original, edited) << "step " << step;
  }
}

TEST(OutputEdit, SizeDependsOnlyOnTheChangedWords) {
  const ByteVector original(60'000);
  ByteVector edited = original;
  constexpr size_t kFixedSize = sizeof(EditHeader) + sizeof(EditRun);
  EXPECT_EQ(write_edit(edited, original, 1).size(), kFixedSize);
  edited[1000] = 1;
  EXPECT_EQ(write_edit(edited, original, 1).size(), kFixedSize + 6 + 2);
}

// Records are dropped, repeated, reordered and separated by literals at random.
TEST(OutputEdit, IndexedRunsNameTheSameOutputs) {
  // By link serial and output offset: the input index and the size.
  using Outputs = std::map<std::pair<uint32_t, uint64_t>, std::pair<uint32_t, uint32_t>>;
  const auto add_output = [](Outputs& outputs, EditRun run) {
    outputs[{+run.link_serial, +run.output_offset}] = {+run.input_index, +run.size};
  };
  std::mt19937 random(1);
  int indexed_count = 0;
  for (int step = 0; step < 300; ++step) {
    ByteVector input;
    std::vector<EditRun> runs;
    for (size_t count = 1 + random() % kMaxBatchSize; count > 0; --count) {
      const auto begin = static_cast<uint32_t>(input.size());
      const auto size = static_cast<uint32_t>(kRecordHeaderSize + 14 + random() % 50);
      input.resize(begin + size);
      store_be32(&input[begin], size - kRecordHeaderSize);
      if (runs.empty() || random() % 10 != 0) {
        runs.push_back({0, 0, begin, size});
      }
    }
    std::swap(runs.front(), runs[random() % runs.size()]);
    if (step % 10 == 0) {
      runs.push_back(runs.front());
    }
    ByteVector bytes;
    EditWriter writer(bytes, 1, 0, input, {});
    std::map<uint32_t, uint64_t> cursors;
    Outputs expected;
    for (EditRun run : runs) {
      run.link_serial = 2 + random() % 4;
      run.output_offset = cursors[+run.link_serial] + (random() % 20 == 0 ? 100 : 0);
      cursors[+run.link_serial] = run.output_offset + run.size;
      writer.add_run(run);
      add_output(expected, run);
    }
    writer.index_runs(input);
    writer.finish_edit();
    const OutputEdit edit = parse_edit(bytes).value_or(OutputEdit{});
    indexed_count += edit.header.is_indexed;
    Outputs actual;
    for (const EditRun& run : list_consecutive_runs(edit, input)) {
      add_output(actual, run);
    }
    ASSERT_EQ(actual, expected) << "step " << step;
    ByteVector copy;
    append_edit(copy, edit);
    ASSERT_EQ(copy, bytes);
    ASSERT_FALSE(parse_edit(Bytes(bytes).first(bytes.size() - 1)).has_value());
  }
  EXPECT_GT(indexed_count, 200);
}

// The packets alternate between two links, each of which starts with its own control record.
TEST(OutputEdit, RebuildsControlRecords) {
  constexpr uint32_t kRecordSize = 20;
  ByteVector input(8 * size_t{kRecordSize}, 7);
  for (const bool is_indexed : {false, true}) {
    ByteVector bytes;
    EditWriter writer(bytes, 9, 0, input, {});
    std::array<ByteVector, 2> expected{ByteVector{0, 0, 0, 1, 5}, ByteVector{0, 0, 0, 2, 6, 6}};
    for (uint32_t index = 0; index < 8; ++index) {
      const uint32_t link = index % 2;
      const uint32_t offset = index * kRecordSize;
      store_be32(&input[offset], kRecordSize - kRecordHeaderSize);
      if (index < 2) {
        writer.add_control_record(0, link, expected[link]);
      }
      writer.add_run({expected[link].size(), link, offset, kRecordSize});
      append_bytes(expected[link], Bytes(input).subspan(offset, kRecordSize));
    }
    if (is_indexed) {
      writer.index_runs(input);
    }
    writer.finish_edit();
    const OutputEdit edit = parse_edit(bytes).value_or(OutputEdit{});
    ASSERT_EQ(edit.header.is_indexed != 0, is_indexed);
    ByteVector source = input;
    append_bytes(source, edit.control_records);
    std::array<ByteVector, 2> actual{ByteVector(expected[0].size(), 0xff),
                                     ByteVector(expected[1].size(), 0xff)};
    for (const EditRun& run : list_consecutive_runs(edit, source)) {
      std::copy_n(&source[run.input_index], run.size, &actual[run.link_serial][run.output_offset]);
    }
    EXPECT_EQ(actual, expected);
    ByteVector copy;
    append_edit(copy, edit);
    EXPECT_EQ(copy, bytes);
    EXPECT_FALSE(parse_edit(Bytes(bytes).first(bytes.size() - 1)).has_value());
  }
}

class NatEdit : public testing::Test {
 protected:
  NatEdit() {
    config_.add_ports()->set_name("inside");
    config_.add_ports()->set_name("outside");
  }

  void add_nat(const std::string& pool) {
    proto::FunctionSpec& function = *config_.add_functions();
    function.set_id(config_.functions_size());
    function.mutable_nat()->add_pool(pool);
    ASSERT_TRUE(pipeline_.apply_config(config_).ok());
  }

  // Processes `frames` from the inside, checks that their edit rebuilds them, and returns its
  // size.
  size_t check_batch(const std::vector<ByteVector>& frames) {
    ByteVector records;
    records.reserve(frames.size() * (kRecordHeaderSize + kMaxPacketSize));
    std::vector<MutableBytes> bodies;
    for (const ByteVector& frame : frames) {
      append_object(records, __builtin_bswap32(frame.size()));
      append_bytes(records, frame);
      bodies.push_back(MutableBytes(records).last(frame.size()));
    }
    ByteVector original = records;
    pipeline_.process_frames(0, bodies, 0s);
    EXPECT_NE(original, records);
    ByteVector bytes;
    EditWriter writer(bytes, 1, 0, records, original, {bodies, pipeline_.get_reported_edits()});
    writer.add_run({});
    writer.finish_edit();
    apply_edit(parse_edit(bytes).value_or(OutputEdit{}), original);
    EXPECT_EQ(original, records);
    return bytes.size();
  }

 private:
  proto::VSwitchConfig config_;
  HeapPageAllocator allocator_;
  StateStore store_{allocator_};
  DropCounters drops_;
  Pipeline pipeline_{store_, drops_};
};

TEST_F(NatEdit, TakesSixBytesForEachPacketOfAKnownSession) {
  add_nat("198.51.100.1");
  const std::vector frames(100, build_frame({}));
  check_batch(frames);
  EXPECT_EQ(check_batch(frames), sizeof(EditHeader) + sizeof(EditRun) + 4 + 6 * frames.size());
}

TEST_F(NatEdit, RebuildsMixedBatchesAfterOneAndTwoTranslations) {
  std::mt19937 random(1);
  for (const char* pool : {"198.51.100.1", "203.0.113.1"}) {
    add_nat(pool);
    for (int step = 0; step < 30 && !HasFailure(); ++step) {
      std::vector<ByteVector> frames{build_frame({})};
      for (size_t count = random() % kMaxBatchSize; count > 0; --count) {
        FrameSpec spec{.protocol =
                           std::array{kProtocolTcp, kProtocolUdp, kProtocolIcmp}[random() % 3]};
        spec.flags = spec.protocol == kProtocolTcp ? kTcpSyn : 8;
        spec.source_port = 1000 + random() % 200;
        spec.vlan_id = random() % 4 == 0 ? 7 : 0;
        // A large packet gets a new identification, and one for the pool is translated twice.
        spec.payload_size = random() % 4 == 0 ? 1000 : random() % 40;
        spec.destination = random() % 8 == 0 ? pool : "192.0.2.1";
        frames.push_back(random() % 16 == 0 ? ByteVector(kMinPacketSize) : build_frame(spec));
      }
      check_batch(frames);
    }
  }
}

TEST(OutputEdit, WritesNothingForABatchWithoutOutputs) {
  ByteVector bytes{7};
  EditWriter(bytes, 1, 0, ByteVector(100, 1), ByteVector(100)).finish_edit();
  EXPECT_EQ(bytes, ByteVector{7});
}

TEST(OutputEdit, RefusesTruncationAndARunBeyondTheInput) {
  const ByteVector bytes = write_edit(ByteVector(100, 1), ByteVector(100), 100);
  for (size_t size = 0; size <= bytes.size(); ++size) {
    EXPECT_EQ(parse_edit(Bytes(bytes).first(size)).has_value(), size == bytes.size());
  }
  EXPECT_FALSE(parse_edit(write_edit(ByteVector(100), {}, 101)).has_value());
}

TEST(OutputEdit, IgnoresEditsBeyondTheInput) {
  ByteVector buffer(100);
  const ByteVector bytes = write_edit(ByteVector(100, 1), buffer, 100);
  apply_edit(parse_edit(bytes).value_or(OutputEdit{}), MutableBytes(buffer).first(13));
  EXPECT_EQ(std::ranges::count(buffer, 1), 13);
}

}  // namespace
}  // namespace zinnia::output_edit_test
