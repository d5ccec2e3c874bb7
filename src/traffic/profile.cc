#include "traffic/profile.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <string>
#include <vector>

#include "base/protocol.h"
#include "traffic/frame.h"

namespace zinnia::traffic {
namespace {

constexpr double kMaxRate = 1e9;
constexpr double kMaxSeconds = 1e6;
constexpr double kMaxFactor = 1e6;
// Leaves flow IDs for the ring of short flows.
constexpr double kMaxFlows = 100e6;
constexpr double kMaxShortFlows = 20e6;

struct Bound {
  std::string field;
  double value;
  double maximum;
  double minimum = 0;
};

std::vector<Bound> list_bounds(const proto::TrafficProfile& profile) {
  const auto persistent_flows = static_cast<double>(profile.persistent_flows());
  std::vector<Bound> bounds = {
      {"packets_per_s", profile.packets_per_s(), kMaxRate},
      {"reverse_share", profile.reverse_share(), 1},
      {"persistent_flows", persistent_flows, kMaxFlows},
      {"idle_flows", static_cast<double>(profile.idle_flows()), kMaxFlows - persistent_flows},
      {"short_flow_lifetime_s", profile.short_flow_lifetime_s(), kMaxSeconds},
      {"new_flows_per_s", profile.new_flows_per_s(),
       kMaxShortFlows / std::max(1.0, profile.short_flow_lifetime_s())},
      {"short_flow_packet_share", profile.short_flow_packet_share(), 1},
      {"reset_share", profile.reset_share(), 1},
      {"keepalive_s", profile.keepalive_s(), kMaxSeconds},
      {"zipf_exponent", profile.zipf_exponent(), 4},
      {"heavy_flow_share", profile.heavy_flow_share(), 1},
      {"protocols.tcp", profile.protocols().tcp(), kMaxFactor},
      {"protocols.udp", profile.protocols().udp(), kMaxFactor},
      {"protocols.icmp", profile.protocols().icmp(), kMaxFactor},
      {"ipv6_share", profile.ipv6_share(), 1},
      {"unsolicited_per_s", profile.unsolicited_per_s(), kMaxRate},
      {"malformed_per_s", profile.malformed_per_s(), kMaxRate},
      {"server_count", static_cast<double>(profile.server_count()), 65536},
      {"server_port", static_cast<double>(profile.server_port()), 65535},
      {"setup_packets_per_s", profile.setup_packets_per_s(), kMaxRate},
  };
  if (profile.has_bursts()) {
    const proto::Bursts& bursts = profile.bursts();
    bounds.push_back({"bursts.period_s", bursts.period_s(), kMaxSeconds, 1e-4});
    bounds.push_back({"bursts.duration_s", bursts.duration_s(), bursts.period_s(), 1e-6});
    bounds.push_back({"bursts.factor", bursts.factor(), kMaxFactor, 1});
  }
  for (int index = 0; index < profile.sizes_size(); ++index) {
    const proto::FrameSize& size = profile.sizes(index);
    bounds.push_back({fmt::format("sizes[{}].bytes", index), static_cast<double>(size.bytes()),
                      kMaxPacketSize, kMinFrameSize});
    bounds.push_back({fmt::format("sizes[{}].weight", index), size.weight(), kMaxFactor});
  }
  double previous_s = 0;
  for (int index = 0; index < profile.rate_changes_size(); ++index) {
    const proto::RateChange& change = profile.rate_changes(index);
    bounds.push_back(
        {fmt::format("rate_changes[{}].at_s", index), change.at_s(), kMaxSeconds, previous_s});
    bounds.push_back({fmt::format("rate_changes[{}].factor", index), change.factor(), kMaxFactor});
    previous_s = change.at_s();
  }
  return bounds;
}

uint64_t scale_count(uint64_t count, double factor) {
  return count == 0 ? 0 : std::max(1LL, std::llround(static_cast<double>(count) * factor));
}

}  // namespace

absl::Status validate_profile(const proto::TrafficProfile& profile) {
  for (const Bound& bound : list_bounds(profile)) {
    if (!(bound.value >= bound.minimum && bound.value <= bound.maximum)) {
      return absl::InvalidArgumentError(fmt::format("{}: {} is outside the range {} to {}",
                                                    bound.field, bound.value, bound.minimum,
                                                    bound.maximum));
    }
  }
  for (const auto& [field, text] : {std::pair{"client_address", profile.client_address()},
                                    std::pair{"server_address", profile.server_address()}}) {
    in_addr address{};
    if (!text.empty() && inet_pton(AF_INET, text.c_str(), &address) != 1) {
      return absl::InvalidArgumentError(
          fmt::format("{}: \"{}\" is not an IPv4 address", field, text));
    }
  }
  if (profile.packets_per_s() > 0 && profile.persistent_flows() == 0 &&
      profile.new_flows_per_s() == 0) {
    return absl::InvalidArgumentError(
        "packets_per_s: needs persistent_flows or new_flows_per_s to be above 0");
  }
  return absl::OkStatus();
}

void apply_profile_defaults(proto::TrafficProfile& profile) {
  if (!profile.has_reverse_share()) {
    profile.set_reverse_share(0.5);
  }
  if (profile.sizes().empty()) {
    for (const auto& [bytes, weight] : {std::pair{64, 7}, {594, 4}, {1518, 1}}) {
      proto::FrameSize& size = *profile.add_sizes();
      size.set_bytes(bytes);
      size.set_weight(weight);
    }
  }
  for (proto::FrameSize& size : *profile.mutable_sizes()) {
    size.set_weight(size.weight() == 0 ? 1 : size.weight());
  }
  if (proto::ProtocolMix& mix = *profile.mutable_protocols();
      mix.tcp() + mix.udp() + mix.icmp() == 0) {
    mix.set_tcp(60);
    mix.set_udp(38);
    mix.set_icmp(2);
  }
  if (profile.short_flow_lifetime_s() == 0) {
    profile.set_short_flow_lifetime_s(1);
  }
  if (profile.client_address().empty()) {
    profile.set_client_address("10.0.0.0");
  }
  if (profile.server_address().empty()) {
    profile.set_server_address("198.18.0.1");
  }
  if (profile.server_count() == 0) {
    profile.set_server_count(250);
  }
  if (profile.server_port() == 0) {
    profile.set_server_port(443);
  }
  if (profile.setup_packets_per_s() == 0) {
    profile.set_setup_packets_per_s(std::max(profile.packets_per_s(), 100e3));
  }
  if (profile.warm_up_window() == 0) {
    profile.set_warm_up_window(1024);
  }
}

proto::TrafficProfile scale_profile(proto::TrafficProfile profile, double factor) {
  profile.set_packets_per_s(profile.packets_per_s() * factor);
  profile.set_new_flows_per_s(profile.new_flows_per_s() * factor);
  profile.set_unsolicited_per_s(profile.unsolicited_per_s() * factor);
  profile.set_malformed_per_s(profile.malformed_per_s() * factor);
  profile.set_setup_packets_per_s(profile.setup_packets_per_s() * factor);
  profile.set_persistent_flows(scale_count(profile.persistent_flows(), factor));
  profile.set_idle_flows(scale_count(profile.idle_flows(), factor));
  return profile;
}

double compute_zipf_share(size_t index, size_t count, double exponent) {
  double total = 0;
  for (size_t rank = 1; rank <= count; ++rank) {
    total += std::pow(rank, -exponent);
  }
  return std::pow(index + 1, -exponent) / total;
}

}  // namespace zinnia::traffic
