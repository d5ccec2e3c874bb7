// FN-540: a NAT that started empty under a new name would reuse the ports of its former mappings.

#include "reconciler/shards_fixture.h"

namespace zinnia::testing::renamed_nat_test {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class RenamedNatTest : public ShardsTest {
 protected:
  // The name and the pool of each NAT.
  using Nats = std::vector<std::pair<std::string, std::string>>;

  static proto::SliceSpec make_nat_spec(const Nats& nats) {
    proto::SliceSpec spec = make_spec();
    spec.mutable_vswitches(0)->clear_functions();
    for (const auto& [name, pool] : nats) {
      proto::FunctionSpec& function = *spec.mutable_vswitches(0)->add_functions();
      function.set_name(name);
      function.mutable_nat()->add_pool(pool);
    }
    return spec;
  }

  // Returns the discarded functions.
  std::vector<std::string> apply_nats(const Nats& nats) {
    const ApiResponse response = send_request(ApplySliceRequest{.spec = make_nat_spec(nats)});
    EXPECT_EQ(response.status, absl::OkStatus());
    run_for(1s);
    const auto& names = std::get<proto::ApplyReply>(response.body).discarded_functions();
    return {names.begin(), names.end()};
  }

  // After a restore of an older backup, renames a NAT with `entry_count` pool entries, and keeps
  // only the last one. Returns the discarded functions.
  std::vector<std::string> rename_after_restore(int entry_count) {
    proto::SliceSpec spec = make_nat_spec({{"a", "203.0.113.1"}});
    create_slice(spec);
    const FakeStore backup = store;
    for (int host = 2; host <= entry_count; ++host) {
      spec.mutable_vswitches(0)->mutable_functions(0)->mutable_nat()->add_pool(
          fmt::format("203.0.113.{}", host));
    }
    EXPECT_EQ(send_request(ApplySliceRequest{.spec = spec}).status, absl::OkStatus());
    run_for(1s);
    for (auto& [name, fake] : switches) {
      fake.returns_keys = true;
    }
    store = backup;
    store.generation = 1'800'000'000;
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    run_for(5s);
    return apply_nats({{"b", fmt::format("203.0.113.{}", entry_count)}});
  }

  std::vector<uint64_t> list_function_ids() const {
    std::vector<uint64_t> ids;
    const proto::SliceRecord slice = read_slice();
    for (const proto::FunctionSpec& function : slice.vswitches(0).config().functions()) {
      ids.push_back(function.id());
    }
    return ids;
  }
};

TEST_F(RenamedNatTest, KeepsItsIdIfItKeepsAPoolAddress) {
  create_slice(make_nat_spec({{"a", "203.0.113.0/24"}}));
  EXPECT_THAT(apply_nats({{"b", "203.0.113.255"}}), IsEmpty());
  EXPECT_THAT(list_function_ids(), ElementsAre(1));
  EXPECT_THAT(apply_nats({{"c", "203.0.113.254"}}), ElementsAre("v0/b"));
  EXPECT_THAT(list_function_ids(), ElementsAre(2));
}

TEST_F(RenamedNatTest, SeveralAreMatchedByTheirPools) {
  create_slice(make_nat_spec({{"a", "203.0.113.1"}, {"b", "203.0.113.2"}}));
  EXPECT_THAT(apply_nats({{"c", "203.0.113.2"}, {"d", "203.0.113.1"}}), IsEmpty());
  EXPECT_THAT(list_function_ids(), ElementsAre(2, 1));
}

// FN-1403
TEST_F(RenamedNatTest, ALaterPoolEntryCountsAfterARestore) {
  EXPECT_THAT(rename_after_restore(32), IsEmpty());
}

// An outline omits further entries. RestoredNatTest shows that the new NAT avoids the former ports.
TEST_F(RenamedNatTest, APoolEntryBeyond32StartsANewNatAndApplySaysSo) {
  EXPECT_THAT(rename_after_restore(33), ElementsAre("v0/a"));
}

TEST_F(RenamedNatTest, NoIdIsAssignedTwice) {
  create_slice(make_nat_spec({{"a", "203.0.113.0/24"}}));
  apply_nats({{"b", "203.0.113.1"}, {"a", "203.0.113.2"}});
  EXPECT_THAT(list_function_ids(), ElementsAre(2, 1));
  apply_nats({{"c", "203.0.113.0/24"}});
  EXPECT_THAT(list_function_ids(), ElementsAre(2));
  apply_nats({{"d", "203.0.113.1"}, {"e", "203.0.113.2"}});
  EXPECT_THAT(list_function_ids(), ElementsAre(2, 3));
}

}  // namespace
}  // namespace zinnia::testing::renamed_nat_test
