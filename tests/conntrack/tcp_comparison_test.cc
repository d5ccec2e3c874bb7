// Seeded TCP exchanges with loss, duplicates, reordering, aborts, reboots and reused ports. Every
// segment goes to a function and to Linux's connection tracking. See journal/linux-comparison.md.
#include <fmt/format.h>

#include <deque>
#include <map>
#include <random>

#include "conntrack/linux_router.h"
#include "conntrack/tcp_endpoint.h"

namespace zinnia::tcp_comparison_test {
namespace {

constexpr uint32_t kSeedCount = 10000;
constexpr int kStepCount = 120;

// The explained differences.
constexpr std::string_view kOnlyLinuxDrops = "only Linux drops a segment";
constexpr std::string_view kUselessSegment = "only the function drops a segment that is of no use";
constexpr std::string_view kReplacedSyn = "an answer to another SYN has replaced the SYN";
constexpr std::string_view kSilentEnd = "only the function keeps a connection that ended silently";
constexpr std::string_view kOnlyLinuxKeeps = "only Linux keeps a closed connection";
constexpr std::string_view kOnlyLinuxExpires = "only Linux expires an open connection early";

// The function's verdicts decide what the endpoints receive.
class Exchange {
 public:
  Exchange(const TcpFunction& function, LinuxRouter& router, uint32_t seed)
      : path_(function),
        router_(router),
        random_(seed),
        spec_{.source = format_client(seed)},
        endpoints_{TcpEndpoint(draw_settings(false)), TcpEndpoint(draw_settings(true))} {}

  static std::string format_client(uint32_t seed) {
    return fmt::format("10.{}.{}.{}", seed >> 16, seed >> 8 & 255, seed & 255);
  }

  void run_random_steps() {
    for (int step = 0; step < kStepCount; ++step) {
      const size_t index = random_() % 2;
      // A new initial sequence number is within the former windows, or anywhere.
      endpoints_[index].prepare_handshake(random_() % 2 == 0 ? 1 + random_() % 60000 : random_(),
                                          random_() % 4 == 0);
      const uint32_t action = random_() % 100;
      if (action < 70) {
        move_segment(index, random_() % 2 == 0, /*has_faults=*/true);
      } else {
        run_action(index, action - 70);
      }
    }
  }

  // Delivers all segments, and lets the endpoints retransmit, without further faults.
  void settle_exchange() {
    trace += "settling\n";
    for (int round = 0; round < 8; ++round) {
      // Endpoints of different connections can exchange ACKs for ever.
      for (int step = 0; step < 200; ++step) {
        move_segment(step % 2, step / 2 % 2 == 0, /*has_faults=*/false);
      }
      // A server's handshake has a timeout.
      if (round == 2 && endpoints_[1].get_state() == TcpEndpoint::State::kSynReceived) {
        endpoints_[1].forget_connection();
      }
      if (round < 7) {
        endpoints_[round % 2].prepare_handshake(random_(), false);
        endpoints_[round % 2].retransmit_segment();
        collect_output(round % 2);
      }
    }
  }

  bool is_open() const {
    return endpoints_[0].is_open_with(endpoints_[1]) && endpoints_[1].is_open_with(endpoints_[0]);
  }
  bool is_closed() const {
    return std::ranges::all_of(endpoints_, [](const TcpEndpoint& endpoint) {
      return endpoint.get_state() == TcpEndpoint::State::kClosed;
    });
  }
  bool is_client_waiting() const {
    return endpoints_[0].get_state() == TcpEndpoint::State::kSynSent;
  }
  bool has_lasting_entry() {
    path_.vswitch.clock += 300s;
    return !path_.get_state().empty();
  }

  // An RST has passed and closed its receiver, and only one side has sent since.
  bool has_visible_reset() const { return is_reset_ && sides_since_reset_ != 3; }

  std::string trace;
  std::set<std::string_view> differences;

 private:
  // Indexed by the sender: 0 for the client.
  using Queues = std::array<std::deque<TestSegment>, 2>;

  TcpEndpoint::Settings draw_settings(bool is_server) {
    return {is_server, random_() % 3 != 0,
            random_() % 4 != 0 ? std::optional<uint8_t>(random_() % 10) : std::nullopt};
  }

  void collect_output(size_t index) {
    std::ranges::copy(endpoints_[index].take_output(), std::back_inserter(unfiltered_[index]));
  }

  void run_action(size_t index, uint32_t action) {
    TcpEndpoint& endpoint = endpoints_[index];
    if (action < 10) {
      endpoint.open_connection();
    } else if (action < 20) {
      endpoint.send_data(1 + random_() % 1000);
    } else if (action < 27) {
      endpoint.retransmit_segment();
    } else if (action == 27) {
      endpoint.close_connection();
    } else {
      trace += fmt::format("{} {}\n", index == 0 ? "client" : "server",
                           action == 28 ? "aborts" : "reboots");
      action == 28 ? endpoint.abort_connection() : endpoint.forget_connection();
    }
    collect_output(index);
  }

  void move_segment(size_t index, bool is_filtered, bool has_faults) {
    std::deque<TestSegment>& queue = (is_filtered ? filtered_ : unfiltered_)[index];
    if (queue.empty()) {
      return;
    }
    const uint32_t fault = has_faults ? random_() % 16 : 15;
    const auto position =
        queue.begin() + static_cast<int>(fault == 0 ? random_() % queue.size() : 0);
    const TestSegment segment = *position;
    queue.erase(position);
    if (fault == 1) {
      queue.push_back(segment);
    } else if (fault == 2) {
      return;
    }
    if (is_filtered) {
      TcpEndpoint& receiver = endpoints_[1 - index];
      const bool was_synchronized = receiver.get_state() == TcpEndpoint::State::kSynchronized;
      receiver.receive_segment(segment);
      is_reset_ |= was_synchronized && receiver.get_state() == TcpEndpoint::State::kClosed &&
                   (segment.flags & kTcpRst) != 0;
      collect_output(1 - index);
    } else if (filter_segment(index, segment)) {
      filtered_[index].push_back(segment);
    }
  }

