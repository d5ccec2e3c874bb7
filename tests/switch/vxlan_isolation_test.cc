// Which attachment gets the datagrams of a socket that several share.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include "attachment/frames.h"
#include "gateway/port/vxlan/vxlan_port.h"
#include "gateway/port/vxlan/vxlan_queues.h"
#include "io/tunnel_socket.h"
#include "lab/address_range.h"
#include "transport/loop_runner.h"

namespace zinnia::vxlan_isolation_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kLoopback = 0x7f000001;

class VxlanIsolationTest : public testing::Test {
 protected:
  absl::StatusOr<std::unique_ptr<AttachmentPort>> create_port(
      uint32_t vni, Frames& received, const InheritedPort* inherited = nullptr) {
    proto::VxlanAttachment spec;
    spec.set_vni(vni);
    spec.set_remote(format_address(remote_.get_address()));
    spec.set_listen(format_address(listen_address_));
    const auto append_frames = [&received](Bytes records) {
      std::ranges::copy(split_records(records), std::back_inserter(received));
    };
    return create_vxlan_attachment(
        spec, context_, {.on_ingress = append_frames, .on_status_changed = [] {}}, inherited);
  }
  std::unique_ptr<AttachmentPort> open_port(uint32_t vni, Frames& received,
                                            const InheritedPort* inherited = nullptr) {
    return create_port(vni, received, inherited).value();
  }

  // Sends one datagram per VNI, all in one system call.
  void send_frame(const std::vector<uint8_t>& vnis, const ByteVector& frame) {
    ByteVector datagrams;
    for (const uint8_t vni : vnis) {
      append_bytes(datagrams, ByteVector{0x08, 0, 0, 0, 0, 0, vni, 0});
      append_bytes(datagrams, frame);
    }
    ASSERT_EQ(remote_.send_datagrams(listen_address_, datagrams, datagrams.size() / vnis.size()),
              0);
  }

  void dispatch_until(const std::function<bool()>& condition) {
    for (const Time deadline = read_clock() + kTestTimeout; !condition();) {
      ASSERT_LT(read_clock(), deadline);
      poller_.wait_for_events(10ms);
      poller_.dispatch_events();
    }
  }

  // Floods VNI 1, and returns whether the next frame of VNI 2 arrives.
  bool receives_frame_after_flood() {
    // 42 MB exceed the largest receive buffer.
    const ByteVector large_frame = build_frame({.payload_size = 1400});
    for (int count = 0; count < 750; ++count) {
      send_frame(std::vector<uint8_t>(40, 1), large_frame);
    }
    send_frame({2}, large_frame);
    dispatch_until([&] {
      send_frame({2}, second_frame_);
      return !blue_frames_.empty();
    });
    return blue_frames_.at(0) == large_frame;
  }

  Poller poller_;
  TaskQueue tasks_{poller_};
  AttachmentContext context_{poller_, tasks_};
  TunnelSocket remote_ = *TunnelSocket::open_socket(Address::from_parts(kLoopback, 0));
  std::unique_ptr<lab::AddressRange> addresses_ = lab::AddressRange::reserve_range().value();
  Address listen_address_ = parse_address(addresses_->allocate_address()).value();
  const ByteVector first_frame_ = build_frame({.payload_size = 10});
  const ByteVector second_frame_ = build_frame({.payload_size = 20});
  Frames red_frames_;
  Frames blue_frames_;
  Frames green_frames_;
};

TEST_F(VxlanIsolationTest, AReusedVniGetsNoFrameThatArrivedBeforeItsPortOpened) {
  const auto green = open_port(2, green_frames_);
  auto red = open_port(1, red_frames_);
  // More than one dispatch reads.
  for (int count = 0; count < 3; ++count) {
    send_frame(std::vector<uint8_t>(50, 1), first_frame_);
  }
  send_frame({2}, first_frame_);
  ASSERT_TRUE(poller_.wait_for_events(kTestTimeout));
  red.reset();
  const auto blue = open_port(1, blue_frames_);
  dispatch_until([&] { return blue->get_status().ok() && !green_frames_.empty(); });
  ASSERT_EQ(blue_frames_.size(), 0);

  send_frame({1}, second_frame_);
  dispatch_until([&] { return !blue_frames_.empty(); });
  EXPECT_THAT(blue_frames_, ElementsAre(second_frame_));
  EXPECT_THAT(green_frames_, ElementsAre(first_frame_));
  EXPECT_EQ(context_.drop_counts["vxlan_unknown_vni"], 150);
}

