// Every link has queues on shared switches, so a tenant cannot add any number of them.
#include <fmt/format.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::tenant_links_test {
namespace {

class TenantLinksTest : public FakeCluster {
 protected:
  // Two routers between the attachments, joined by `parallel_count` links.
  static proto::SliceSpec build_spec(int parallel_count) {
    proto::SliceSpec spec = make_spec();
    spec.clear_vswitches();
    spec.clear_links();
    const auto add_link = [&](const std::string& from, const std::string& to) {
      proto::LinkSpec& link = *spec.add_links();
      link.set_from(from);
      link.set_to(to);
    };
    for (const int side : {0, 1}) {
      proto::VSwitchSpec& vswitch = *spec.add_vswitches();
      vswitch.set_name(fmt::format("r{}", side));
      auto& router = *vswitch.add_functions()->mutable_router();
      router.add_ports()->set_name("edge");
      add_link(spec.attachments(side).name(), vswitch.name() + ".edge");
      for (int index = 0; index < parallel_count; ++index) {
        router.add_ports()->set_name(fmt::format("p{}", index));
      }
    }
    for (int index = 0; index < parallel_count; ++index) {
      add_link(fmt::format("r0.p{}", index), fmt::format("r1.p{}", index));
    }
    return spec;
  }

  std::string apply_as_tenant(int parallel_count) {
    return send_request(ApplySliceRequest{.spec = build_spec(parallel_count), .is_by_tenant = true})
        .status.ToString();
  }
};

TEST_F(TenantLinksTest, TenantGetsOneLinkPerEndpointOrWhatTheOperatorHasSet) {
  create_slice(build_spec(1));
  EXPECT_EQ(apply_as_tenant(2), "OK");
  EXPECT_THAT(apply_as_tenant(3), ::testing::HasSubstr("the number of links above 4"));
  ASSERT_EQ(send_request(ApplySliceRequest{build_spec(8)}).status, absl::OkStatus());
  EXPECT_THAT(apply_as_tenant(9), ::testing::HasSubstr("the number of links above 10"));
  EXPECT_EQ(apply_as_tenant(7), "OK");
}

}  // namespace
}  // namespace zinnia::testing::tenant_links_test
