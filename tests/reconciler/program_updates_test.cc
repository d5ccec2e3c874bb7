// The IDs that the controller gives to the maps of a tenant's program.
#include <google/protobuf/text_format.h>

#include "bpf/module.h"
#include "reconciler/fake_cluster.h"

namespace zinnia::testing::program_updates_test {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

const std::string kKey = "max_entries: 9 key {size: 4 fields {size: 4}} ";
const std::string kValue = "value {size: 8 fields {name: 'a' size: 4}}";
const std::string kLongerKey = "max_entries: 9 key {size: 8 fields {size: 4}} ";
const std::string kArrayValue = "kind: KIND_ARRAY " + kValue;
const std::string kLongerValue =
    "value {size: 12 fields {name: 'a' size: 4} fields {name: 'b' offset: 8 size: 4}}";

std::string declare_table(const std::string& name, const std::string& fields = kKey + kValue) {
  return "tables {name: '" + name + "' " + fields + "} ";
}

class ProgramUpdatesTest : public FakeCluster {
 protected:
  using FakeCluster::FakeCluster;

  proto::SliceSpec make_program_spec(const std::string& tables, const std::string& settings = "") {
    proto::ProgramModule module;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(tables, &module));
    const bpf::Instruction exit_instruction{bpf::kExitOpcode};
    module.set_instructions(&exit_instruction, sizeof(exit_instruction));
    proto::SliceSpec spec = make_spec();
    spec.mutable_limits()->set_program_cpu(0.5);
    proto::ProgramSpec& program =
        *spec.mutable_vswitches(0)->mutable_functions(0)->mutable_program();
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(settings, &program));
    program.set_module(bpf::encode_module(module));
    return spec;
  }
  absl::Status apply_program(const std::string& tables, const std::string& settings = "") {
    return send_request(ApplySliceRequest{make_program_spec(tables, settings)}).status;
  }
  proto::ProgramSpec read_program() {
    return read_slice().vswitches(0).config().functions(0).program();
  }
};

TEST_F(ProgramUpdatesTest, AMapKeepsItsIdWithItsNameAndGeneration) {
  const std::string capacity = "tables {name: 'x' value_capacity: 16} ";
  create_slice(make_program_spec(declare_table("x") + declare_table("y"), capacity));
  const proto::ProgramSpec first = read_program();
  EXPECT_THAT(first.table_ids(), ElementsAre(2, 3));
  const std::string longer = declare_table("x", kKey + kLongerValue);
  ASSERT_EQ(apply_program(declare_table("z") + longer, capacity), absl::OkStatus());
  EXPECT_THAT(read_program().table_ids(), ElementsAre(4, 2));
  ASSERT_EQ(apply_program(declare_table("y") + longer, "tables {name: 'x' generation: 1}"),
            absl::OkStatus());
  EXPECT_THAT(read_program().table_ids(), ElementsAre(5, 6));
  EXPECT_THAT(read_program().secret(), ElementsAre(first.secret(0), first.secret(1)));
  EXPECT_TRUE(read_slice().spec().vswitches(0).functions(0).program().secret().empty());
}

TEST_F(ProgramUpdatesTest, AnUpdateThatWouldReinterpretEntriesIsRefused) {
  const std::string table = declare_table("x");
  create_slice(make_program_spec(table));
  for (const auto& [tables, settings, cause] :
       std::vector<std::tuple<std::string, std::string, std::string>>{
           {declare_table("x", kKey + kLongerValue), "", "changes the size of its value"},
           {declare_table("x", kKey + "value {size: 8 fields {name: 'b' size: 4}}"), "",
            "changes its value"},
           // The former program may have written its padding.
           {declare_table("x", kKey + "value {size: 8 fields {name: 'a' size: 4} "
                                      "fields {name: 'b' offset: 4 size: 4}}"),
            "", "changes its value"},
           {declare_table("x", kLongerKey + kValue), "", "changes its key"},
           {declare_table("x", kKey + kArrayValue), "", "changes its type"},
           {table, "tables {name: 'x' idle_timeout_s: 1}", "gains or loses its idle timeout"},
           {table, "tables {name: 'x' entries {key: '00:00:00:00' value: '00:00:00:00'}}",
            "gains or loses `entries`"},
           {table, "shard_key: SHARD_KEY_ADDRESS_PAIR", "gets another `shard_key`"}}) {
    EXPECT_THAT(apply_program(tables, settings).ToString(), HasSubstr("map x " + cause));
  }
  EXPECT_THAT(read_program().table_ids(), ElementsAre(2));
}

TEST_F(ProgramUpdatesTest, ARestoredStoreAdoptsTheRunningIdsAndSecret) {
  create_slice(make_spec());
  const FakeStore backup = store;
  const std::string tables = declare_table("x") + declare_table("y");
  ASSERT_EQ(apply_program(tables), absl::OkStatus());
  run_for(1s);
  const proto::ProgramSpec running = read_program();
  for (auto& [name, fake] : switches) {
    fake.returns_keys = true;
  }
  store = backup;
  store.generation = 1'800'000'000;
  for (size_t index = 0; index < replicas.size(); ++index) {
    start_replica(index);
  }
  run_for(5s);
  EXPECT_THAT(apply_program(declare_table("x", kKey + kLongerValue)).ToString(),
              HasSubstr("map x changes"));
  ASSERT_EQ(apply_program(tables), absl::OkStatus());
  EXPECT_EQ(read_program().DebugString(), running.DebugString());
}

class UnfinalizedProgramTest : public ProgramUpdatesTest {
 protected:
  UnfinalizedProgramTest() : ProgramUpdatesTest(kMinFeatureLevel) {}
};

TEST_F(UnfinalizedProgramTest, AProgramNeedsLevel5) {
  EXPECT_THAT(apply_program("").ToString(), HasSubstr("a limit for programs"));
  ASSERT_EQ(send_request(FinalizeUpgradeRequest{}).status, absl::OkStatus());
  EXPECT_EQ(apply_program(""), absl::OkStatus());
}

}  // namespace
}  // namespace zinnia::testing::program_updates_test
