#pragma once

#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <filesystem>

#include "base/bytes.h"
#include "base/protocol.h"
#include "gateway/port/ingress_scheduler.h"
#include "io/file_descriptor.h"
#include "spec/listen_address.h"

namespace zinnia {

// A fixture with a temporary directory for socket files.
class SocketDirectoryTest : public testing::Test {
 protected:
  SocketDirectoryTest() { EXPECT_NE(mkdtemp(directory.data()), nullptr); }
  ~SocketDirectoryTest() override { std::filesystem::remove_all(directory); }

  std::string directory = testing::TempDir() + "zinnia-XXXXXX";
};

inline sockaddr_un make_unix_address(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof(address.sun_path) - 1);
  return address;
}

inline ByteVector make_record(size_t frame_size, uint8_t fill_value) {
  ByteVector record(kRecordHeaderSize + frame_size, fill_value);
  store_be32(record.data(), frame_size);
  return record;
}

// Runs the batches of a gateway that polls its busy ports, in virtual time.
class PollingClock {
 public:
  explicit PollingClock(IngressScheduler& scheduler) : scheduler_(scheduler) {}

  void run_batch(Duration elapsed = 1ms) {
    now_ += elapsed;
    scheduler_.poll_sources({.delay_per_read = 2ms, .tick = 100us}, now_, now_);
  }
  bool has_polled_port() const { return scheduler_.get_deadline() != kNever; }

 private:
  IngressScheduler& scheduler_;
  Time now_{};
};

// A tenant's end of a stream attachment.
class StreamClient {
 public:
  explicit StreamClient(const std::string& listen_address) {
    const ListenAddress address = parse_listen_address(listen_address).value();
    if (address.unix_path.empty()) {
      connect_socket(AF_INET, convert_address(address.tcp_address));
    } else {
      connect_socket(AF_UNIX, make_unix_address(address.unix_path));
    }
  }

  void send_bytes(Bytes bytes) {
    EXPECT_EQ(send(socket_.get_value(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
  }

  // Reads without blocking and returns everything received so far.
  const ByteVector& read_input() {
    std::array<uint8_t, 65536> buffer{};
    ssize_t size = 0;
    while ((size = recv(socket_.get_value(), buffer.data(), buffer.size(), MSG_DONTWAIT)) > 0) {
      append_bytes(input_, Bytes(buffer).first(size));
    }
    is_closed_ = size == 0 || errno != EAGAIN;
    return input_;
  }

  void shut_down_input() { EXPECT_EQ(shutdown(socket_.get_value(), SHUT_RD), 0); }

  bool is_closed() {
    read_input();
    return is_closed_;
  }

 private:
  template <typename SocketAddress>
  void connect_socket(int family, const SocketAddress& address) {
    socket_ = FileDescriptor(socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    EXPECT_EQ(
        connect(socket_.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
        0);
  }

  FileDescriptor socket_;
  ByteVector input_;
  bool is_closed_ = false;
};

}  // namespace zinnia
