#pragma once

#include <absl/status/statusor.h>

#include <random>
#include <string>
#include <vector>

#include "lab/lab.h"

namespace zinnia::lab {

using Random = std::mt19937_64;

// Returns the running nodes that match `target`, in random order, or an error if there is none.
// `vswitches` are those to which its role refers, and `latest_move` is their latest move.
absl::StatusOr<std::vector<const NodeSpec*>> find_candidates(
    Lab& lab, const proto::Target& target, const std::vector<proto::VSwitchView>& vswitches,
    const proto::MoveView& latest_move, Random& random);

// Returns the running nodes in the failure domains of `nodes`.
std::vector<const NodeSpec*> expand_scope(const Cluster& cluster,
                                          const std::vector<const NodeSpec*>& nodes,
                                          proto::Event::Fault::Scope scope);

bool holds_replica(const proto::VSwitchView& vswitch, const std::string& switch_name);

// Whether `switch_name` holds a primary or an attachment of `slice`.
bool is_on_packet_path(const proto::SliceView& slice, const std::string& switch_name);

// Whether `switch_name` holds a replica or an attachment of `slice`.
bool uses_switch(const proto::SliceView& slice, const std::string& switch_name);

}  // namespace zinnia::lab
