#include <gmock/gmock.h>
#include <netinet/udp.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <thread>

#include "lab/proc_files.h"
#include "lab/process.h"
#include "lab/proxy.h"
#include "lab/scenario.h"
#include "lab/wait.h"

namespace zinnia::lab::network_test {
namespace {

namespace asio = boost::asio;

const NetworkPath kForward{"a", "b", proto::CHANNEL_TUNNEL};
const NetworkPath kReverse{"b", "a", proto::CHANNEL_TUNNEL};
const asio::ip::address_v4 kLoopback = asio::ip::address_v4::loopback();

Address make_address(uint16_t port) { return Address::from_parts(kLoopback.to_uint(), port); }

class NetworkTest : public ::testing::Test {
 protected:
  // Each datagram has 1,000 bytes with its headers.
  std::vector<NetworkModel::Arrival> schedule_datagrams(const NetworkPath& path, size_t count) {
    std::vector<NetworkModel::Arrival> arrivals;
    model.schedule_datagrams(path, count * 972, 972, 1s, arrivals);
    return arrivals;
  }

  NetworkModel model{1};
  proto::Impairment impairment;
  asio::io_context context;
};

TEST_F(NetworkTest, APartitionBlocksOnlyItsDirectionAndChannel) {
  const auto id =
      model.add_rule({.sources = {"a", "c"}, .channels = {kForward.channel}, .is_blocked = true});
  EXPECT_TRUE(schedule_datagrams(kForward, 1).empty());
  EXPECT_FALSE(model.is_blocked(kReverse));
  EXPECT_FALSE(model.is_blocked({"a", "c", proto::CHANNEL_TUNNEL}));
  EXPECT_FALSE(model.is_blocked({"a", "b", proto::CHANNEL_CONTROL}));
  model.remove_rule(id);
  EXPECT_FALSE(model.is_blocked(kForward));
  model.partition_nodes({"a"});
  EXPECT_TRUE(model.is_blocked(kReverse));
}

TEST_F(NetworkTest, ABottleneckSpacesDatagramsAndDropsThoseAboveItsQueue) {
  impairment.set_bits_per_s(8'000'000);
  impairment.set_queue_ms(9.5);
  impairment.set_delay_ms(20);
  model.add_rule({.sources = {"a"}, .is_symmetric = true, .impairment = impairment});
  const auto arrivals = schedule_datagrams(kForward, 50);
  ASSERT_EQ(arrivals.size(), 10);
  EXPECT_NEAR(to_seconds(arrivals.front().time), 1.021, 1e-6);
  EXPECT_NEAR(to_seconds(arrivals.back().time), 1.030, 1e-6);
  EXPECT_EQ(schedule_datagrams(kReverse, 50).size(), 10);
}

TEST_F(NetworkTest, AnMtuDropsOnlyTheLargerDatagramsOfAnAggregate) {
  impairment.set_mtu(1000);
  model.add_rule({.impairment = impairment});
  EXPECT_EQ(schedule_datagrams(kForward, 2).size(), 2);
  std::vector<NetworkModel::Arrival> arrivals;
  model.schedule_datagrams(kForward, 2 * 973 + 10, 973, 1s, arrivals);
  ASSERT_EQ(arrivals.size(), 1);
  EXPECT_EQ(arrivals[0].index, 2);
}

TEST_F(NetworkTest, OnlyThePathsThatALinkOrAnEventCanAffectHaveProxies) {
  const auto scenario = parse_scenario(R"(
topology:
  sites: [{name: site, count: 5, machines: [{name: host, switches: [{name: s}]}]}]
  links: [{sites: [site1, site2], rtt_ms: 1}]
events: [{partition: {target: {name: s3}, peers: {name: s4}}}]
)",
                                       "test.yaml");
  ASSERT_TRUE(scenario.ok()) << scenario.status();
  EXPECT_THAT(scenario->network.proxied_nodes,
              testing::ElementsAre(
                  testing::Pair(proto::CHANNEL_TUNNEL, NodeNames{"s1", "s2", "s3", "s4"})));
}

TEST_F(NetworkTest, LossDuplicationAndReorderingHaveTheirProbabilities) {
  impairment.set_loss(0.5);
  impairment.set_duplication(0.2);
  impairment.set_reordering(0.1);
  model.add_rule({.impairment = impairment});
  const auto arrivals = schedule_datagrams(kForward, 100'000);
  EXPECT_NEAR(arrivals.size(), 60'000, 1000);
  EXPECT_NEAR(std::ranges::count(arrivals, 1002ms, &NetworkModel::Arrival::time), 6000, 400);
}

TEST_F(NetworkTest, TheUdpProxyDelaysAnAggregateAndKeepsItsDatagrams) {
  asio::ip::udp::socket sender(context, {kLoopback, 0});
  asio::ip::udp::socket receiver(context, {kLoopback, 0});
  impairment.set_delay_ms(30);
  model.add_rule({.impairment = impairment});
  UdpProxy proxy(model, {});
  proxy.add_source("a", make_address(sender.local_endpoint().port()));
  const Address address = *proxy.add_route("b", make_address(receiver.local_endpoint().port()));
  const int segment_size = 2;
  setsockopt(sender.native_handle(), SOL_UDP, UDP_SEGMENT, &segment_size, sizeof(segment_size));
  const Time start = read_clock();
  sender.send_to(asio::buffer("aabbc", 5), {kLoopback, address.get_port()});
  for (const char* expected : {"aa", "bb", "c"}) {
    std::string datagram(10, 0);
    datagram.resize(receiver.receive(asio::buffer(datagram)));
    EXPECT_EQ(datagram, expected);
  }
  EXPECT_GE(read_clock() - start, 30ms);
}

TEST_F(NetworkTest, TheTcpProxyIdentifiesItsClientAndHoldsDataDuringAPartition) {
  asio::ip::tcp::acceptor acceptor(context, {kLoopback, 0});
  TcpProxy proxy(model, {},
                 [](uint32_t inode) { return holds_socket(getpid(), inode) ? "a" : "other"; });
  const Address address = *proxy.add_route({"", "b", proto::CHANNEL_STORE},
                                           make_address(acceptor.local_endpoint().port()));
  asio::ip::tcp::socket client(context);
  client.connect({kLoopback, address.get_port()});
  asio::ip::tcp::socket server = acceptor.accept();
  const auto id = model.partition_nodes({"a"}, {"b"});
  asio::write(client, asio::buffer("held", 4));
  client.close();
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(server.available(), 0);
  model.remove_rule(id);
  std::string received;
  boost::system::error_code error;
  asio::read(server, asio::dynamic_buffer(received), error);
  EXPECT_EQ(received, "held");
  EXPECT_EQ(error, asio::error::eof);
}

}  // namespace
}  // namespace zinnia::lab::network_test
