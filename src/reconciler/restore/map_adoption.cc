#include "reconciler/restore/map_adoption.h"

#include <fmt/format.h>

#include <algorithm>

#include "reconciler/restore/adoption.h"
#include "reconciler/restore/slice_adoption.h"
#include "reconciler/slices/shard_maps.h"
#include "reconciler/slices/vswitch_creation.h"
#include "reconciler/state/deletions.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/operation_records.h"
#include "reconciler/state/slice_reports.h"

namespace zinnia::reconciler {
namespace {

using proto::BucketTransfer;
using VSwitchEntry = proto::SliceRecord::VSwitch;

struct ReportedMap {
  // From the store or from an outline.
  const proto::EndpointGroup* newest;
  // The highest in any log. A replica can have it without the outline.
  uint64_t logged_version = 0;
};

void add_shard_reports(const ClusterState& state, EndpointId id, ReportedMap& result) {
  for (const IncarnationId& incarnation : state.observations.get_reporting_switches(id)) {
    const Session& session = *state.observations.find_session(incarnation);
    if (const proto::Placement* placement = find_value(session.placements, id);
        placement != nullptr &&
        placement->outline().shards().version() > result.newest->version()) {
      result.newest = &placement->outline().shards();
    }
    if (const proto::VSwitchStatus* status = find_value(session.vswitches, id)) {
      for (const proto::ReplicaStatus& replica : status->replicas()) {
        result.logged_version = std::max(result.logged_version, replica.shard_map_version());
      }
    }
  }
}

ReportedMap find_reported_map(const ClusterState& state, const VSwitchEntry& entry) {
  ReportedMap result{&entry.shards()};
  for (const proto::EndpointGroup* visited = nullptr; visited != result.newest;) {
    visited = result.newest;
    for (const proto::EndpointGroup::Member& member : visited->members()) {
      add_shard_reports(state, member.endpoint_id(), result);
    }
  }
  return result;
}

class MapAdoption {
 public:
  MapAdoption(Step& step, const proto::SliceRecord& slice, int index)
      : step_(step),
        slice_(slice),
        index_(index),
        entry_(slice.vswitches(index)),
        reported_(find_reported_map(step.state, entry_)),
        map_(*reported_.newest) {
    for (const proto::EndpointGroup::Member& member : map_.members()) {
      shards_.push_back(find_shard(member.endpoint_id()));
    }
  }

  void adopt_map() {
    const bool is_loss_accepted = std::ranges::any_of(list_shard_ids(entry_), [&](EndpointId id) {
      return is_state_loss_accepted(step_.store, *step_.store.find_vswitch(id));
    });
    if (std::ranges::none_of(shards_, std::bind_front(&MapAdoption::is_attested, this)) ||
        !(is_loss_accepted || is_outcome_known())) {
      return;
    }
    settle_transfer();
    shards_.resize(map_.members_size());
    if (!is_loss_accepted && !std::ranges::all_of(shards_, is_known)) {
      return;
    }
    edit_shard_map(step_, slice_, index_) = map_;
    erase_removed_shards(step_, slice_.id(), entry_.shards(), map_);
    if (const proto::MoveRecord* move = step_.store.find_move(slice_.resharding_move_id());
        move != nullptr && move->vswitch_id() == entry_.id()) {
      set_final_state(step_, move->view().id(), proto::MoveView::STATE_ABORTED,
                      kRestoredReshardingReason);
      record_resharding_end(step_, slice_, index_, false);
    }
    step_.events.push_back(fmt::format("{}/{}: adopted a map of {} shards from the switches",
                                       slice_.spec().name(), entry_.config().name(),
                                       map_.members_size()));
    if (!write_missing_shards().ok()) {
      step_.writes.clear();
    }
  }

 private:
  static bool is_known(const proto::VSwitchRecord& shard) {
    return shard.placement().version() != 0;
  }

  // The stored record, or else one with the reported placement, if there is any.
  proto::VSwitchRecord find_shard(EndpointId id) const {
    if (const proto::VSwitchRecord* stored = step_.store.find_vswitch(id)) {
      return *stored;
    }
    proto::Placement unknown;
    unknown.set_slice_id(slice_.id());
    unknown.set_vswitch_id(id);
    proto::VSwitchRecord shard;
    shard.set_slice_name(slice_.spec().name());
    *shard.mutable_placement() = find_newest_placement(step_.state, unknown);
    return shard;
  }

  bool is_attested(const proto::VSwitchRecord& shard) const {
    return is_known(shard) &&
           (is_confirmed(step_.store, shard.placement()) || can_adopt_placement(step_, shard));
  }

  const proto::Placement& get_placement(uint32_t shard_index) const {
    return find_newest_placement(step_.state, shards_[shard_index].placement());
  }

  // Whether the status of any replica of the shard satisfies `is_match`.
  bool has_replica(uint32_t shard_index, const auto& is_match) const {
    const EndpointId id = shards_[shard_index].placement().vswitch_id();
    const auto& observations = step_.state.observations;
    return std::ranges::any_of(observations.get_reporting_switches(id), [&](const auto& process) {
      const auto* status = find_value(observations.find_session(process)->vswitches, id);
      return status != nullptr && std::ranges::any_of(status->replicas(), is_match);
    });
  }

  bool is_cut_over_reported() const {
    const BucketTransfer& transfer = map_.transfer();
    const auto has_cut_over = [&](const proto::ReplicaStatus& replica) {
      return replica.bucket_transfer().id() == transfer.id() &&
             replica.bucket_transfer().is_committed();
    };
    return has_replica(transfer.source_index(), has_cut_over) ||
           has_replica(transfer.target_index(), has_cut_over);
  }

