#include <fmt/format.h>

#include "reconciler/fake_cluster.h"

namespace zinnia::testing::request_queue_test {
namespace {

class RequestQueueTest : public FakeCluster {};

// A chain of routers with 63 parallel links between neighbors.
void add_parallel_links(proto::SliceSpec& spec) {
  spec.clear_links();
  for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
    vswitch.clear_functions();
    vswitch.add_functions();
  }
  const auto add_port = [&](int index) {
    proto::RouterSpec& router =
        *spec.mutable_vswitches(index)->mutable_functions(0)->mutable_router();
    const std::string name = fmt::format("p{}", router.ports_size());
    router.add_ports()->set_name(name);
    return fmt::format("v{}.{}", index, name);
  };
  const auto add_link = [&](const std::string& from, const std::string& to) {
    proto::LinkSpec& link = *spec.add_links();
    link.set_from(from);
    link.set_to(to);
  };
  add_link("lan", add_port(0));
  add_link("wan", add_port(spec.vswitches_size() - 1));
  for (int index = 0; index < 63 * (spec.vswitches_size() - 1); ++index) {
    add_link(add_port(index / 63), add_port((index / 63) + 1));
  }
}

TEST_F(RequestQueueTest, ReservesIdsForASliceThatNeedsMoreThanAreLeft) {
  for (auto& [name, fake] : switches) {
    fake.is_running = false;
  }
  for (int index = 0; index < 6; ++index) {
    proto::SliceSpec spec = make_spec(34, fmt::format("t{}", index));
    add_parallel_links(spec);
    ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
  }
}

TEST_F(RequestQueueTest, ARequestOutlastsItsTimeoutBehindOthersThatCommit) {
  tick = 100ms;
  for (RequestId id = 1'000'000; id < 1'000'040; ++id) {
    get_core().handle_request(id, ApplySliceRequest{make_spec(1, fmt::format("t{}", id))}, now);
  }
  get_core().handle_request(2'000'000, ApplySliceRequest{make_spec()}, now);
  EXPECT_TRUE(run_until([&] { return get_core().get_slice("acme").ok(); }));
}

TEST_F(RequestQueueTest, ADryRunShowsTheAttachmentsThatTheUpdateGives) {
  create_slice();
  proto::SliceSpec spec = make_spec();
  spec.mutable_attachments(0)->set_gateway("gw2");
  const auto get_reply = [&](bool dry_run) {
    return std::get<proto::ApplyReply>(send_request(ApplySliceRequest{spec, dry_run}).body)
        .DebugString();
  };
  const std::string planned = get_reply(true);
  EXPECT_EQ(planned, get_reply(false));
}

}  // namespace
}  // namespace zinnia::testing::request_queue_test
