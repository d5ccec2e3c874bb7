#include "controller/shard_statistics.h"

#include <algorithm>
#include <map>

#include "spec/shard_names.h"

namespace zinnia {
namespace {

using Counters = google::protobuf::Map<std::string, uint64_t>;
using Endpoint = proto::SliceStatistics::Endpoint;

void add_counters(const Counters& counters, Counters& sum) {
  for (const auto& counter : counters) {
    sum[counter.first] += counter.second;
  }
}

// Shard 0 decides the health of a backend.
void add_backends(const proto::FunctionStatistics& function, proto::FunctionStatistics& sum) {
  // Unnamed TCP and UDP services on one address have equal keys, and the same order in each shard.
  std::multimap<std::pair<std::string, std::string>, proto::BackendStatistics*> unmatched;
  for (proto::BackendStatistics& backend : *sum.mutable_backends()) {
    unmatched.emplace(std::pair(backend.service(), backend.address()), &backend);
  }
  for (const proto::BackendStatistics& backend : function.backends()) {
    const auto [match, end] = unmatched.equal_range({backend.service(), backend.address()});
    if (match == end) {
      *sum.add_backends() = backend;
      continue;
    }
    proto::BackendStatistics& total = *unmatched.extract(match).mapped();
    total.set_flow_count(total.flow_count() + backend.flow_count());
    total.set_packets(total.packets() + backend.packets());
    total.set_bytes(total.bytes() + backend.bytes());
  }
}

void add_statistics(const proto::EndpointStatistics& shard, proto::EndpointStatistics& sum) {
  sum.set_packets_in(sum.packets_in() + shard.packets_in());
  sum.set_bytes_in(sum.bytes_in() + shard.bytes_in());
  sum.set_packets_out(sum.packets_out() + shard.packets_out());
  sum.set_bytes_out(sum.bytes_out() + shard.bytes_out());
  sum.set_entry_count(sum.entry_count() + shard.entry_count());
  sum.set_state_bytes(sum.state_bytes() + shard.state_bytes());
  sum.set_replication_lag_bytes(sum.replication_lag_bytes() + shard.replication_lag_bytes());
  sum.set_entries_copied(sum.entries_copied() + shard.entries_copied());
  sum.set_retransmitted_bytes(sum.retransmitted_bytes() + shard.retransmitted_bytes());
  sum.set_skipped_gaps(sum.skipped_gaps() + shard.skipped_gaps());
  sum.set_skipped_bytes(sum.skipped_bytes() + shard.skipped_bytes());
  sum.clear_traffic();
  add_counters(shard.drops(), *sum.mutable_drops());
  // During an update, the shards can have different functions.
  for (const proto::FunctionStatistics& function : shard.functions()) {
    auto& totals = *sum.mutable_functions();
    const auto total = std::ranges::find(totals, function.name(), &proto::FunctionStatistics::name);
    if (total == totals.end()) {
      *totals.Add() = function;
      continue;
    }
    total->set_flow_count(total->flow_count() + function.flow_count());
    total->set_state_bytes(total->state_bytes() + function.state_bytes());
    add_counters(function.counters(), *total->mutable_counters());
    add_backends(function, *total);
  }
}

}  // namespace

void group_shard_statistics(proto::SliceStatistics& statistics) {
  auto& endpoints = *statistics.mutable_endpoints();
  for (Endpoint& endpoint : std::exchange(endpoints, {})) {
    const std::string name(strip_shard_index(endpoint.name()));
    if (name == endpoint.name()) {
      *endpoints.Add() = std::move(endpoint);
      continue;
    }
    const bool is_first = endpoints.empty() || endpoints.rbegin()->name() != name;
    Endpoint& vswitch = is_first ? *endpoints.Add() : *endpoints.rbegin();
    if (is_first) {
      vswitch = endpoint;
      vswitch.set_name(name);
      vswitch.clear_switch_name();
    } else if (vswitch.has_statistics() && endpoint.has_statistics()) {
      add_statistics(endpoint.statistics(), *vswitch.mutable_statistics());
    } else {
      vswitch.clear_statistics();
    }
    *vswitch.add_shards() = std::move(endpoint);
  }
}

}  // namespace zinnia
