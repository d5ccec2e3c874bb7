#include <cerrno>
#include <random>

#include "function/program/program_clock.h"
#include "packet/fragment.h"
#include "program/program_fixture.h"

namespace zinnia::function_test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Key;
using testing::Pair;

// The words of access_map().
enum Operation { kLookUp, kUpdate, kDelete };
enum Map { kHash, kLargeHash, kArray, kRoutes };
enum Flags { kAny, kIfAbsent, kIfPresent };
enum Action { kAborted, kDrop, kPass, kTransmit, kRedirect };
constexpr int64_t kAbsent = -1;

struct MapVSwitch : ProgramVSwitch {
  explicit MapVSwitch(const std::string& settings = "", const std::string& limits = "")
      : ProgramVSwitch(make_program_config("commands.c", "access_map", settings, limits)) {}

  int64_t access_map(const Words& words) { return run_command(words)[0]; }
};

TEST(ProgramMaps, HelpersHaveTheResultsOfLinux) {
  MapVSwitch vswitch;
  for (const auto& [words, expected] :
       std::vector<std::pair<Words, int64_t>>{{{kLookUp, kHash, 1}, kAbsent},
                                              {{kUpdate, kHash, 1, 10, kIfPresent}, -ENOENT},
                                              {{kUpdate, kHash, 1, 10, kIfAbsent}, 0},
                                              {{kUpdate, kHash, 1, 20, kIfAbsent}, -EEXIST},
                                              {{kUpdate, kHash, 1, 20, 3}, -EINVAL},
                                              {{kLookUp, kHash, 1, 5}, 15},
                                              {{kUpdate, kHash, 2, 0}, 0},
                                              {{kLookUp, kHash, 2}, 0},
                                              {{kUpdate, kHash, 3, 30}, 0},
                                              {{kUpdate, kHash, 4, 40}, -E2BIG},
                                              {{kDelete, kHash, 1}, 0},
                                              {{kDelete, kHash, 1}, -ENOENT},
                                              {{kUpdate, kHash, 4, 40}, 0},
                                              {{kLookUp, kArray, 999}, 0},
                                              {{kLookUp, kArray, 999, 7}, 7},
                                              {{kLookUp, kArray, 999}, 7},
                                              {{kLookUp, kArray, 1000}, kAbsent},
                                              {{kUpdate, kArray, 1000, 1}, -E2BIG},
                                              {{kUpdate, kArray, 5, 1, kIfAbsent}, -EEXIST},
                                              {{kDelete, kArray, 999}, -EINVAL}}) {
    EXPECT_EQ(vswitch.access_map(words), expected) << testing::PrintToString(words);
  }
}

TEST(ProgramMaps, EntriesOfTheConfigurationAreReadOnly) {
  MapVSwitch vswitch(R"(
      tables {name: 'hash' entries {key: '1' value: '10'}}
      tables {name: 'array' entries {key: '5' value: '50'}}
      tables {name: 'routes' entries: [{key: 'length=8 address=10.0.0.0' value: '8'},
                                       {key: 'length=17 address=10.1.128.0' value: '17'}]})");
  const auto make_key = [](int64_t length, uint32_t address) {
    return length | static_cast<int64_t>(uint64_t{__builtin_bswap32(address)} << 32);
  };
  for (const auto& [words, expected] : std::vector<std::pair<Words, int64_t>>{
           {{kLookUp, kHash, 1}, 10},
           {{kLookUp, kHash, 2}, kAbsent},
           {{kUpdate, kHash, 2, 1}, -EPERM},
           {{kDelete, kHash, 1}, -EPERM},
           {{kLookUp, kArray, 5}, 50},
           {{kLookUp, kArray, 6}, 0},
           {{kLookUp, kArray, 1000}, kAbsent},
           {{kLookUp, kRoutes, make_key(32, 0x0a018001)}, 17},
           {{kLookUp, kRoutes, make_key(16, 0x0a018001)}, 8},
           {{kLookUp, kRoutes, make_key(UINT32_MAX, 0x0a017fff)}, 8},
           {{kLookUp, kRoutes, make_key(32, 0x0b000000)}, kAbsent}}) {
    EXPECT_EQ(vswitch.access_map(words), expected) << testing::PrintToString(words);
  }
  EXPECT_TRUE(vswitch.send_frames({build_command({kLookUp, kHash, 1, 1})}).empty());
  EXPECT_EQ(vswitch.store.get_entry_count(), 0);
}

