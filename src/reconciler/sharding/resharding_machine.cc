#include "reconciler/sharding/resharding_machine.h"

#include <fmt/format.h>

#include <algorithm>

#include "function/sharding/steering_derivation.h"
#include "reconciler/replicas/port_quarantines.h"
#include "reconciler/restore/map_adoption.h"
#include "reconciler/sharding/scaling.h"
#include "reconciler/sharding/transfer_reports.h"
#include "reconciler/slices/bucket_plan.h"
#include "reconciler/slices/shard_maps.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/timeouts.h"
#include "shard/steering.h"
#include "spec/shard_names.h"

namespace zinnia::reconciler {
namespace {

using proto::BucketTransfer;
using proto::MoveView;

// For the preparation, for the proofs, and from arming to the cut-over. It covers a failover and a
// repair.
constexpr Duration kPhaseTimeout = 10s;
// The resolution of BucketTransferStatus.bytes_copied.
constexpr uint64_t kProgressStepBytes = 1 << 20;
constexpr const char* kCancellationReason = "cancelled by request";

// One evaluation of a vswitch that has a resharding or an unstable map. After a restore or a
// consolidation's timeout it may have no move, and then only returns to a stable map.
class ReshardingStep {
 public:
  ReshardingStep(Step& step, const proto::SliceRecord& slice, int index,
                 const proto::MoveRecord* move, ReshardingTimers& timers)
      : step_(step),
        slice_(slice),
        index_(index),
        map_(slice.vswitches(index).shards()),
        move_(move),
        timers_(timers) {}

  void advance_resharding() {
    // A report triggers an evaluation, but its loss does not.
    step_.schedule_retry(kMemberFailureTimeout);
    advance_map();
    if (!step_.has_writes() && move_ != nullptr) {
      release_consolidation();
    }
  }

 private:
  void advance_map() {
    if (map_.has_transfer()) {
      advance_transfer();
      return;
    }
    const std::vector<PlannedTransfer> plan =
        move_ != nullptr
            ? plan_transfers(map_.bucket_owners(), move_->view().resharding().shard_count())
            : std::vector<PlannedTransfer>();
    if (!plan.empty() && get_abort_reason().empty()) {
      start_transfer(plan.front());
    } else if (is_shard_map_stable(map_) || describe_lagging_owner(step_.state, map_).empty()) {
      // Otherwise a restore could find a map whose transfer names a deleted shard.
      finish_resharding(plan.empty());
    }
  }

  // A decided transfer waits for its endpoints without a limit, and a consolidation must not. Its
  // move ends, and the map later becomes stable without one.
  void release_consolidation() {
    const BucketTransfer& transfer = map_.transfer();
    const auto* operation = step_.store.find_operation(move_->view().operation_id());
    if (operation == nullptr || !operation->view().request().has_consolidate() ||
        (map_.has_transfer() && transfer.phase() < BucketTransfer::PHASE_ABORTING)) {
      return;
    }
    record_progress(0);
    if (!step_.state.has_partial_view &&
        step_.has_elapsed(timers_.progressed_at, kCopyProgressTimeout)) {
      record_resharding_end(step_, slice_, index_, false);
      finish_uncommitted_move(
          describe_timeout(kCopyProgressTimeout, map_.has_transfer()
                                                     ? describe_transfer_blocker(step_.state, map_)
                                                     : describe_lagging_owner(step_.state, map_)),
          map_.members_size());
    }
  }

  void record_progress(uint64_t progress) {
    if (const std::pair phase(slice_.resharding_move_id(), map_.version());
        phase != timers_.phase || progress > timers_.copied_bytes) {
      timers_.phase = phase;
      timers_.copied_bytes = progress;
      timers_.progressed_at = step_.now;
    }
  }

  static std::string describe_timeout(Duration timeout, const std::string& blocker) {
    return fmt::format("timeout after {} s of {}", timeout / 1s, blocker);
  }

  proto::EndpointGroup& edit_map() { return edit_shard_map(step_, slice_, index_); }

  proto::MoveRecord& edit_move() {
    return move_ != nullptr ? step_.edit_move(move_->view().id()) : unstored_move_;
  }

  const proto::Placement& get_placement(uint32_t shard_index) const {
    return get_shard(step_.store, map_, shard_index).placement();
  }

  std::string get_abort_reason() const {
    if (move_ == nullptr) {
      return kRestoredReshardingReason;
    }
    const auto* operation = step_.store.find_operation(move_->view().operation_id());
    return move_->abort_reason().empty() && operation != nullptr && operation->cancel_requested()
               ? kCancellationReason
               : move_->abort_reason();
  }

