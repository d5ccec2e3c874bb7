// Prints the gateway's time per packet for reading and writing memif rings, in each mode. A client
// on another thread sends IMIX for 60 tenants with Zipf rates, and the gateway returns every frame.
// Usage: ring_benchmark [GATEWAY_CPU CLIENT_CPU]. The result depends on whether they share a cache.

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <random>
#include <thread>

#include "base/check.h"
#include "base/clock.h"
#include "gateway/protocol/records.h"
#include "memif/client.h"
#include "memif/server_handshake.h"
#include "transport/cpu_affinity.h"

namespace zinnia::memif {
namespace {

constexpr size_t kTenantCount = 60;
constexpr int64_t kPacketRate = 500'000;
constexpr Duration kSendInterval = 20us;
constexpr Duration kReadInterval = 200us;
constexpr int kReadCount = 5000;
constexpr size_t kBufferSize = size_t{256} * 1024;
constexpr std::array<size_t, 12> kFrameSizes{64, 64, 64, 64, 64, 64, 64, 594, 594, 594, 594, 1514};

std::array<int, 2> create_socket_pair() {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()), "socketpair");
  return sockets;
}

struct Tenant {
  explicit Tenant(Mode mode) : client(sockets[0], mode) {
    ZINNIA_CHECK(handshake.send_hello().ok());
    while (client.get_channel() == nullptr) {
      ZINNIA_CHECK(client.continue_handshake().ok());
      ZINNIA_CHECK(handshake.is_complete() || handshake.continue_handshake().ok());
    }
    server.emplace(handshake.create_channel({}, 0));
  }

  std::array<int, 2> sockets = create_socket_pair();
  FileDescriptor client_socket{sockets[0]};
  ServerHandshake handshake{FileDescriptor(sockets[1]), false};
  Client client;
  std::optional<Channel> server;
  ByteVector unsent_records;
};

void run_client(std::deque<Tenant>& tenants, const std::stop_token& stop_token) {
  std::mt19937 random(1);
  std::discrete_distribution<size_t> select_tenant(kTenantCount, 0.5, kTenantCount + 0.5,
                                                   [](double rank) { return 1 / rank; });
  ByteVector buffer(kBufferSize);
  for (Time send_time = read_clock(); !stop_token.stop_requested();) {
    if (const Time now = read_clock(); now >= send_time) {
      send_time = std::max(send_time + kSendInterval, now - kReadInterval);
      for (int64_t count = 0; count < kPacketRate * kSendInterval / 1s; ++count) {
        append_record(tenants[select_tenant(random)].unsent_records,
                      Bytes(buffer).first(kFrameSizes[random() % kFrameSizes.size()]));
      }
    }
    for (Tenant& tenant : tenants) {
      RingPair& rings = tenant.client.get_channel()->get_rings();
      if (ByteVector& records = tenant.unsent_records; !records.empty()) {
        records.erase(records.begin(),
                      records.begin() + static_cast<ptrdiff_t>(rings.write_records(records)));
      }
      if (rings.has_input()) {
        rings.read_records(buffer);
      }
    }
  }
}

// The median of the reads, in nanoseconds per packet.
double measure_mode(Mode mode, int client_cpu) {
  std::deque<Tenant> tenants;
  for (size_t index = 0; index < kTenantCount; ++index) {
    tenants.emplace_back(mode);
  }
  const std::jthread client([&](const std::stop_token& token) {
    set_thread_cpus({client_cpu});
    run_client(tenants, token);
  });
  const double mean_record_size =
      kRecordHeaderSize +
      std::reduce(kFrameSizes.begin(), kFrameSizes.end(), 0.0) / kFrameSizes.size();
  ByteVector buffer(kBufferSize);
  std::vector<RingPair*> ready_rings;
  std::vector<double> costs;
  for (Time start = read_clock(); std::ssize(costs) < kReadCount;) {
    if (read_clock() < start + kReadInterval) {
      continue;
    }
    start = read_clock();
    size_t total_size = 0;
    // Like Poller, it checks all rings before it reads any.
    ready_rings.clear();
    for (Tenant& tenant : tenants) {
      if (RingPair& rings = tenant.server->get_rings();
          rings.check_events(EPOLLIN, false).events != 0) {
        ready_rings.push_back(&rings);
      }
    }
    for (RingPair* rings : ready_rings) {
      total_size += rings->write_records(Bytes(buffer).first(rings->read_records(buffer)));
    }
    if (total_size > 0) {
      costs.push_back(static_cast<double>((read_clock() - start) / 1ns) * mean_record_size /
                      static_cast<double>(total_size));
    }
  }
  std::ranges::sort(costs);
  return costs[costs.size() / 2];
}

}  // namespace
}  // namespace zinnia::memif

int main(int argument_count, char** arguments) {
  using zinnia::memif::measure_mode;
  using zinnia::memif::Mode;
  zinnia::set_thread_cpus({argument_count == 3 ? std::stoi(arguments[1]) : 0});
  const int client_cpu = argument_count == 3 ? std::stoi(arguments[2]) : 2;
  fmt::print("ns per packet: Ethernet mode {:.0f}, packed mode {:.0f}\n",
             measure_mode(Mode::kEthernet, client_cpu), measure_mode(Mode::kPacked, client_cpu));
}
