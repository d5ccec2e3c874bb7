#pragma once

// An update or a planned move reserves its commitments in the transaction that stores it.
// Failovers, repairs and rollbacks never wait for capacity. See journal/contracts.md.

#include <optional>

#include "reconciler/contracts/tentative_ledger.h"
#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Checks the slice as `step` has written it.
absl::Status admit_slice(Step& step, const std::string& slice_name);

// Admits the moves of one step. Each admitted move counts in later calls.
class MoveAdmission {
 public:
  MoveAdmission(Step& step, const proto::OperationRequest& request)
      : step_(step),
        is_exempt_(request.drain().allow_overload()),
        ledger_(step.state.get_ledger()) {}

  // `switch_names` are the new primary and its backups, or the new gateway.
  absl::Status admit_move(const std::string& slice_name, EndpointId id,
                          std::span<const std::string> switch_names);
  // The same without any effect.
  absl::Status check_move(const std::string& slice_name, EndpointId id,
                          std::span<const std::string> switch_names);
  // Checks each `max_delay_ms` of the slice, as it is after all admitted moves.
  absl::Status check_delays(const std::string& slice_name) const;

 private:
  // The slice with the move, or nothing if the move needs no admission.
  std::optional<SliceCommitments> plan_move(const std::string& slice_name, EndpointId id,
                                            std::span<const std::string> switch_names);

  Step& step_;
  const bool is_exempt_;
  TentativeLedger ledger_;
};

}  // namespace zinnia::reconciler