  void start_transfer(const PlannedTransfer& planned) {
    transfer_port_quarantines(step_, get_placement(planned.source), get_placement(planned.target));
    proto::EndpointGroup& map = edit_map();
    BucketTransfer& transfer = *map.mutable_transfer();
    transfer.set_id(map.version());
    transfer.set_source_index(planned.source);
    transfer.set_target_index(planned.target);
    transfer.set_source_generation(get_placement(planned.source).generation());
    transfer.set_target_generation(get_placement(planned.target).generation());
    transfer.mutable_buckets()->assign(planned.buckets.begin(), planned.buckets.end());
    transfer.set_copy_bytes_per_s(move_->copy_bytes_per_s());
    MoveView& view = *edit_move().mutable_view();
    view.set_source(get_primary(get_placement(planned.source).current()).switch_name());
    view.set_target(get_primary(get_placement(planned.target).current()).switch_name());
  }

  void advance_transfer() {
    const BucketTransfer& transfer = map_.transfer();
    const auto& source =
        get_transfer_status(step_.state, map_, get_placement(transfer.source_index()));
    const auto& target =
        get_transfer_status(step_.state, map_, get_placement(transfer.target_index()));
    const std::string blocker = describe_transfer_blocker(step_.state, map_);
    if (transfer.phase() >= BucketTransfer::PHASE_REDIRECTING) {
      if (blocker.empty()) {
        enter_next_phase(source);
      }
    } else if (source.is_committed() || target.is_committed()) {
      record_cut_over(edit_map());
      MoveView::Resharding& resharding = *edit_move().mutable_view()->mutable_resharding();
      resharding.set_transferred_bucket_count(resharding.transferred_bucket_count() +
                                              transfer.buckets().size());
    } else if (source.is_finished() && target.is_finished()) {
      const std::string& refusal = source.refusal().empty() ? target.refusal() : source.refusal();
      if (!adopt_steering_exceptions(source.steering_exceptions())) {
        record_abort(refusal.empty() ? "a shard lost its state during the transfer" : refusal);
      }
      edit_map().clear_transfer();
    } else if (transfer.phase() != BucketTransfer::PHASE_ABORTING) {
      advance_undecided_transfer(source, blocker);
    }
  }

  // The source owns both the former and the new bucket of each subscriber, so no packet changes its
  // shard. Returns true if the transfer should be repeated.
  bool adopt_steering_exceptions(const SteeringRanges& exceptions) {
    if (exceptions.empty()) {
      return false;
    }
    if (const std::pair transfer(slice_.resharding_move_id(), map_.transfer().buckets());
        std::exchange(timers_.repeated_transfer, transfer) != transfer) {
      timers_.first_attempt_id = map_.transfer().id();
    }
    // An exception from an earlier split may be obsolete. One from an earlier attempt is needed, so
    // its subscriber has addresses on both sides.
    proto::Steering steering = map_.steering();
    if (!add_steering_exceptions(exceptions, steering,
                                 timers_.first_attempt_id == map_.transfer().id()) ||
        check_steering(slice_.vswitches(index_).config().functions(), steering)) {
      return false;
    }
    *edit_map().mutable_steering() = std::move(steering);
    edit_map().set_steering_version(edit_map().version());
    proto::VSwitchConfig& config =
        *edit_slice(step_, slice_).mutable_vswitches(index_)->mutable_config();
    config.set_version(step_.store.get_successor(config.version()));
    edit_map().set_min_config_version(config.version());
    return true;
  }

  void advance_undecided_transfer(const proto::BucketTransferStatus& source,
                                  const std::string& blocker) {
    // The end of the copy and a narrow path each start another timeout.
    record_progress(source.is_ready() ? UINT64_MAX - (source.has_narrow_path() ? 0 : 1)
                                      : source.bytes_copied());
    if (!get_abort_reason().empty()) {
      abort_transfer(get_abort_reason());
    } else if (blocker.empty()) {
      enter_next_phase(source);
    } else if (!step_.state.has_partial_view &&
               step_.has_elapsed(timers_.progressed_at, get_phase_timeout(source))) {
      abort_transfer(describe_timeout(get_phase_timeout(source), blocker));
    }
  }

  Duration get_phase_timeout(const proto::BucketTransferStatus& source) const {
    if (source.has_narrow_path()) {
      return kNarrowPathTimeout;
    }
    if (map_.transfer().phase() != BucketTransfer::PHASE_COPYING || source.is_ready()) {
      return kPhaseTimeout;
    }
    const uint64_t bytes_per_s = map_.transfer().copy_bytes_per_s();
    return kCopyProgressTimeout +
           std::chrono::seconds(bytes_per_s != 0 ? kProgressStepBytes / bytes_per_s : 0);
  }

  void enter_next_phase(const proto::BucketTransferStatus& source) {
    BucketTransfer& transfer = *edit_map().mutable_transfer();
    MoveView& view = *edit_move().mutable_view();
    switch (transfer.phase()) {
      case BucketTransfer::PHASE_PREPARING:
        transfer.set_phase(BucketTransfer::PHASE_COPYING);
        view.set_state(MoveView::STATE_COPYING);
        edit_move().set_attempt_count(edit_move().attempt_count() + 1);
        break;
      case BucketTransfer::PHASE_COPYING:
        transfer.set_phase(BucketTransfer::PHASE_ARMED);
        view.set_state(MoveView::STATE_ARMED);
        view.set_armed_at_s(std::max(step_.unix_time_s, view.started_at_s()));
        break;
      case BucketTransfer::PHASE_REDIRECTING:
        transfer.set_phase(BucketTransfer::PHASE_FINISHING);
        break;
      default:
        edit_map().clear_transfer();
        view.set_entries_copied(view.entries_copied() + source.entries_copied());
        view.set_pause_s(std::max(view.pause_s(), static_cast<double>(source.pause_ns()) / 1e9));
    }
  }