  // Whether each commit of the shard is in the log of a member that has reported.
  bool are_commits_reported(uint32_t shard_index) const {
    const proto::Placement& placement = get_placement(shard_index);
    const auto has_reported = [&](const proto::Member& member) {
      return step_.state.get_replica_status(placement, member).replica_id() != 0;
    };
    return intersects_every_majority(
        placement.current(), std::ranges::count_if(placement.current().members(), has_reported));
  }

  // A later map may have recorded a cut-over, and the senders must not return to the source. A
  // shard without a majority gets a primary only after the adoption, so its remaining replicas must
  // answer. One of three cannot rule out a cut-over.
  bool is_outcome_known() const {
    const BucketTransfer& transfer = map_.transfer();
    const bool is_undecided = transfer.phase() > BucketTransfer::PHASE_PREPARING &&
                              transfer.phase() < BucketTransfer::PHASE_REDIRECTING &&
                              !is_cut_over_reported();
    const auto has_reported = [&](uint32_t shard_index) {
      return is_attested(shards_[shard_index]) &&
             (!is_undecided || are_commits_reported(shard_index)) &&
             (step_.state.get_primary_status(get_placement(shard_index)).committed() ||
              has_replica(shard_index, &proto::ReplicaStatus::lacks_majority));
    };
    return reported_.logged_version <= map_.version() &&
           (!map_.has_transfer() || is_empty_fabric_recorded(step_.store) ||
            (has_reported(transfer.source_index()) &&
             (transfer.phase() == BucketTransfer::PHASE_PREPARING ||
              has_reported(transfer.target_index()))));
  }

  // Takes a step that is compatible with whichever one the store has lost.
  void settle_transfer() {
    map_.set_version(step_.store.get_successor(entry_.shards().version()));
    const BucketTransfer& transfer = map_.transfer();
    if (transfer.phase() == BucketTransfer::PHASE_PREPARING) {
      map_.clear_transfer();
      remove_empty_members(map_);
    } else if (transfer.phase() < BucketTransfer::PHASE_REDIRECTING) {
      is_cut_over_reported() ? record_cut_over(map_)
                             : map_.mutable_transfer()->set_phase(BucketTransfer::PHASE_ABORTING);
    }
    retire_unused_indexes(map_);
  }

  absl::Status write_missing_shards() {
    ReplicaSelector selector(step_.state);
    for (const proto::VSwitchRecord& shard : shards_) {
      const EndpointId id = shard.placement().vswitch_id();
      if (step_.store.find_vswitch(id) != nullptr) {
        continue;
      }
      if (is_known(shard)) {
        adopt_vswitch(step_, shard.placement());
        continue;
      }
      if (absl::Status status =
              create_shard(step_, selector, edit_slice(step_, slice_), index_, id);
          !status.ok()) {
        return status;
      }
      proto::VSwitchRecord& created = step_.edit_vswitch(id);
      created.mutable_placement()->set_generation(step_.store.get_next_link_generation(1));
      created.mutable_placement()->set_state_loss_count(kUnknownStateLossCount);
      created.set_state_lost_at_s(step_.unix_time_s);
    }
    return absl::OkStatus();
  }

  Step& step_;
  const proto::SliceRecord& slice_;
  const int index_;
  const VSwitchEntry& entry_;
  const ReportedMap reported_;
  proto::EndpointGroup map_;
  // By shard index.
  std::vector<proto::VSwitchRecord> shards_;
};

// Their creation and their removal are both among the lost writes.
void delete_unlisted_shards(Step& step, const proto::SliceRecord& slice) {
  std::set<EndpointId> ids;
  for (const auto& [incarnation, id] :
       step.state.observations.get_slice_reports(slice.spec().name())) {
    const proto::Placement* placement =
        find_value(step.state.observations.find_session(incarnation)->placements, id);
    if (placement == nullptr || placement->outline().shards().members().empty() ||
        step.store.is_current(id) || step.store.find_vswitch(id) != nullptr ||
        is_deleted(step.store, slice.id(), id)) {
      continue;
    }
    const proto::EndpointGroup& reported = placement->outline().shards();
    if (get_group(slice, reported.members(0).endpoint_id()).version() > reported.version() &&
        ids.insert(id).second) {
      record_deletion(step, slice.id(), id);
    }
  }
}

}  // namespace

bool is_shard_map_outdated(const ClusterState& state, const VSwitchEntry& entry) {
  if (!entry.has_shards() || state.store.is_lossless_since(entry.shards().version())) {
    return false;
  }
  const ReportedMap reported = find_reported_map(state, entry);
  return std::max(reported.newest->version(), reported.logged_version) > entry.shards().version();
}

bool needs_map_adoption(const ClusterState& state, const VSwitchEntry& entry) {
  return !state.store.is_lossless_since(entry.shards().version()) &&
         (!is_shard_map_stable(entry.shards()) || is_shard_map_outdated(state, entry));
}

bool adopt_shard_maps(Step& step, const proto::SliceRecord& slice) {
  for (int index = 0; index < slice.vswitches_size(); ++index) {
    if (!needs_map_adoption(step.state, slice.vswitches(index))) {
      continue;
    }
    if (!is_slice_outdated(step.state, slice)) {
      MapAdoption(step, slice, index).adopt_map();
    }
    return false;
  }
  delete_unlisted_shards(step, slice);
  return !step.has_writes();
}

}  // namespace zinnia::reconciler
