// The drain before a change of the gateway waits for what closing the port would discard.
#include <gtest/gtest.h>

#include "gateway/test_gateway.h"

namespace zinnia::port_backlog_test {
namespace {

class PortBacklogTest : public testing::Test, public TestGateway {
 protected:
  PortBacklogTest() : TestGateway(false) {}

  void stop_link(const std::string& listen_address) {
    update.mutable_spec()->mutable_stream()->set_listen(listen_address);
    publish_update();
    proto::LinkClosure closure;
    closure.set_link_id(update.port().link_id());
    closure.set_next_peer_generation(2);
    closure.set_drain_id(7);
    closure.set_stops_input(true);
    attachment->handle_link_closure(closure, network.now);
  }
  bool is_drained() {
    run_network();
    return attachment->build_status().link_drains(0).is_drained();
  }

  size_t backlog_size = 100'000;

 private:
  PortState get_port_state(EndpointId) const override {
    return {.client_serial = 1, .backlog_size = backlog_size};
  }
};

TEST_F(PortBacklogTest, WaitsForTheSendBufferOfATcpClient) {
  stop_link("127.0.0.1:7000");
  EXPECT_FALSE(is_drained());
  backlog_size = 0;
  EXPECT_TRUE(is_drained());
}

TEST_F(PortBacklogTest, DoesNotWaitForAUnixClient) {
  stop_link("unix:/run/lan");
  EXPECT_TRUE(is_drained());
}

}  // namespace
}  // namespace zinnia::port_backlog_test
