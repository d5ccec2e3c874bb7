#include <google/protobuf/text_format.h>

#include "reconciler/shards_fixture.h"

namespace zinnia::testing::static_mapping_update_test {
namespace {

// Gives the first vswitch a NAT with 16 static mappings to 10.0.`subnet`.0/24, and a meter.
proto::SliceSpec set_functions(proto::SliceSpec spec, int subnet, bool is_meter_last) {
  std::string nat = "functions {name: 'nat' nat {pool: '203.0.113.0/30' ";
  for (int host = 1; host <= 16; ++host) {
    nat += fmt::format(
        "static_mappings {{protocol: 'udp' inside: '10.0.{0}.{1}:53' outside: '203.0.113.1:{1}'}} ",
        subnet, host);
  }
  nat += "}} ";
  const std::string meter = "functions {name: 'meter' meter {}} ";
  spec.mutable_vswitches(0)->clear_functions();
  EXPECT_TRUE(google::protobuf::TextFormat::MergeFromString(
      is_meter_last ? nat + meter : meter + nat, spec.mutable_vswitches(0)));
  return spec;
}

TEST_F(ShardsTest, AStaticMappingKeepsItsBucketWhileAMeterFollowsItsNat) {
  create_slice(set_functions(make_sharded_spec(), 1, true));
  EXPECT_THAT(apply_spec(set_functions(make_sharded_spec(), 2, true)),
              HasSubstr("nat.static_mappings: the new inside host of 203.0.113.1:"));
  EXPECT_EQ(apply_spec(set_functions(make_sharded_spec(), 1, false)), "");
  EXPECT_EQ(apply_spec(set_functions(make_sharded_spec(), 2, false)), "");
}

TEST_F(ShardsTest, AStaticMappingOfASingleShardMayGetAnyHost) {
  create_slice(set_functions(make_sharded_spec({1}), 1, true));
  EXPECT_EQ(apply_spec(set_functions(make_sharded_spec({1}), 2, true)), "");
}

}  // namespace
}  // namespace zinnia::testing::static_mapping_update_test
