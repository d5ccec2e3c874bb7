#include "reconciler/slices/cycle_ports.h"

#include <fmt/format.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::cycle_ports_test {
namespace {

using ::testing::ElementsAre;

// The indexes of the vswitches at the ends of each link.
using Links = std::vector<std::pair<int, int>>;

// Whether some traffic makes the pins of `slice` wait for each other.
bool has_pin_cycle(const proto::SliceRecord& slice) {
  // The ports whose input may still be pinned.
  std::map<const proto::Port*, const proto::VSwitchConfig*> inputs;
  for (const auto& entry : slice.vswitches()) {
    for (const proto::Port& port : entry.config().ports()) {
      inputs[&port] = &entry.config();
    }
  }
  const auto is_freed = [&](const auto& input) {
    return std::ranges::all_of(input.second->ports(), [&](const proto::Port& output) {
      return &output == input.first || (output.closes_cycle() && input.first->closes_cycle()) ||
             std::ranges::none_of(inputs, [&](const auto& next) {
               return next.first != &output && next.first->link_id() == output.link_id();
             });
    });
  };
  while (std::erase_if(inputs, is_freed) > 0) {
  }
  return !inputs.empty();
}

class CyclePortsTest : public FakeCluster {
 protected:
  // Routers, of which v0 has both attachments.
  static proto::SliceSpec make_mesh(int vswitch_count, const Links& links) {
    proto::SliceSpec spec = make_spec(vswitch_count);
    spec.clear_links();
    for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
      vswitch.clear_functions();
      vswitch.add_functions()->mutable_router();
    }
    const auto add_port = [&](int index) {
      auto& router = *spec.mutable_vswitches(index)->mutable_functions(0)->mutable_router();
      const std::string name = fmt::format("p{}", router.ports_size());
      router.add_ports()->set_name(name);
      return fmt::format("v{}.{}", index, name);
    };
    const auto add_link = [&](const std::string& from, int to_index) {
      proto::LinkSpec& link = *spec.add_links();
      link.set_from(from);
      link.set_to(add_port(to_index));
    };
    for (const proto::AttachmentSpec& attachment : spec.attachments()) {
      add_link(attachment.name(), 0);
    }
    for (const auto& [from_index, to_index] : links) {
      add_link(add_port(from_index), to_index);
    }
    return spec;
  }

  std::vector<std::string> list_marked_ports() const {
    std::vector<std::string> names;
    const proto::SliceRecord slice = read_slice();
    for (const auto& entry : slice.vswitches()) {
      for (const proto::Port& port : switches.at("s1").configs.at(entry.id()).ports()) {
        if (port.closes_cycle()) {
          names.push_back(entry.config().name() + "." + port.name());
        }
      }
    }
    return names;
  }

  void restart_controllers() {
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    run_for(8s);
  }

  // Leaves the store and the switches as release 0.2.0 does.
  void create_unmarked_ring() {
    create_slice(make_mesh(3, {{0, 1}, {1, 2}, {2, 0}}));
    const std::string key = fmt::format("{}slices/acme", kStateKeyPrefix);
    proto::StoreRecord record;
    ASSERT_TRUE(record.ParseFromString(store.entries.at(key).value.value_or("")));
    proto::SliceRecord::VSwitch& entry = *record.mutable_slice()->mutable_vswitches(0);
    reconciler::mark_cycle_ports({}, entry);
    store.commit_transaction({.writes = {{key, record.SerializeAsString()}}});
    for (const char* name : {"s1", "s2", "s3"}) {
      switches.at(name).configs.at(entry.id()) = entry.config();
    }
  }
};

TEST_F(CyclePortsTest, JoinedRingsHaveNoPinCycleAndNoMarkOnTheirBridge) {
  create_slice(make_mesh(7, {{1, 2}, {2, 3}, {3, 1}, {4, 5}, {5, 6}, {6, 4}, {1, 0}, {0, 4}}));
  EXPECT_FALSE(has_pin_cycle(read_slice()));
  EXPECT_THAT(list_marked_ports(), ElementsAre("v2.p0", "v2.p1", "v4.p0", "v4.p1"));
}

TEST_F(CyclePortsTest, RandomTopologiesHaveNoPinCycle) {
  constexpr int kVSwitchCount = 8;
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    Links links;
    for (int index = 1; index < kVSwitchCount; ++index) {
      links.emplace_back(index, random() % index);
    }
    const int extra_link_count = round % 5;
    for (int index = 0; index < extra_link_count; ++index) {
      const size_t from_index = random() % kVSwitchCount;
      links.emplace_back(from_index,
                         (from_index + 1 + random() % (kVSwitchCount - 1)) % kVSwitchCount);
    }
    SCOPED_TRACE(::testing::PrintToString(links));
    ASSERT_EQ(send_request(ApplySliceRequest{make_mesh(kVSwitchCount, links)}).status,
              absl::OkStatus());
    ASSERT_FALSE(has_pin_cycle(read_slice()));
    ASSERT_EQ(reconciler::find_cycle_ports(read_slice()).empty(), extra_link_count == 0);
  }
}

TEST_F(CyclePortsTest, RingOfAnEarlierReleaseIsMarkedWithoutAnUpdate) {
  create_unmarked_ring();
  restart_controllers();
  EXPECT_THAT(list_marked_ports(), ElementsAre("v0.p2", "v0.p3"));
  EXPECT_EQ(read_slice().generation(), 1);
  EXPECT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
}

// The parameter is whether the slice is updated after the backup.
class RestoredRingTest : public CyclePortsTest, public ::testing::WithParamInterface<bool> {};

TEST_P(RestoredRingTest, KeepsItsRunningConfiguration) {
  create_unmarked_ring();
  const FakeStore backup = store;
  restart_controllers();
  if (GetParam()) {
    create_slice(make_mesh(3, {{0, 1}, {1, 2}, {2, 0}, {0, 1}}));
  }
  const EndpointId id = read_slice().vswitches(0).id();
  const std::string expected_config = switches["s1"].configs[id].DebugString();
  store = backup;
  store.generation = 1'800'000'000;
  store.lossless_rebuild_count = 0;
  restart_controllers();
  EXPECT_EQ(switches["s1"].configs[id].DebugString(), expected_config);
  EXPECT_EQ(read_slice().vswitches(0).config().DebugString() != expected_config, GetParam());
  EXPECT_EQ(get_core().get_slice("acme")->health() != proto::HEALTH_PROTECTED, GetParam());
}

INSTANTIATE_TEST_SUITE_P(IsUpdated, RestoredRingTest, ::testing::Bool());

}  // namespace
}  // namespace zinnia::testing::cycle_ports_test