TEST(ProgramMaps, TheLimitsOfTheSliceRefuseInsertions) {
  for (const char* limits : {"flows: 2", "memory_bytes: 80", "new_flows_per_s: 2"}) {
    SCOPED_TRACE(limits);
    MapVSwitch vswitch("", limits);
    EXPECT_EQ(vswitch.access_map({kUpdate, kHash, 1, 1}), 0);
    EXPECT_EQ(vswitch.access_map({kUpdate, kLargeHash, 1, 1}), 0);
    EXPECT_EQ(vswitch.access_map({kUpdate, kLargeHash, 2, 1}), -E2BIG);
    EXPECT_EQ(vswitch.access_map({kUpdate, kLargeHash, 1, 2}), 0);
    EXPECT_TRUE(vswitch.send_frames({build_command({kLookUp, kArray, 1, 1})}).empty());
    EXPECT_EQ(vswitch.store.get_entry_count(), 2);
  }
}

TEST(ProgramMaps, ALookupRefreshesTheIdleTimeout) {
  MapVSwitch vswitch("tables {name: 'hash' idle_timeout_s: 10}");
  vswitch.access_map({kUpdate, kHash, 1, 10});
  vswitch.access_map({kUpdate, kHash, 2, 20});
  vswitch.access_map({kUpdate, kLargeHash, 1, 30});
  vswitch.time = 9s;
  EXPECT_EQ(vswitch.access_map({kLookUp, kHash, 1}), 10);
  vswitch.access_map({kLookUp, kHash, 1});
  EXPECT_TRUE(vswitch.changes.empty());
  vswitch.time = 18s;
  EXPECT_EQ(vswitch.access_map({kLookUp, kHash, 1}), 10);
  EXPECT_EQ(vswitch.access_map({kLookUp, kHash, 2}), kAbsent);
  vswitch.time = 320s;
  EXPECT_EQ(vswitch.access_map({kLookUp, kLargeHash, 1}), kAbsent);
}

TEST(ProgramMaps, ARaisedTimeoutAppliesToExistingEntries) {
  MapVSwitch vswitch("tables {name: 'hash' idle_timeout_s: 10}");
  vswitch.access_map({kUpdate, kHash, 1, 10});
  proto::VSwitchConfig config =
      make_program_config("commands.c", "access_map", "tables {name: 'hash' idle_timeout_s: 100}");
  config.set_version(2);
  vswitch.install_config(config);
  vswitch.access_map({kLookUp, kHash, 2});
  vswitch.time = 90s;
  EXPECT_EQ(vswitch.access_map({kLookUp, kHash, 1}), 10);
}

// The packet has waited, so it sees an entry that a full map may reclaim.
TEST(ProgramMaps, AnInsertionMayReclaimAnEntryThatItsPacketUses) {
  ProgramVSwitch vswitch(make_program_config("commands.c", "insert_during_update",
                                             "tables {name: 'hash' idle_timeout_s: 10}"));
  for (int64_t key = 1; key <= 3; ++key) {
    vswitch.run_command({0, key});
  }
  vswitch.time = BatchTime(20s, 2s);
  EXPECT_EQ(vswitch.run_command({1, 4})[0], 2);
  vswitch.time = 21s;
  EXPECT_EQ(vswitch.run_command({1, 1})[0], 2);
  EXPECT_EQ(vswitch.run_command({4, 1})[0], 5);
  EXPECT_EQ(vswitch.store.get_entry_count(), 2);
}

