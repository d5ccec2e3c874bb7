#include "reconciler/operations/dispatch.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/narrow_path.h"
#include "reconciler/attachments/attachment_moves.h"
#include "reconciler/attachments/lanes.h"
#include "reconciler/contracts/admission.h"
#include "reconciler/fleet/candidates.h"
#include "reconciler/moves/move_machine.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/settings.h"

namespace zinnia::reconciler {
namespace {

using Cursor = proto::ExecutorRecord::Cursor;

// How many waiting moves later ones may overtake. It bounds the work of one dispatch.
constexpr int kMaxDeferredMoves = 256;
// Keeps a transaction within the store's operation limit and the block of reserved IDs.
constexpr size_t kMaxMovesPerTransaction = 128;
constexpr size_t kMaxAttachmentMovesPerTransaction = 64;
// A consolidation starts this many moves, then more at this rate and two for each that finishes.
constexpr size_t kInitialMoveCount = 32;
constexpr double kAddedMovesPerS = 64;

// Copies that start together fault in their memory together, and a consolidation is not urgent.
size_t count_slow_start_slots(const Step& step, const proto::OperationRecord& operation) {
  const uint64_t id = operation.view().id();
  const size_t active_count =
      step.store.get_indexes().active_moves_by_operation.get_values(id).size();
  const size_t started_count = operation.plan_size() - count_pending_moves(step.store, operation);
  const size_t limit =
      kInitialMoveCount + started_count - std::min(started_count, active_count) +
      static_cast<size_t>(kAddedMovesPerS *
                          std::max(step.unix_time_s - operation.created_at_s(), 0.0));
  return limit - std::min(limit, active_count);
}

bool are_in_different_sites(const ClusterState& state, const std::string& name,
                            const std::string& other_name) {
  return state.get_identity(name).site() != state.get_identity(other_name).site();
}

// Whether the move takes a primary to another site, or an attachment after such a primary.
bool changes_site(const ClusterState& state, const proto::PlannedMove& planned) {
  const proto::VSwitchRecord* vswitch = state.store.find_vswitch(planned.vswitch_id());
  return vswitch == nullptr
             ? planned.neighbor_id() != 0
             : are_in_different_sites(state, planned.switches(0),
                                      get_primary(vswitch->placement().current()).switch_name());
}

bool has_active_site_change(const ClusterState& state, const proto::OperationRecord& operation) {
  return std::ranges::any_of(
      state.store.get_indexes().active_moves_by_operation.get_values(operation.view().id()),
      [&](uint64_t id) {
        const proto::MoveView& view = state.store.find_move(id)->view();
        return are_in_different_sites(state, view.source(), view.target());
      });
}

// Concurrent moves prove the sum of their traffic. Each may fit alone, and its traffic leaves the
// link between the sites again when its neighbors have followed. If one fails twice with no commit
// in between, it has failed alone too, and serial moves would only delay the operation's failure.
bool must_change_sites_serially(const StoreCache& store, const proto::OperationRecord& operation) {
  if (operation.replan_count() == 0) {
    return false;
  }
  bool has_narrow_path = false;
  bool has_failed_alone = false;
  std::set<std::pair<EndpointId, EndpointId>> failed_endpoints;
  for (const uint64_t id : store.list_move_ids(operation)) {
    const proto::MoveRecord& move = *store.find_move(id);
    if (move.view().state() == proto::MoveView::STATE_COMMITTED) {
      failed_endpoints.clear();
      has_failed_alone = false;
    } else if (is_narrow_path_description(move.view().detail())) {
      has_narrow_path = true;
      has_failed_alone |= !failed_endpoints.emplace(move.vswitch_id(), move.attachment_id()).second;
    }
  }
  return has_narrow_path && !has_failed_alone;
}

class Dispatcher {
 public:
  enum class Outcome { kStarted, kObsolete, kLimited, kAwaitsNeighbor, kBlocked };

  Dispatcher(Step& step, const proto::OperationRecord& operation)
      : step_(step),
        operation_(operation),
        settings_(get_settings(step.store)),
        selector_(step.state),
        admission_(step, operation.view().request()),
        budget_(settings_),
        changes_sites_serially_(must_change_sites_serially(step.store, operation)),
        has_site_change_(changes_sites_serially_ && has_active_site_change(step.state, operation)) {
    const std::set<EndpointId>& ids = step.store.get_indexes().moving_vswitch_ids;
    free_slot_count_ = std::min(kMaxMovesPerTransaction,
                                settings_.max_concurrent_moves() -
                                    std::min<size_t>(settings_.max_concurrent_moves(), ids.size()));
    if (operation.view().request().has_consolidate()) {
      free_slot_count_ = std::min(free_slot_count_, count_slow_start_slots(step, operation));
    }
    for (auto id = ids.begin(); free_slot_count_ > 0 && id != ids.end(); ++id) {
      const proto::Placement& placement = step.store.find_vswitch(*id)->placement();
      budget_.reserve_bandwidth(step.state, placement);
      for (const proto::Member* member : list_replicas(placement)) {
        ++move_counts_[member->switch_name()];
      }
    }
  }

