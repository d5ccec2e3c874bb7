#pragma once

#include "simulation/cluster.h"

namespace zinnia::simulation {

// The first function of every vswitch. Its entries outlast the run, and it sees the addresses of
// `lan`, because functions that rewrite addresses stand at the end of the chain.
inline constexpr std::string_view kExactMeterName = "exact";

proto::SliceSpec draw_slice_spec(Environment& environment, const Slice& slice);

// Changes the functions of one vswitch in a way that changes the fate of no packet.
void draw_spec_change(Random& random, proto::SliceSpec& spec);

}  // namespace zinnia::simulation
