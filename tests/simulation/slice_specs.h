#pragma once

#include "simulation/profile.h"
#include "zinnia/api.pb.h"

namespace zinnia::simulation {

// The first function of every vswitch. Its entries outlast the run, and it sees the addresses of
// `lan`, because functions that rewrite addresses stand at the end of the chain.
inline constexpr std::string_view kExactMeterName = "exact";

enum class Mobility { kFixed, kStream, kFloating };

// A chain from attachment `lan`, through vswitches in series, to attachment `wan`.
struct ChainOptions {
  size_t backup_count = 2;
  size_t vswitch_count = 1;
  // Of `lan` and `wan`.
  std::array<size_t, 2> gateway_indexes{0, 1};
  // The contracted rate. The default gives the smallest ingress queue, 4 MiB.
  uint64_t bits_per_s = 64'000'000;
  Mobility mobility = Mobility::kFixed;
};

// `text` is a FunctionSpec in the text format of Protocol Buffers.
void add_function(proto::VSwitchSpec& vswitch, const std::string& text);

proto::SliceSpec draw_slice_spec(Random& random, size_t slice_index, const ChainOptions& options);

// Gives a fixed attachment the other gateway as its standby, unless `mobility` is kFixed.
void set_mobility(proto::SliceSpec& spec, size_t slice_index, int side, Mobility mobility);

// Shards the last vswitch and some others. A sharded NAT may get static mappings, whose inbound
// packets pass between shards.
void draw_sharding(Random& random, proto::SliceSpec& spec);
void set_shard_count(proto::VSwitchSpec& vswitch, uint32_t shard_count);
// Maps the published ports of all hosts of Tenant to one outside address.
void add_static_mappings(proto::NatSpec& nat);

// Changes the functions of one vswitch in a way that changes the fate of no packet.
void draw_spec_change(Random& random, proto::SliceSpec& spec);

inline constexpr uint32_t kMaxElasticShardCount = 4;
// Gives `vswitch` from 1 to kMaxElasticShardCount shards, as the operator requests.
void allow_resharding(proto::VSwitchSpec& vswitch);
// Both return a split or a merge. `slice` has been through flatten_shards().
proto::OperationRequest build_resharding(const proto::SliceView& slice,
                                         const std::string& vswitch_name, uint32_t shard_count);
proto::OperationRequest draw_resharding(Random& random, const proto::SliceView& slice);

}  // namespace zinnia::simulation
