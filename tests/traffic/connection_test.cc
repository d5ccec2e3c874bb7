#include "traffic/connection.h"

#include <gtest/gtest.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/epoll.h>
#include <unistd.h>

namespace zinnia::traffic::connection_test {
namespace {

// A client of two gateways, which are Unix sockets of the test.
class ConnectionTest : public ::testing::Test {
 protected:
  ConnectionTest() {
    std::vector<SocketAddress> addresses(listeners_.size());
    for (size_t index = 0; index < listeners_.size(); ++index) {
      auto* address = reinterpret_cast<sockaddr*>(&addresses[index].storage);
      address->sa_family = AF_UNIX;
      addresses[index].size = sizeof(sockaddr_storage);
      listeners_[index] = socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0);
      // The kernel chooses an abstract name.
      EXPECT_EQ(bind(listeners_[index], address, sizeof(sa_family_t)), 0);
      EXPECT_EQ(getsockname(listeners_[index], address, &addresses[index].size), 0);
      EXPECT_EQ(listen(listeners_[index], 1), 0);
    }
    client_ = std::make_unique<Connection>(addresses, epoll_descriptor_, 0);
    accept_client(0);
    accept_client(1);
  }

  ~ConnectionTest() override {
    client_.reset();
    for (const int descriptor :
         {epoll_descriptor_, listeners_[0], listeners_[1], gateways_[0], gateways_[1]}) {
      close(descriptor);
    }
  }

  void restart_gateway(size_t index) {
    close(gateways_[index]);
    client_->receive_frames(index, frames_);
    accept_client(index);
  }

  void send_start_record(size_t index, uint8_t number) {
    std::array<uint8_t, 16> record{0, 0, 0, 12};
    record.back() = number;
    EXPECT_EQ(write(gateways_[index], record.data(), record.size()), std::ssize(record));
    client_->receive_frames(index, frames_);
  }

  // Frame N consists of bytes with the value N.
  void send_frames(size_t index, uint8_t first_number, uint8_t frame_count) {
    for (uint8_t number = first_number; number < first_number + frame_count; ++number) {
      ByteVector record{0, 0, 0, kFrameSize};
      record.resize(kRecordHeaderSize + kFrameSize, number);
      EXPECT_EQ(write(gateways_[index], record.data(), record.size()), std::ssize(record));
    }
  }

  std::vector<int> list_frame_numbers() const {
    std::vector<int> numbers;
    std::ranges::transform(frames_, std::back_inserter(numbers), &Bytes::back);
    return numbers;
  }

  // The client notices it with a write.
  void kill_gateway(size_t index) {
    close(std::exchange(gateways_[index], -1));
    std::fill_n(client_->append_frame(kFrameSize, 0), kFrameSize, 0);
    client_->flush_output(now_);
  }

  bool has_active_gateway() const { return client_->is_connected(); }
  bool has_client_closed(size_t index) const {
    uint8_t byte = 0;
    return recv(gateways_[index], &byte, 1, MSG_DONTWAIT) == 0;
  }

 private:
  static constexpr uint8_t kFrameSize = 60;

  void accept_client(size_t index) {
    now_ += 1s;
    client_->flush_output(now_);
    gateways_[index] = accept(listeners_[index], nullptr, nullptr);
    client_->handle_writable(index);
  }

  int epoll_descriptor_ = epoll_create1(0);
  std::array<int, 2> listeners_{};
  std::array<int, 2> gateways_{};
  std::unique_ptr<Connection> client_;
  std::vector<Bytes> frames_;
  Time now_{};
};

TEST_F(ConnectionTest, FollowsALowerStartRecordOnlyOnANewerConnection) {
  send_start_record(0, 3);
  EXPECT_TRUE(has_active_gateway());
  restart_gateway(0);
  send_start_record(1, 2);
  EXPECT_FALSE(has_active_gateway());
  EXPECT_TRUE(has_client_closed(1));
  restart_gateway(1);
  send_start_record(1, 2);
  EXPECT_TRUE(has_active_gateway());
}

TEST_F(ConnectionTest, ReadsTheFramesOfADeposedGatewayBeforeItFollowsTheNext) {
  send_start_record(0, 1);
  send_frames(0, 1, 3);
  send_start_record(1, 2);
  EXPECT_EQ(list_frame_numbers(), (std::vector{1, 2, 3}));
  EXPECT_TRUE(has_client_closed(0));
}

TEST_F(ConnectionTest, KeepsTheUnreadFramesOfAGatewayAfterAWriteHasFailed) {
  send_start_record(0, 1);
  send_frames(0, 1, 3);
  kill_gateway(0);
  send_start_record(1, 2);
  EXPECT_EQ(list_frame_numbers(), (std::vector{1, 2, 3}));
}

TEST(ConnectionKeepaliveTest, AnIdleConnectionOfAMovableAttachmentSendsProbes) {
  SocketAddress standby = *resolve_attachment("127.0.0.1:0");
  auto* address = reinterpret_cast<sockaddr*>(&standby.storage);
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  ASSERT_EQ(bind(listener, address, standby.size), 0);
  ASSERT_EQ(getsockname(listener, address, &standby.size), 0);
  ASSERT_EQ(listen(listener, 2), 0);
  const int epoll_descriptor = epoll_create1(0);
  Connection client({standby, standby}, epoll_descriptor, 0);
  client.flush_output(1s);
  const int gateway = accept(listener, nullptr, nullptr);
  constexpr uint32_t kHandshakeSegmentCount = 2;
  tcp_info info{};
  socklen_t size = sizeof(info);
  for (int attempt = 0; attempt < 300 && info.tcpi_segs_in <= kHandshakeSegmentCount; ++attempt) {
    usleep(100'000);
    ASSERT_EQ(getsockopt(gateway, IPPROTO_TCP, TCP_INFO, &info, &size), 0);
  }
  EXPECT_GT(info.tcpi_segs_in, kHandshakeSegmentCount);
  for (const int descriptor : {gateway, listener, epoll_descriptor}) {
    close(descriptor);
  }
}

}  // namespace
}  // namespace zinnia::traffic::connection_test
