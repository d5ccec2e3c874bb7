#pragma once

#include "reconciler/fleet_fixture.h"

namespace zinnia::testing {

using ::testing::AllOf;
using ::testing::Not;

inline constexpr const char* kSocket = R"(stream { listen: "unix:/run/shared" })";
inline constexpr const char* kOtherSocket = R"(stream { listen: "unix:/run/other" })";
inline constexpr const char* kVni = R"(vxlan { vni: 100 remote: "172.16.0.2" })";

class ClaimsFixture : public FleetTest {
 protected:
  explicit ClaimsFixture(FeatureLevel level = kMaxFeatureLevel) : FleetTest(level) {
    start_switch("gw3");
    start_switch("gw4");
    run_for(1s);
  }

  // `gateways` and `port` are fields of attachment lan, in the protobuf text format.
  absl::Status apply_slice(const std::string& name, const std::string& gateways,
                           const std::string& port) {
    proto::SliceSpec spec = make_spec(1, name);
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(
        fmt::format("name: 'lan' {} {}", gateways, port), spec.mutable_attachments(0)));
    return send_request(ApplySliceRequest{spec}).status;
  }
  void restart_replicas() {
    for (size_t index = 0; index < replicas.size(); ++index) {
      start_replica(index);
    }
    run_for(5s);
  }
};

}  // namespace zinnia::testing