  // Keeps an earlier reason.
  void record_abort(const std::string& reason) {
    edit_move().set_abort_reason(get_abort_reason().empty() ? reason : get_abort_reason());
    edit_move().mutable_view()->set_state(MoveView::STATE_ABORTING);
  }

  void abort_transfer(const std::string& reason) {
    record_abort(reason);
    if (map_.transfer().phase() == BucketTransfer::PHASE_PREPARING) {
      edit_map().clear_transfer();
    } else {
      edit_map().mutable_transfer()->set_phase(BucketTransfer::PHASE_ABORTING);
    }
  }

  void finish_resharding(bool is_committed) {
    int shard_count = map_.members_size();
    if (!is_shard_map_stable(map_)) {
      proto::EndpointGroup& map = edit_map();
      remove_empty_members(map);
      erase_removed_shards(step_, slice_.id(), map_, map);
      shard_count = map.members_size();
    }
    if (move_ == nullptr) {
      return;
    }
    record_resharding_end(step_, slice_, index_, is_committed);
    const MoveView& view = move_->view();
    if (is_committed) {
      edit_move().mutable_view()->set_entries_total(view.entries_copied());
      set_final_state(step_, view.id(), MoveView::STATE_COMMITTED, "");
      return;
    }
    finish_uncommitted_move(get_abort_reason(), shard_count);
  }

  void finish_uncommitted_move(const std::string& reason, int shard_count) {
    const MoveView& view = move_->view();
    set_final_state(
        step_, view.id(),
        reason == kCancellationReason ? MoveView::STATE_CANCELLED : MoveView::STATE_ABORTED,
        fmt::format("{}; {} of {} buckets were transferred, and the vswitch has {}", reason,
                    view.resharding().transferred_bucket_count(), view.resharding().bucket_count(),
                    format_shard_count(shard_count)));
  }

  Step& step_;
  const proto::SliceRecord& slice_;
  const int index_;
  const proto::EndpointGroup& map_;
  const proto::MoveRecord* const move_;
  ReshardingTimers& timers_;
  proto::MoveRecord unstored_move_;
};

// Makes a vswitch with one shard an unsharded one.
void remove_shard_map(Step& step, const proto::SliceRecord& slice, int index) {
  proto::SliceRecord::VSwitch& entry = *edit_slice(step, slice).mutable_vswitches(index);
  *entry.mutable_former_shards() = entry.shards();
  entry.clear_shards();
  entry.mutable_config()->set_version(step.store.get_successor(entry.config().version()));
  step.edit_vswitch(entry.id());
}

}  // namespace

void reconcile_shards(Step& step, const proto::SliceRecord& slice, ReshardingTimers& timers,
                      RateTrends& trends) {
  if (std::ranges::none_of(slice.vswitches(), &proto::SliceRecord::VSwitch::has_shards)) {
    return;
  }
  sample_packet_rates(step, slice, trends);
  if (!adopt_shard_maps(step, slice) || !check_slice_confirmed(step.state, slice).ok()) {
    step.schedule_retry(kMemberFailureTimeout);
    return;
  }
  const proto::MoveRecord* move = step.store.find_move(slice.resharding_move_id());
  for (int index = 0; index < slice.vswitches_size(); ++index) {
    const proto::SliceRecord::VSwitch& entry = slice.vswitches(index);
    const bool has_move = move != nullptr && move->vswitch_id() == entry.id();
    if (has_move || !is_shard_map_stable(entry.shards())) {
      ReshardingStep(step, slice, index, has_move ? move : nullptr, timers).advance_resharding();
      return;
    }
    if (entry.shards().members_size() == 1 && !slice.spec().vswitches(index).has_sharding()) {
      step.schedule_retry(kMemberFailureTimeout);
      if (describe_lagging_endpoint(step.state, entry.shards()).empty()) {
        remove_shard_map(step, slice, index);
        return;
      }
    }
  }
  scale_vswitches(step, slice, trends);
}

void add_resharding_progress(const ClusterState& state, const proto::MoveRecord& move,
                             MoveView& view) {
  const proto::EndpointGroup& map =
      get_group(*state.store.find_slice(view.slice()), move.vswitch_id());
  if (!map.has_transfer()) {
    view.set_detail(describe_lagging_owner(state, map));
    return;
  }
  const proto::VSwitchRecord& source = get_shard(state.store, map, map.transfer().source_index());
  view.set_entries_copied(view.entries_copied() +
                          get_transfer_status(state, map, source.placement()).entries_copied());
  view.set_entries_total(std::max(view.entries_total(), view.entries_copied()));
  view.set_detail(describe_transfer_blocker(state, map));
}

}  // namespace zinnia::reconciler
