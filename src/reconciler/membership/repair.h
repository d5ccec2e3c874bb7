#pragma once

#include "reconciler/fleet/candidates.h"
#include "reconciler/moves/copy_budget.h"
#include "reconciler/replicas/vswitch_step.h"

namespace zinnia::reconciler {

struct RepairNeed {
  std::vector<std::string> kept_backups;
  // Usable, but in the primary's site despite site_diversity.
  std::vector<std::string> local_backups;
  std::set<std::string> failed_backups;
  // The backups that have not failed, whether kept or not.
  size_t usable_count = 0;
  // The move is needed even if it gains no backup.
  bool is_unconditional = false;
  // See Placement.tentative_term.
  bool is_tentative = false;
};

// Empty unless backups have failed, are missing, misplaced or in excess, and a move can start.
std::optional<RepairNeed> find_repair_need(const VSwitchStep& vswitch);

enum class RepairOutcome : uint8_t { kStarted, kAwaitsBandwidth, kImpossible };

// Starts a move with the primary unchanged, ahead of any queued move. A backup that may come back
// is dropped only together with gaining a new one. `budget` holds the other repairs, and delays
// this one only if its set still has a backup.
RepairOutcome start_repair(const VSwitchStep& vswitch, const RepairNeed& need,
                           ReplicaSelector& selector, CopyBudget& budget);

// Starts a repair ahead of a move that would delay it. A started move ends its attempt.
void preempt_move(const VSwitchStep& vswitch);

// Reduces a set of three to its two usable members ahead of a slow repair. Every commit is then on
// both, so the loss of either loses no state.
void remove_failed_backup(const VSwitchStep& vswitch);

// Ends a recovery's copy when a member returns with which traffic can resume at once.
void drop_needless_copy(const VSwitchStep& vswitch);

}  // namespace zinnia::reconciler
