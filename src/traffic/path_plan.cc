#include "traffic/path_plan.h"

#include <arpa/inet.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "traffic/lane_client.h"
#include "traffic/profile.h"
#include "traffic/random.h"

namespace zinnia::traffic {
namespace {

constexpr uint32_t kClientsPerPath = 65536;
constexpr uint32_t kFirstClientPort = 1024;
constexpr double kMaxSamplesPerSecond = 1000;

uint32_t parse_ipv4(const std::string& text) { return ntohl(inet_addr(text.c_str())); }

proto::TrafficProfile make_path_profile(const proto::TenantTraffic& tenant, uint32_t path) {
  const auto get_weight = [](const proto::TrafficPath& entry) {
    return entry.weight() == 0 ? 1 : entry.weight();
  };
  double total_weight = 0;
  for (const proto::TrafficPath& entry : tenant.paths()) {
    total_weight += get_weight(entry);
  }
  return scale_profile(tenant.profile(), get_weight(tenant.paths(path)) / total_weight);
}

}  // namespace

PathPlan::PathPlan(const proto::TenantTraffic& tenant, uint32_t path)
    : profile_(make_path_profile(tenant, path)),
      tenant_(tenant.id()),
      path_(path),
      path_count_(tenant.paths_size()),
      persistent_count_(profile_.persistent_flows()),
      permanent_count_(persistent_count_ + profile_.idle_flows()),
      live_short_count_(std::ceil(profile_.new_flows_per_s() * profile_.short_flow_lifetime_s())),
      // A closed flow keeps its slot for at least 1 s, for its last replies.
      ring_size_(std::bit_ceil(live_short_count_ +
                               static_cast<uint32_t>(profile_.new_flows_per_s()) + 16)),
      client_address_(parse_ipv4(profile_.client_address()) + path * kClientsPerPath),
      server_address_(parse_ipv4(profile_.server_address())),
      ipv6_threshold_(make_threshold(profile_.ipv6_share())) {
  const uint32_t id_count = (1U << kFlowBits) / path_count_;
  short_id_count_ = (id_count - std::min(id_count, permanent_count_)) / ring_size_ * ring_size_;
  const proto::ProtocolMix& mix = profile_.protocols();
  const double total = mix.tcp() + mix.udp() + mix.icmp();
  tcp_share_ = mix.tcp() / total;
  tcp_threshold_ = make_threshold(tcp_share_);
  udp_threshold_ = make_threshold((mix.tcp() + mix.udp()) / total);
  if (tenant.paths(path).client().starts_with(kLanesPrefix) ||
      tenant.paths(path).server().starts_with(kLanesPrefix)) {
    sample_mask_ = std::bit_ceil(static_cast<uint32_t>(
                       std::ceil(profile_.packets_per_s() / kMaxSamplesPerSecond))) -
                   1;
  }
}

Tuple PathPlan::make_tuple(uint32_t flow) const {
  // Neither the seed nor the tenant is hashed, so that tenants collide on every 5-tuple.
  const uint64_t hash = mix_bits(uint64_t{flow} + 1);
  const uint32_t protocol_bits = hash & 0xffff0000;
  Tuple tuple;
  tuple.protocol = protocol_bits < tcp_threshold_   ? Protocol::kTcp
                   : protocol_bits < udp_threshold_ ? Protocol::kUdp
                                                    : Protocol::kIcmp;
  tuple.is_ipv6 = hash >> 32 < ipv6_threshold_;
  tuple.client_address = client_address_ + flow % kClientsPerPath;
  tuple.client_port = kFirstClientPort + flow / kClientsPerPath;
  tuple.server_address = server_address_ + ((hash & 0xffff) * profile_.server_count() >> 16);
  tuple.server_port = tuple.protocol == Protocol::kIcmp ? 0 : profile_.server_port();
  return tuple;
}

std::optional<uint32_t> PathPlan::find_flow(const Tuple& tuple) const {
  const uint32_t flow = (tuple.client_port - kFirstClientPort) * kClientsPerPath +
                        (tuple.client_address - client_address_);
  return make_tuple(flow) == tuple ? std::optional(flow) : std::nullopt;
}

double PathPlan::get_keepalive_rate() const {
  return profile_.keepalive_s() == 0
             ? 0
             : (persistent_count_ + live_short_count_) / profile_.keepalive_s();
}

double PathPlan::get_data_rate(bool is_reverse) const {
  // A short flow takes 6 packets with FIN, 4 with RST, and 3 over UDP or ICMP.
  const double packets_per_flow = 3 + tcp_share_ * (3 - 2 * profile_.reset_share());
  const double rate = std::max(0.0, profile_.packets_per_s() - get_keepalive_rate() -
                                        profile_.new_flows_per_s() * packets_per_flow);
  const double reverse_share = persistent_count_ == 0 ? 0 : profile_.reverse_share();
  return rate * (is_reverse ? reverse_share : 1 - reverse_share);
}

}  // namespace zinnia::traffic