// The map grows beyond the size from which each packet also runs to prefetch its entry.
TEST(ProgramMaps, RandomBatchesEqualAModel) {
  MapVSwitch vswitch;
  std::map<int64_t, int64_t> model;
  std::mt19937 random(1);
  for (int batch = 0; batch < 3000; ++batch) {
    std::vector<ByteVector> frames;
    std::vector<int64_t> expected;
    for (int index = 0; index < 32; ++index) {
      const int64_t key = random() % (index % 2 == 0 ? 100000 : 8);
      const auto operation = std::array{kUpdate, kUpdate, kLookUp, kDelete}[random() % 4];
      frames.push_back(build_command({operation, kLargeHash, key, 3}));
      if (operation == kLookUp) {
        expected.push_back(model.contains(key) ? model[key] += 3 : kAbsent);
      } else if (operation == kDelete) {
        expected.push_back(model.erase(key) == 0 ? -ENOENT : 0);
      } else {
        model[key] = 3;
        expected.push_back(0);
      }
    }
    std::vector<int64_t> results;
    for (const auto& [port, frame] : vswitch.send_frames(frames)) {
      results.push_back(read_words(frame)[0]);
    }
    ASSERT_EQ(results, expected);
  }
  EXPECT_GT(model.size(), 17000);
  EXPECT_EQ(vswitch.store.get_entry_count(), model.size());
}

TEST(ProgramPackets, ActionsSelectThePortAndKeepTheBytes) {
  ProgramVSwitch vswitch(make_program_config("commands.c", "select_action"));
  for (const uint32_t port : {kInside, kOutside}) {
    for (const auto& [words, output_port] :
         std::vector<std::pair<Words, uint32_t>>{{{kPass}, 1 - port},
                                                 {{kTransmit}, port},
                                                 {{kRedirect, 1}, kInside},
                                                 {{kRedirect, 2}, kOutside}}) {
      ByteVector frame = build_command(words);
      frame[0] = 0x04;
      EXPECT_THAT(vswitch.send_frames({frame}, port), ElementsAre(Pair(output_port, frame)));
    }
  }
  for (const Words& words : {Words{kAborted}, {kDrop}, {kRedirect, 3}, {77}}) {
    EXPECT_TRUE(vswitch.send_frames({build_command(words)}).empty());
  }
  EXPECT_EQ(vswitch.drops.get_count(proto::DROP_REASON_POLICY), 4);
}

TEST(ProgramPackets, AtMostFourSentFramesFollowTheirCause) {
  ProgramVSwitch vswitch(make_program_config("commands.c", "select_action"));
  const ByteVector first = build_command({kPass, 0, 5, 2});
  const ByteVector second = build_command({kPass});
  const auto copy = Pair(kOutside, first);
  EXPECT_THAT(vswitch.send_frames({first, second}),
              ElementsAre(Pair(kOutside, build_command({kPass, 0, 5, 2, -ENOSPC})), copy, copy,
                          copy, copy, Pair(kOutside, second)));
  EXPECT_THAT(vswitch.send_frames({build_command({kDrop, 0, 1, 1})}), ElementsAre(Key(kInside)));
}

TEST(ProgramPackets, OutputsAreParsedAgain) {
  ProgramVSwitch vswitch(make_program_config("commands.c", "edit_frame"));
  EXPECT_EQ(vswitch.send_frames({build_command({1000})}).at(0).second.size(), 1082);
  EXPECT_TRUE(vswitch.send_frames({build_command({-1}), build_command({0, 14, 0x4f})}).empty());
  EXPECT_EQ(vswitch.drops.get_count(proto::DROP_REASON_MALFORMED), 2);
  EXPECT_TRUE(vswitch.send_frames({build_command({9234 - 81}), build_command({13 - 82})}).empty());
  EXPECT_EQ(vswitch.drops.get_count(proto::DROP_REASON_POLICY), 2);
}

