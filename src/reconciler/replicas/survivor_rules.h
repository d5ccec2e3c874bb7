#pragma once

// Which replica may continue a vswitch that has no majority. Pure functions of the cluster state;
// docs/controller.md states the rules.

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

enum class Evidence {
  // The answers to the present fence. Only these justify a decision.
  kFenced,
  // Assumes that every responsive switch answers a fence with what it last reported.
  kPredicted,
};

struct RecoveryDecision {
  enum class Action { kWait, kContinue, kLoseState };

  Action action = Action::kWait;
  // The replica with the most recent log; null if there is none.
  const proto::Member* survivor = nullptr;
  // For kContinue: the survivors, this vswitch's included, that must be named in one transaction.
  std::map<EndpointId, const proto::Member*> group;
  // For kWait: the switches whose answers are missing.
  std::set<std::string> awaited_switches;
};

RecoveryDecision decide_recovery(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                                 Evidence evidence);

// The latest view in the store. No proof by the neighbors can discard it.
View get_recorded_view(const proto::Placement& placement);

enum class Majority {
  // A primary reports one, or some neighbor has heard of a later view than any reachable member.
  kPresent,
  kUnknown,
  // The author of the latest known log reaches no other member. Those may still reach each other.
  kUnconfirmed,
  // At most one member is left that could commit.
  kLost,
};

// Assesses the current set.
Majority assess_majority(const ClusterState& state, const proto::VSwitchRecord& vswitch);

// Whether the backups could continue without a primary that no controller replica reaches.
bool can_depose_primary(const ClusterState& state, const proto::VSwitchRecord& vswitch);

// A controller replica that hears no gateway of the slice may be cut off itself, together with a
// member that would be a useless survivor.
bool reaches_any_gateway(const ClusterState& state, const proto::VSwitchRecord& vswitch);

}  // namespace zinnia::reconciler