TEST_F(VxlanIsolationTest, APortOpensAlthoughItsSocketIsNeverEmpty) {
  const auto green = open_port(2, green_frames_);
  size_t sent_count = 0;
  const auto refill_socket = [&] {
    for (; sent_count < green_frames_.size() + 150; ++sent_count) {
      send_frame({2}, first_frame_);
    }
  };
  refill_socket();
  const auto blue = open_port(1, blue_frames_);
  dispatch_until([&] {
    refill_socket();
    return blue->get_status().ok();
  });
  dispatch_until([&] { return green_frames_.size() == sent_count; });
}

TEST_F(VxlanIsolationTest, AFloodOfOneVniDropsNoFrameOfAnother) {
  const auto red = open_port(1, red_frames_);
  const auto blue = open_port(2, blue_frames_);
  EXPECT_TRUE(receives_frame_after_flood());
}

class ManyVxlanPortsTest : public VxlanIsolationTest {
 protected:
  // Opens VNIs 1 and 2 last.
  void open_ports(uint32_t port_count) {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
    for (uint32_t vni = port_count; vni > 0; --vni) {
      ports_.push_back(open_port(vni, vni == 2 ? blue_frames_ : red_frames_));
      ports_.back()->take_send_sockets();
    }
  }

  std::vector<std::unique_ptr<AttachmentPort>> ports_;
};

TEST_F(ManyVxlanPortsTest, AFloodOfOneOfAThousandVnisDropsNoFrameOfAnother) {
  open_ports(1000);
  EXPECT_TRUE(receives_frame_after_flood());
}

TEST_F(ManyVxlanPortsTest, APortBeyondTheFiltersCapacityOpensOnlyAfterAnotherHasClosed) {
  open_ports(2043);
  EXPECT_THAT(std::string(create_port(5000, red_frames_).status().message()),
              testing::HasSubstr("no receive buffer of its own"));
  EXPECT_TRUE(receives_frame_after_flood());
  ports_.front().reset();
  EXPECT_EQ(create_port(5000, red_frames_).status(), absl::OkStatus());
}