  // Adjacent endpoints move in turn, which each checks in the cache. One transaction therefore
  // starts moves either of vswitches or of attachments. The latter copy nothing, and have no limit.
  bool has_free_slot(const proto::PlannedMove& planned) const {
    return planned.attachment_id() == 0
               ? free_slot_count_ > 0 && attachment_move_count_ == 0
               : !has_vswitch_move_ && attachment_move_count_ < kMaxAttachmentMovesPerTransaction;
  }

  Outcome dispatch_move(const proto::PlannedMove& planned) {
    const bool is_serial = changes_sites_serially_ && changes_site(step_.state, planned);
    if (!has_free_slot(planned) || (is_serial && has_site_change_)) {
      return Outcome::kLimited;
    }
    const Outcome outcome = planned.attachment_id() == 0 ? dispatch_vswitch_move(planned)
                                                         : dispatch_attachment_move(planned);
    has_site_change_ |=
        is_serial && (outcome == Outcome::kStarted || outcome == Outcome::kAwaitsNeighbor);
    return outcome;
  }

 private:
  Outcome dispatch_vswitch_move(const proto::PlannedMove& planned) {
    const proto::VSwitchRecord* vswitch = step_.store.find_vswitch(planned.vswitch_id());
    if (vswitch == nullptr || vswitch->placement().current().epoch() != planned.epoch()) {
      return Outcome::kObsolete;
    }
    const std::vector<std::string> names(planned.switches().begin(), planned.switches().end());
    std::set<std::string> involved_names(names.begin(), names.end());
    for (const proto::Member& member : vswitch->placement().current().members()) {
      involved_names.insert(member.switch_name());
    }
    if (std::ranges::any_of(involved_names, [&](const std::string& name) {
          return move_counts_[name] >= settings_.max_moves_per_switch();
        })) {
      return Outcome::kLimited;
    }
    const MoveCost cost = predict_move_cost(step_.state, settings_, operation_, planned);
    if (!budget_.admit_move(cost)) {
      return Outcome::kLimited;
    }
    // The selector counts both replica sets of every unfinished move against the capacities.
    if (!is_idle(*vswitch) || !is_confirmed(step_.store, vswitch->placement()) ||
        !selector_
             .select_replicas(*vswitch, {.primary = names.front(),
                                         .required_backups = {names.begin() + 1, names.end()},
                                         .backup_count = names.size() - 1})
             .ok() ||
        !admission_.admit_move(vswitch->slice_name(), planned.vswitch_id(), names).ok()) {
      return Outcome::kBlocked;
    }
    proto::MoveRecord& move = enqueue_move(step_, *vswitch, operation_.view().id(), names.front());
    move.mutable_view()->set_reason(planned.reason());
    move.set_copy_bytes_per_s(cost.copy_bytes_per_s);
    VSwitchTimers timers;
    const VSwitchStep vswitch_step(step_, *vswitch, timers);
    start_move(vswitch_step, move, names);
    if (const proto::OperationRequest& request = operation_.view().request();
        request.has_rebalance() && !request.primaries_only()) {
      vswitch_step.edit_record().set_rebalanced_at_s(step_.unix_time_s);
    }
    budget_.reserve_bandwidth(cost);
    for (const std::string& name : involved_names) {
      ++move_counts_[name];
    }
    --free_slot_count_;
    has_vswitch_move_ = true;
    return Outcome::kStarted;
  }

  bool has_neighbor_arrived(const proto::PlannedMove& planned) const {
    const proto::VSwitchRecord* neighbor = step_.store.find_vswitch(planned.neighbor_id());
    return neighbor == nullptr ||
           step_.state.get_identity(get_primary(neighbor->placement().current()).switch_name())
                   .site() == planned.neighbor_site();
  }

