#include "reconciler/claims_fixture.h"

namespace zinnia::testing::default_address_test {
namespace {

using DefaultAddressTest = ClaimsFixture;

TEST_F(DefaultAddressTest, AnExplicitDefaultOfAVxlanAddressChangesNothing) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw1'", kVni), absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  const uint64_t generation = read_slice().generation();
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw1'",
                        "vxlan { vni: 100 remote: '172.16.0.2:4789' listen: '0.0.0.0:4789' }"),
            absl::OkStatus());
  EXPECT_EQ(read_slice().generation(), generation);
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw1'", "vxlan { vni: 100 remote: '172.16.0.2:4790' }"),
            absl::OkStatus());
  EXPECT_EQ(read_slice().spec().attachments(0).vxlan().remote(), "172.16.0.2:4790");
}

TEST_F(DefaultAddressTest, AnotherNotationOfASocketPathChangesNothing) {
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw1'", kSocket), absl::OkStatus());
  ASSERT_TRUE(wait_for_health(proto::HEALTH_PROTECTED));
  const uint64_t generation = read_slice().generation();
  ASSERT_EQ(apply_slice("acme", "gateway: 'gw1'", "stream { listen: 'unix:/run/.//shared' }"),
            absl::OkStatus());
  EXPECT_EQ(read_slice().generation(), generation);
}

}  // namespace
}  // namespace zinnia::testing::default_address_test