  bool filter_segment(size_t index, const TestSegment& segment) {
    const bool passes_function =
        index == 0 ? path_.send_from_client(segment) : path_.send_from_server(segment);
    const bool passes_linux =
        router_.forward_frame(index == 0 ? Side::kInside : Side::kOutside,
                              build_tcp_frame(index == 0 ? spec_ : spec_.make_reply(), segment));
    trace += fmt::format("{} flags {:#04x} sequence {} ack {} size {}: {} -> {}, Linux {}\n",
                         index == 0 ? ">" : "<", segment.flags, segment.sequence,
                         segment.acknowledgement, segment.payload_size, passes_function,
                         path_.get_state(), passes_linux);
    if (passes_function) {
      record_passed_segment(index, segment);
    }
    if (passes_function != passes_linux) {
      differences.insert(passes_function ? kOnlyLinuxDrops : explain_drop(index, segment));
    }
    return passes_function;
  }

  void record_passed_segment(size_t index, const TestSegment& segment) {
    sides_since_reset_ = (segment.flags & kTcpRst) != 0 ? 0 : sides_since_reset_ | 1 << index;
    if (segment.flags == kTcpSyn) {
      answers_since_syn_[segment.sequence].clear();
    } else if (segment.flags == kTcpSynAck || segment.flags == kTcpRstAck) {
      is_reset_ &= segment.flags == kTcpRstAck;
      for (auto& [sequence, answers] : answers_since_syn_) {
        answers.insert(segment.acknowledgement);
      }
    }
  }

  std::string_view explain_drop(size_t index, const TestSegment& segment) {
    const TcpEndpoint& sender = endpoints_[index];
    if (sender.get_state() == TcpEndpoint::State::kClosed || !sender.is_own_segment(segment) ||
        !endpoints_[1 - index].makes_progress(segment)) {
      return kUselessSegment;
    }
    // The client repeats its SYN.
    const std::set<uint32_t>& answers = answers_since_syn_[segment.acknowledgement - 1];
    EXPECT_TRUE(segment.flags == kTcpSynAck &&
                answers.size() > answers.count(segment.acknowledgement))
        << "the function drops a segment that its receiver needs:\n"
        << trace;
    return kReplacedSyn;
  }

  TcpPath path_;
  LinuxRouter& router_;
  std::mt19937 random_;
  FrameSpec spec_;
  std::array<TcpEndpoint, 2> endpoints_;
  Queues unfiltered_;
  Queues filtered_;
  bool is_reset_ = false;
  // One bit per sender of a passed segment since the last passed RST.
  int sides_since_reset_ = 0;
  // The acknowledgment numbers of the passed SYN-ACKs and RSTs since each SYN.
  std::map<uint32_t, std::set<uint32_t>> answers_since_syn_;
};

class TcpComparisonTest : public testing::TestWithParam<TcpFunction> {};

INSTANTIATE_TEST_SUITE_P(Functions, TcpComparisonTest,
                         testing::Values(kTcpFirewall, kTcpNat, kTcpLoadBalancer),
                         [](const auto& test) { return test.param.name; });

TEST_P(TcpComparisonTest, EveryDifferenceFromLinuxIsExplained) {
  std::optional<LinuxRouter> router = LinuxRouter::create_router();
  if (!router) {
    GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
  }
  std::map<std::string_view, int> exchange_counts;
  std::vector<std::string> open_clients;
  // With whether the function keeps their entry.
  std::map<std::string, bool> closed_clients;
  for (uint32_t seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Exchange exchange(GetParam(), *router, seed);
    exchange.run_random_steps();
    exchange.settle_exchange();
    for (const std::string_view difference : exchange.differences) {
      ++exchange_counts[difference];
    }
    const bool has_lasting_entry = exchange.has_lasting_entry();
    EXPECT_FALSE(exchange.is_client_waiting()) << exchange.trace;
    if (exchange.is_open()) {
      EXPECT_TRUE(has_lasting_entry) << exchange.trace;
      open_clients.push_back(Exchange::format_client(seed));
    } else if (exchange.is_closed()) {
      EXPECT_FALSE(has_lasting_entry && exchange.has_visible_reset()) << exchange.trace;
      closed_clients[Exchange::format_client(seed)] = has_lasting_entry;
    }
  }
  const std::set<std::string> linux_clients = LinuxRouter::list_lasting_clients();
  for (const std::string& client : open_clients) {
    exchange_counts[kOnlyLinuxExpires] += linux_clients.contains(client) ? 0 : 1;
  }
  for (const auto& [client, has_lasting_entry] : closed_clients) {
    if (has_lasting_entry != linux_clients.contains(client)) {
      ++exchange_counts[has_lasting_entry ? kSilentEnd : kOnlyLinuxKeeps];
    }
  }
  fmt::print("of {} exchanges, {} end open and {} closed\n", kSeedCount, open_clients.size(),
             closed_clients.size());
  for (const auto& [difference, count] : exchange_counts) {
    fmt::print("{:6} {}\n", count, difference);
  }
  EXPECT_GT(std::min(open_clients.size(), closed_clients.size()), kSeedCount / 5);
  EXPECT_GT(linux_clients.size(), kSeedCount / 5);
}

}  // namespace
}  // namespace zinnia::tcp_comparison_test