  Outcome dispatch_attachment_move(const proto::PlannedMove& planned) {
    const proto::AttachmentRecord* attachment =
        step_.store.find_attachment(planned.attachment_id());
    if (attachment == nullptr) {
      return Outcome::kObsolete;
    }
    const proto::AttachmentUpdate& update = attachment->update();
    if (update.has_lanes()
            ? std::ranges::count(list_remaining_gateways(update), planned.source_gateway()) == 0
            : update.spec().gateway() != planned.source_gateway()) {
      return Outcome::kObsolete;
    }
    if (update.has_move() || !has_neighbor_arrived(planned)) {
      return Outcome::kBlocked;
    }
    const std::string blocker =
        update.has_lanes() ? describe_lane_blocker(step_.state, *attachment,
                                                   list_lane_targets(*attachment, operation_))
                           : describe_blocker(step_.state, *attachment, planned.switches(0));
    const std::span target(&planned.switches(0), 1);
    if (!blocker.empty() ||
        !admission_.check_move(attachment->slice_name(), planned.attachment_id(), target).ok()) {
      return Outcome::kBlocked;
    }
    if (!start_planned_move(step_, *attachment, operation_, planned)) {
      return Outcome::kAwaitsNeighbor;
    }
    admission_.admit_move(attachment->slice_name(), planned.attachment_id(), target).IgnoreError();
    if (operation_.view().request().has_rebalance()) {
      step_.edit_attachment(planned.attachment_id()).set_rebalanced_at_s(step_.unix_time_s);
    }
    ++attachment_move_count_;
    return Outcome::kStarted;
  }

  Step& step_;
  const proto::OperationRecord& operation_;
  const proto::PlannerSettings settings_;
  ReplicaSelector selector_;
  MoveAdmission admission_;
  CopyBudget budget_;
  const bool changes_sites_serially_;
  // Whether a move to another site is active, or is next. Only with `changes_sites_serially_`.
  bool has_site_change_;
  size_t free_slot_count_ = 0;
  bool has_vswitch_move_ = false;
  size_t attachment_move_count_ = 0;
  // By switch name.
  std::map<std::string, uint32_t> move_counts_;
};

}  // namespace

MoveCost predict_move_cost(const ClusterState& state, const proto::PlannerSettings& settings,
                           const proto::OperationRecord& operation,
                           const proto::PlannedMove& move) {
  return predict_move_cost(state, settings, *state.store.find_vswitch(move.vswitch_id()),
                           std::vector(move.switches().begin(), move.switches().end()),
                           operation.view().request().copy_bytes_per_s());
}

bool has_unfinished_move_in_site(const ClusterState& state, const proto::OperationRecord& operation,
                                 const std::string& site) {
  const Cursor cursor = get_cursor(state.store, operation.view().id());
  for (int index = 0; index < operation.plan_size(); ++index) {
    const proto::PlannedMove& move = operation.plan(index);
    const proto::VSwitchRecord* vswitch = state.store.find_vswitch(move.vswitch_id());
    const bool is_pending =
        std::cmp_greater_equal(index, cursor.next_index()) ||
        std::ranges::count(cursor.deferred_indexes(), static_cast<uint32_t>(index)) != 0;
    if (vswitch != nullptr && (is_pending || !is_idle(*vswitch)) &&
        std::ranges::any_of(move.switches(), [&](const std::string& name) {
          return state.get_identity(name).site() == site;
        })) {
      return true;
    }
  }
  return false;
}

DispatchResult dispatch_moves(Step& step, const proto::OperationRecord& operation) {
  Dispatcher dispatcher(step, operation);
  const Cursor before = get_cursor(step.store, operation.view().id());
  Cursor cursor = before;
  cursor.clear_deferred_indexes();
  bool has_progress = false;
  DispatchResult result;
  const auto examine_move = [&](uint32_t index) {
    const auto outcome = dispatcher.dispatch_move(operation.plan(static_cast<int>(index)));
    result.is_limited |= outcome == Dispatcher::Outcome::kLimited;
    result.awaits_neighbor |= outcome == Dispatcher::Outcome::kAwaitsNeighbor;
    if (outcome != Dispatcher::Outcome::kStarted && outcome != Dispatcher::Outcome::kObsolete) {
      cursor.add_deferred_indexes(index);
    } else {
      has_progress = true;
    }
  };
  std::ranges::for_each(before.deferred_indexes(), examine_move);
  const auto has_unexamined_move = [&] {
    return std::cmp_less(cursor.next_index(), operation.plan_size());
  };
  const auto has_free_slot = [&] {
    return dispatcher.has_free_slot(operation.plan(static_cast<int>(cursor.next_index())));
  };
  while (has_unexamined_move() && has_free_slot() &&
         cursor.deferred_indexes_size() < kMaxDeferredMoves) {
    examine_move(cursor.next_index());
    cursor.set_next_index(cursor.next_index() + 1);
  }
  if (has_progress) {
    // A cancellation that commits first must prevent the start.
    step.require_unchanged(get_operation_key(operation));
    set_cursor(step, cursor);
  }
  result.is_limited |= has_unexamined_move() && !has_free_slot();
  return result;
}

}  // namespace zinnia::reconciler
