// The totals between sites that a move's capacity proof gets.

#include "reconciler/sites_fixture.h"

namespace zinnia::testing::site_traffic_test {
namespace {

using SiteTrafficTest = SitesTest;

TEST_F(SiteTrafficTest, TotalsIncludeTheLanesOfAnotherSlice) {
  start_site("west");
  run_for(3s);
  std::map<std::string, uint64_t> vswitch_ids;
  for (const char* name : {"acme", "beta"}) {
    proto::SliceSpec spec = make_spec(1, name);
    proto::AttachmentSpec& lan = *spec.mutable_attachments(0);
    lan.clear_gateway();
    lan.set_site("east");
    lan.set_all_active(true);
    lan.mutable_stream()->set_listen(fmt::format("unix:/run/{}-{{gateway}}", name));
    ASSERT_EQ(send_request(ApplySliceRequest{spec}).status, absl::OkStatus());
    run_for(1s);
    vswitch_ids[name] = get_core().get_slice(name)->vswitches(0).id();
  }
  expect_success("move { slice: 'beta' to: 'west1' backups: 'west2' backups: 'west3' }");

  // Each of the two lanes of each slice sends 1,000 bytes/s.
  for (const auto& [name, primary] : {std::pair("acme", "s1"), std::pair("beta", "west1")}) {
    proto::SwitchMessage message;
    message.mutable_load()->set_time_ns(now.count());
    proto::EndpointStatistics& endpoint = *message.mutable_load()->add_endpoints();
    endpoint.set_endpoint_id(vswitch_ids[name]);
    for (const auto& [id, update] : switches["gw1"].attachments) {
      for (const proto::EndpointGroup::Member& lane : update.lanes().members()) {
        if (update.slice_name() == name) {
          proto::VSwitchTraffic::Link& link = *endpoint.mutable_traffic()->add_links();
          link.set_peer_id(lane.endpoint_id());
          link.set_input_bytes_per_s(1000);
        }
      }
    }
    for (const auto& [index, connection] : switches[primary].connections) {
      replicas[index].core->handle_switch_message(connection, message, now);
    }
  }
  records_messages = true;
  set_copies_finish(false);
  start_operation(
      parse_request("move { slice: 'acme' to: 'west2' backups: 'west1' backups: 'west3' }"));
  run_for(200ms);

  proto::ControllerMessage received;
  ASSERT_TRUE(received.ParseFromString(switches["s1"].received_bytes));
  std::map<uint64_t, uint64_t> rates_by_sender;
  for (const proto::SiteTraffic& entry : received.vswitches().rbegin()->site_traffic()) {
    rates_by_sender[entry.from_address()] = entry.present_bytes_per_s();
  }
  EXPECT_EQ(rates_by_sender[switches["gw1"].hello.address()], 2000);
  EXPECT_EQ(rates_by_sender[switches["gw2"].hello.address()], 2000);
}

}  // namespace
}  // namespace zinnia::testing::site_traffic_test
