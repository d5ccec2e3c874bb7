#include "simulation/api_views.h"

#include "simulation/cluster.h"
#include "spec/shard_names.h"

namespace zinnia::simulation {
namespace {

Switches find_switches(const Cluster& cluster, const std::string& primary,
                       const google::protobuf::RepeatedPtrField<std::string>& backups) {
  Switches switches;
  if (!primary.empty()) {
    switches.push_back(&cluster.get_switch(primary));
  }
  for (const std::string& name : backups) {
    switches.push_back(&cluster.get_switch(name));
  }
  return switches;
}

}  // namespace

void flatten_shards(proto::SliceView& view) {
  const std::vector<const proto::VSwitchView*> shards = list_shard_views(view);
  if (std::ranges::any_of(view.vswitches(), &proto::VSwitchView::shards_size)) {
    google::protobuf::RepeatedPtrField<proto::VSwitchView> copies;
    for (const proto::VSwitchView* shard : shards) {
      *copies.Add() = *shard;
    }
    view.mutable_vswitches()->Swap(&copies);
  }
}

void ApiViews::read_if_newer(const SimulatedController& controller) {
  if (controller.get_view_revision() > revision_) {
    previous_revision_ = std::exchange(revision_, controller.get_view_revision());
    read_slices(controller.get_reconciler());
    read_moves(controller.get_reconciler());
    cluster_.notify_observers(&Observer::handle_views, controller.get_reconciler());
  }
}

void ApiViews::poll_next_controller() {
  const SimulatedController& controller = *cluster_.controllers[++poll_count_ % kControllerCount];
  if (is_current() && controller.is_running() && controller.get_view_revision() == revision_) {
    read_slices(controller.get_reconciler());
    cluster_.notify_observers(&Observer::handle_views, controller.get_reconciler());
  }
}

bool ApiViews::is_current() const { return revision_ == cluster_.store.revision; }

void ApiViews::report_state_losses(const proto::SliceList& list) {
  for (const proto::SliceView& view : list.slices()) {
    const std::vector<const proto::VSwitchView*> shards = list_shard_views(view);
    for (int index = 0; index < std::ssize(shards); ++index) {
      const proto::VSwitchView& vswitch = *shards[index];
      const Slice& slice = cluster_.get_slice(view.name());
      // A split or a merge may lie between the two views.
      const auto& known = slice.view.vswitches();
      const int known_index = static_cast<int>(
          std::ranges::find(known, vswitch.id(), &proto::VSwitchView::id) - known.begin());
      // A merge passes the time of a removed shard's loss to shard 0.
      const auto is_inherited = [&](const auto& loss) {
        return loss.second == vswitch.state_lost_at_s() && vswitch.name().ends_with(":0") &&
               std::ranges::count(shards, loss.first, &proto::VSwitchView::id) == 0;
      };
      if (vswitch.state_lost_at_s() != 0 && (known_index < known.size() || known.empty()) &&
          state_losses_.emplace(vswitch.id(), vswitch.state_lost_at_s()).second &&
          !(cluster_.environment.profile.has_transfers &&
            std::ranges::any_of(state_losses_, is_inherited))) {
        cluster_.notify_observers(&Observer::handle_state_loss, slice,
                                  known.empty() ? index : known_index);
      }
    }
  }
}

void ApiViews::read_slices(const Reconciler& api) {
  proto::SliceList list = api.list_slices();
  std::ranges::for_each(*list.mutable_slices(), flatten_shards);
  report_state_losses(list);
  for (proto::SliceView& view : *list.mutable_slices()) {
    Slice& slice = cluster_.get_slice(view.name());
    if (!slice.is_created()) {
      cluster_.environment.write_trace("created: {}", view.ShortDebugString());
    }
    for (const proto::VSwitchView& vswitch : view.vswitches()) {
      if (!vswitch.backups().empty()) {
        last_sets_[vswitch.id()] = list_members(vswitch);
      }
    }
    slice.view = std::move(view);
  }
}

void ApiViews::read_moves(const Reconciler& api) {
  std::map<uint64_t, proto::MoveView> previous = std::exchange(moves_, {});
  proto::MoveList list = api.list_moves();
  for (proto::MoveView& view : *list.mutable_moves()) {
    const proto::MoveView& before = previous[view.id()];
    proto::MoveView& after = moves_[view.id()];
    after = std::move(view);
    if (after.state() != before.state()) {
      cluster_.notify_observers(&Observer::handle_move_change, before, after);
    }
  }
}

Switches ApiViews::list_members(const proto::VSwitchView& vswitch) const {
  Switches members = find_switches(cluster_, vswitch.primary(), vswitch.backups());
  if (members.size() == 1 && last_sets_.contains(vswitch.id())) {
    const SimulatedSwitch* survivor = members.front();
    std::ranges::remove_copy(last_sets_.at(vswitch.id()), std::back_inserter(members), survivor);
  }
  return members;
}

Switches ApiViews::list_pending_members(const proto::VSwitchView& vswitch) const {
  const auto entry = moves_.find(vswitch.active_move_id());
  return entry == moves_.end() || entry->second.state() == proto::MoveView::STATE_QUEUED
             ? Switches()
             : find_switches(cluster_, entry->second.target(), entry->second.backups());
}

Switches ApiViews::list_former_members(const proto::VSwitchView& vswitch) const {
  const Switches pending = list_pending_members(vswitch);
  if (pending.empty() || vswitch.backups().empty() || pending != list_members(vswitch)) {
    return {};
  }
  const proto::MoveView& move = moves_.at(vswitch.active_move_id());
  return find_switches(cluster_, move.source(), move.former_backups());
}

Switches ApiViews::list_participants(const proto::VSwitchView& vswitch) const {
  Switches switches = list_members(vswitch);
  std::ranges::copy(list_pending_members(vswitch), std::back_inserter(switches));
  return switches;
}

}  // namespace zinnia::simulation