// Release 0.2.0 passes on all sockets and their filter, but not which port has which socket.
TEST_F(VxlanIsolationTest, AnUpgradeAfterARollbackReusesSocketsAndKeepsTheOrder) {
  auto red = open_port(1, red_frames_);
  Frames expected;
  std::vector<size_t> socket_counts;
  for (int upgrade = 0; upgrade < 4; ++upgrade) {
    // More than one dispatch reads.
    for (int count = 0; count < 300; ++count) {
      send_frame({1}, expected.emplace_back(first_frame_));
    }
    proto::SavedPort saved;
    DescriptorList list;
    red->save_state(saved, list);
    saved.clear_receive_queue_index();
    std::vector<FileDescriptor> descriptors;
    for (const int descriptor : list.get_values()) {
      descriptors.emplace_back(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
    }
    socket_counts.push_back(descriptors.size());
    red.reset();
    const InheritedPort inherited{saved, descriptors};
    red = open_port(1, red_frames_, &inherited);
    red->set_socket_options();
    send_frame({1}, expected.emplace_back(second_frame_));
    dispatch_until([&] { return red_frames_.size() == expected.size(); });
  }
  EXPECT_TRUE(red_frames_ == expected);
  EXPECT_EQ(socket_counts.back(), socket_counts[1]);
}

// That happens in an upgrade after a rollback, if the filter has no room for all ports.
TEST_F(VxlanIsolationTest, APortThatLosesItsInheritedRuleChangesToASharedSocketInOrder) {
  Frames received;
  VxlanQueues queues(poller_, [&](VxlanQueues::Queue& queue) {
    queue.socket.receive_aggregates([&](Address /*source*/, Bytes datagram, size_t /*size*/) {
      received.emplace_back(datagram.begin() + kVxlanHeaderSize, datagram.end());
    });
    queue.drain_count += wait_until_readable(queue.socket.get_descriptor(), {}) ? 0 : 1;
  });
  constexpr uint32_t kSharedCount = VxlanQueues::kSharedQueueCount;
  auto sockets = *TunnelSocket::open_socket_group(listen_address_, kSharedCount + 1, 1);
  ASSERT_EQ(sockets.front().set_group_filter({{.code = BPF_RET | BPF_K, .k = kSharedCount}},
                                             kSharedCount),
            absl::OkStatus());
  send_frame({1, 1, 1}, first_frame_);
  ASSERT_TRUE(wait_until_readable(sockets.back().get_descriptor(), kTestTimeout));
  for (TunnelSocket& socket : sockets) {
    ASSERT_EQ(queues.add_socket(std::move(socket)), absl::OkStatus());
  }
  ASSERT_EQ(queues.assign_queues(std::vector<VxlanQueues::Key>{{kLoopback, 2}}), absl::OkStatus());
  send_frame({1}, second_frame_);
  dispatch_until([&] { return received.size() == 4; });
  EXPECT_EQ(received.back(), second_frame_);
}

TEST_F(VxlanIsolationTest, AnInheritedPortChangesToItsOwnSocketInOrder) {
  std::vector<FileDescriptor> descriptors;
  proto::SavedPort saved;
  const auto save_socket = [&](const TunnelSocket& socket) {
    saved.add_descriptors(descriptors.size());
    descriptors.emplace_back(fcntl(socket.get_descriptor().get_value(), F_DUPFD_CLOEXEC, 0));
  };
  while (descriptors.size() < kVxlanSourcePortCount) {
    save_socket(*TunnelSocket::open_send_socket(listen_address_.get_ip()));
  }
  const auto shared_sockets = *TunnelSocket::open_socket_group(listen_address_, 13, 1);
  std::ranges::for_each(shared_sockets, save_socket);
  // More than one dispatch reads.
  for (int count = 0; count < 3; ++count) {
    send_frame(std::vector<uint8_t>(50, 1), first_frame_);
  }
  const InheritedPort inherited{saved, descriptors};
  const auto red = open_port(1, red_frames_, &inherited);
  red->set_socket_options();
  send_frame({1}, second_frame_);
  dispatch_until([&] { return red_frames_.size() == 151; });
  EXPECT_EQ(red_frames_.back(), second_frame_);

  send_frame({1}, second_frame_);
  ASSERT_TRUE(poller_.wait_for_events(kTestTimeout));
  for (const TunnelSocket& socket : shared_sockets) {
    EXPECT_FALSE(wait_until_readable(socket.get_descriptor(), {}));
  }
}

// The predecessor resumes with the same sockets if the handover fails.
TEST_F(VxlanIsolationTest, AnInheritedPortSetsNoSocketOptionBeforeTheCommit) {
  const TunnelSocket socket = *TunnelSocket::open_socket(listen_address_);
  const int descriptor = socket.get_descriptor().get_value();
  const auto read_ip_option = [&](int name) {
    int value = -1;
    socklen_t size = sizeof(value);
    getsockopt(descriptor, IPPROTO_IP, name, &value, &size);
    return value;
  };
  std::vector<FileDescriptor> descriptors;
  proto::SavedPort saved;
  while (descriptors.size() <= kVxlanSourcePortCount) {
    saved.add_descriptors(descriptors.size());
    descriptors.emplace_back(fcntl(descriptor, F_DUPFD_CLOEXEC, 0));
  }
  const InheritedPort inherited{saved, descriptors};
  const auto port = open_port(1, red_frames_, &inherited);
  EXPECT_EQ(read_ip_option(IP_PKTINFO), 0);
  EXPECT_EQ(read_ip_option(IP_RECVERR), 0);
}

// Earlier releases set UDP_GRO, and a restart in place inherits their sockets.
TEST_F(VxlanIsolationTest, AnAggregateInAnInheritedSocketReachesOnlyItsFirstVni) {
  std::vector<FileDescriptor> descriptors;
  proto::SavedPort saved;
  const auto save_socket = [&](const TunnelSocket& socket) {
    saved.add_descriptors(descriptors.size());
    descriptors.emplace_back(fcntl(socket.get_descriptor().get_value(), F_DUPFD_CLOEXEC, 0));
  };
  while (descriptors.size() < kVxlanSourcePortCount) {
    save_socket(*TunnelSocket::open_send_socket(listen_address_.get_ip()));
  }
  save_socket(*TunnelSocket::open_socket(listen_address_));
  send_frame({1, 1, 2}, first_frame_);
  ASSERT_TRUE(wait_until_readable(descriptors.back(), kTestTimeout));
  const InheritedPort red_state{saved, descriptors};
  const auto red = open_port(1, red_frames_, &red_state);
  saved.clear_descriptors();
  while (saved.descriptors_size() < static_cast<int>(kVxlanSourcePortCount)) {
    save_socket(*TunnelSocket::open_send_socket(listen_address_.get_ip()));
  }
  const InheritedPort blue_state{saved, descriptors};
  const auto blue = open_port(2, blue_frames_, &blue_state);
  dispatch_until([&] { return !red_frames_.empty(); });
  EXPECT_THAT(red_frames_, ElementsAre(first_frame_, first_frame_));
  EXPECT_THAT(blue_frames_, IsEmpty());

  // From here on the kernel separates the datagrams.
  send_frame({1, 2}, second_frame_);
  dispatch_until([&] { return !blue_frames_.empty(); });
  EXPECT_THAT(blue_frames_, ElementsAre(second_frame_));
}

}  // namespace
}  // namespace zinnia::vxlan_isolation_test