TEST(ProgramPackets, AReassembledDatagramLeavesInFramesThatFitALink) {
  ProgramVSwitch vswitch(make_program_config("commands.c", "edit_frame"));
  const auto send_fragments = [&](const Words& words, size_t payload_size = 20000) {
    ByteVector frame = build_frame({.payload_size = payload_size});
    store(&frame[kPayloadOffset], words);
    PacketView view;
    view.parse_frame(frame);
    std::vector<ByteVector> fragments;
    split_datagram(view, 1500, 1, fragments);
    return vswitch.send_frames(fragments);
  };
  EXPECT_EQ(send_fragments({}).size(), 14);
  EXPECT_EQ(send_fragments({100}).size(), 14);
  // It is no longer IP.
  EXPECT_TRUE(send_fragments({0, 12, 0x1234}).empty());
  EXPECT_EQ(vswitch.drops.get_count(proto::DROP_REASON_TOO_BIG), 1);
  // No output is larger than an input can be, because another function may return it.
  EXPECT_EQ(send_fragments({115}, 65507).size(), 45);
  EXPECT_TRUE(send_fragments({116}, 65507).empty());
}

TEST(ProgramEnvironment, HasItsConstantsItsSecretAndTheArrivalTime) {
  ProgramVSwitch vswitch(make_program_config(
      "commands.c", "read_environment",
      "constants {name: 'settings' value: 'delta=-2 port=1 mac=00:00:00:00:00:03 weights[1]=4'}"));
  const Words first = vswitch.run_command({});
  // The MAC is the test vector of the SipHash paper.
  EXPECT_THAT(first, ElementsAre(testing::_, 0xa129ca6149be45e5, 1, -2, 0x400030100));
  vswitch.time = 9s;
  vswitch.time.arrival = {3s, 3s};
  EXPECT_THAT(vswitch.run_command({}, kOutside),
              ElementsAre(first[0] + 2'000'000'000, first[1], 2, -2, first[4]));
  // The time does not decrease, even on a successor.
  ByteVector frame = build_command({});
  const MutableBytes view = frame;
  vswitch.time.arrival = {2s, 2s};
  vswitch.follower.process_frames(kInside, {&view, 1}, vswitch.time);
  EXPECT_EQ(read_words(frame)[0], first[0] + 2'000'000'000);
}

TEST(ProgramTrace, ShowsTheStepsAndChangesNothing) {
  ProgramVSwitch vswitch(make_program_config("counter.c", ""));
  vswitch.run_command({});
  proto::TraceQuery query;
  const ByteVector frame = build_command({});
  query.add_inputs()->set_port("inside");
  query.mutable_inputs(0)->set_frame(frame.data(), frame.size());
  proto::TraceHop hop;
  ASSERT_EQ(vswitch.pipeline.trace_frame(query, 2s, hop), absl::OkStatus());
  EXPECT_THAT(
      hop.stages(0).notes(),
      ElementsAre(HasSubstr("read sources[10.0.0.1]: packets=1 "), "read totals[0]: packets=1",
                  HasSubstr("write sources[10.0.0.1]: packets=2 "), "write totals[0]: packets=2",
                  HasSubstr("XDP_PASS after ")));
  EXPECT_THAT(hop.stages(0).counter_changes(), ElementsAre(Pair("totals.packets", 1)));
  EXPECT_EQ(vswitch.run_command({})[0], 2);
}

TEST(ProgramTrace, TheNotesOfALongRunAreBounded) {
  ProgramVSwitch vswitch(
      make_program_config("faulty.c", "print_forever", "", "program_instructions: 65536"));
  std::vector<std::string> notes;
  vswitch.pipeline.record_notes(&notes);
  vswitch.send_frames({build_command({})});
  ASSERT_THAT(notes.size(), testing::AllOf(testing::Gt(3), testing::Lt(400)));
  EXPECT_EQ(notes[2], "print step 2 of -1, 100% ff");
  EXPECT_EQ(notes.end()[-2], "further steps are omitted");
}

// A module need not come from a compiler.
TEST(ProgramCounters, OnlyTheFirst64FieldsAreReadWhateverTheirNames) {
  proto::VSwitchConfig config = make_program_config("counter.c", "");
  proto::ProgramSpec& program = *config.mutable_functions(0)->mutable_program();
  proto::ProgramModule module = bpf::decode_module(program.module()).value();
  bpf::TableDeclaration& totals = *module.mutable_tables(1);
  totals.set_max_entries(1000);
  *totals.mutable_value() = parse_message<bpf::Layout>(
      "size: 8 fields {size: 4 format: FORMAT_UNSIGNED} fields {offset: 4 size: 4 format: "
      "FORMAT_UNSIGNED}");
  program.set_module(bpf::encode_module(module));
  const auto counters = ProgramVSwitch(config).read_counters();
  EXPECT_TRUE(counters.contains("totals[31]"));
  EXPECT_FALSE(counters.contains("totals[32]"));
}

TEST(ProgramUpdates, AMapKeepsItsEntriesWithItsIdAlsoThroughAnUndo) {
  const std::string settings = "tables {name: 'sources' value_capacity: 32}";
  const proto::VSwitchConfig config = make_program_config("counter.c", "", settings);
  ProgramVSwitch vswitch(config);
  vswitch.run_command({});
  vswitch.install_config(make_program_config("byte_counter.c", "", settings));
  EXPECT_EQ(vswitch.run_command({})[0], 2);

  // A primary installs other maps and processes a packet, but neither commits.
  vswitch.store.set_undo_recording(true);
  const UndoLog::Mark mark = vswitch.store.get_undo_mark();
  ASSERT_EQ(vswitch.pipeline.apply_config(make_program_config("counter.c", "", "", "", 200)),
            absl::OkStatus());
  ByteVector frame = build_command({});
  const MutableBytes view = frame;
  vswitch.pipeline.process_frames(kInside, {&view, 1}, vswitch.time);
  EXPECT_EQ(read_words(frame)[0], 1);
  vswitch.store.set_undo_recording(false);
  vswitch.store.undo_changes(mark);
  vswitch.install_config(config);
  EXPECT_EQ(vswitch.run_command({})[0], 3);
  EXPECT_THAT(vswitch.read_counters(), Contains(Pair("totals.packets", 3)));

  vswitch.install_config({});
  EXPECT_EQ(vswitch.store.get_entry_count(), 0);
}

// The learner copies from a replica that is one update ahead.
TEST(ProgramUpdates, ALearnerSkipsTheEntriesOfALaterMap) {
  ProgramVSwitch source(make_program_config("byte_counter.c", "", "", "", 200));
  source.run_command({});
  HeapPageAllocator allocator;
  StateStore store(allocator);
  Pipeline learner(store, source.drops);
  ASSERT_EQ(learner.apply_config(make_program_config("counter.c", "")), absl::OkStatus());
  store.begin_learning();
  SnapshotCursor cursor;
  for (bool is_finished = false; !is_finished;) {
    ByteVector chunk;
    is_finished = source.store.read_snapshot(cursor, 4096, chunk);
    EXPECT_TRUE(store.apply_snapshot(chunk).has_value());
  }
  EXPECT_EQ(store.get_flow_count(), 0);
}

TEST(ProgramUpdates, AConfigurationFromTheLogGetsTheMachineCodeLater) {
  const proto::VSwitchConfig config = make_program_config("counter.c", "");
  ProgramVSwitch vswitch(config);
  const ConfigPointer logged = compile_config(config).value();
  vswitch.pipeline.install_config(logged);
  EXPECT_EQ(vswitch.run_command({})[0], 1);
  for (const char* file : {"byte_counter.c", "counter.c"}) {
    const ConfigPointer compiled = compile_config(make_program_config(file, "")).value();
    const LoadedProgram& program = *find_loaded_program(*compiled);
    program.machine_code = vswitch.compiler.compile_code(*program.code).value();
    share_machine_code(*compiled, *logged);
    vswitch.run_command({});
  }
  EXPECT_THAT(vswitch.read_counters(), Contains(Pair("run interpreted", 2)));
  EXPECT_THAT(vswitch.read_counters(), Contains(Pair("totals.packets", 3)));
}

// Each shard has another clock, and splits and merges follow each other all the time.
TEST(ProgramShards, CountsAndTimesEqualThoseOfOneShard) {
  constexpr int64_t kSourceCount = 300;
  constexpr int64_t kRoundCount = 20;
  for (const uint32_t shard_count : {2, 5, 16}) {
    SCOPED_TRACE(shard_count);
    TestVSwitch vswitch{.shard_count = shard_count, .has_transfers = true};
    ASSERT_EQ(vswitch.pipeline.apply_config(
                  make_program_config("counter.c", "", "shard_key: SHARD_KEY_INSIDE_ADDRESS")),
              absl::OkStatus());
    for (int64_t round = 1; round <= kRoundCount; ++round) {
      for (int64_t source = 0; source < kSourceCount; ++source) {
        ByteVector frame = build_command(
            {}, "10.0." + std::to_string(source / 256) + "." + std::to_string(source % 256));
        const MutableBytes view = frame;
        const auto outputs = vswitch.pipeline.process_frames(kInside, {&view, 1}, vswitch.clock);
        ASSERT_EQ(outputs.size(), 1);
        const Words words = read_words(outputs[0].frame);
        ASSERT_EQ(words[0], round);
        ASSERT_TRUE(round == 1 || words[1] == (kSourceCount * 1ms) / 1ns) << words[1];
        vswitch.advance_clock(1ms);
      }
    }
    vswitch.pipeline.finish_transfer();
    google::protobuf::RepeatedPtrField<proto::FunctionStatistics> statistics;
    vswitch.pipeline.read_statistics(statistics);
    EXPECT_EQ(statistics[0].counters().at("totals.packets"), kSourceCount * kRoundCount);
    EXPECT_EQ(statistics[0].flow_count(), kSourceCount);
  }
}

// The estimate of the offset between two shards' clocks may be too high.
TEST(ProgramShards, TheTimeOfABucketDoesNotDecreaseInATransfer) {
  HeapPageAllocator allocator;
  StateStore source(allocator);
  StateStore target(allocator);
  const Time former_time = ProgramClock(source, 1).read_time(10s, 7);
  const RawTable& table = *source.find_table({1, kFirstAuxiliaryTableIndex});
  ProgramClock clock(target, 1);
  table.scan_entries(0, 1, [&](Slot, const uint8_t* stored) {
    ByteVector entry(stored, stored + table.get_entry_size());
    ProgramClock::import_entry(entry.data(), {.clock = 500s, .offset = 491s});
    target.find_table(table.get_id())->write_entry(entry.data());
  });
  EXPECT_EQ(clock.read_time(500s, 7), former_time);
  EXPECT_EQ(clock.read_time(503s, 7), former_time + 2s);
}

TEST(ProgramShards, RefusalsNameTheirCause) {
  const auto derive_error = [](const proto::VSwitchConfig& config) {
    proto::Steering steering;
    return derive_steering(config.functions(), 2, steering).value_or(FunctionError{}).message;
  };
  const std::string key = "shard_key: SHARD_KEY_ADDRESS_PAIR";
  EXPECT_THAT(derive_error(make_program_config("counter.c", "")), HasSubstr("needs a `shard_key`"));
  EXPECT_THAT(derive_error(make_program_config("commands.c", "access_map", key)),
              HasSubstr("cannot share the array array"));
  proto::VSwitchConfig config = make_program_config("counter.c", "", key);
  EXPECT_EQ(derive_error(config), "");
  config.add_functions()->mutable_meter();
  EXPECT_THAT(derive_error(config), HasSubstr("only function of a sharded vswitch"));
}

}  // namespace
}  // namespace zinnia::function_test
