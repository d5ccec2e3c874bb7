// The `operation` event of EventRunner.
#include <absl/strings/str_join.h>

#include "config/scalar_text.h"
#include "lab/console.h"
#include "lab/event_runner.h"
#include "lab/status_macros.h"

namespace zinnia::lab {

absl::Status EventRunner::run_fleet_operation(Action& action) {
  std::unique_lock lock(mutex_);
  if (!results_.placement_before) {
    lock.unlock();
    ZINNIA_ASSIGN_OR_RETURN(PlacementSnapshot snapshot, read_placement(lab_));
    lock.lock();
    results_.placement_before = std::move(snapshot);
  }
  lock.unlock();
  ZINNIA_RETURN_IF_ERROR(run_move(action));
  if (action.operation == nullptr) {
    return absl::OkStatus();
  }

  lock.lock();
  OperationRecord& record = action.operation->record;
  proto::OperationView& view = record.view;
  print_progress("operation {} {} with {} moves: {}", view.id(), format_enum(view.state()),
                 view.moves_size(), view.detail());
  if (view.state() == proto::OperationView::STATE_PLANNED) {
    view.clear_moves();
  }
  std::set<uint32_t> tenants;
  for (const proto::MoveView& move : view.moves()) {
    if (const std::optional<uint32_t> id = workload_.find_tenant_id(move.slice())) {
      tenants.insert(*id);
    }
  }
  record.window.tenants.assign(tenants.begin(), tenants.end());
  // Later events may rely on the result, as a kill does on a drain.
  if (view.state() == proto::OperationView::STATE_FAILED || !is_finished(view)) {
    return absl::FailedPreconditionError(fmt::format("operation {} is {}: {}", view.id(),
                                                     format_enum(view.state()),
                                                     absl::StrJoin(view.blockers(), "; ")));
  }
  return absl::OkStatus();
}

}  // namespace zinnia::lab
