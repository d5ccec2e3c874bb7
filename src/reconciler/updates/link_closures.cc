#include "reconciler/updates/link_closures.h"

#include <fmt/format.h>

#include "base/bytes.h"
#include "base/link_closure_timeouts.h"
#include "reconciler/restore/slice_adoption.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/slice_reports.h"
#include "shard/sibling_record.h"

namespace zinnia::reconciler {
namespace {

// One end of a link that the update removes or resets.
struct ClosingEnd {
  proto::LinkClosure closure;
  EndpointId id = 0;
  EndpointId peer_id = 0;
  // "vswitch NAME.PORT" or "attachment NAME".
  std::string name;
  // The primary or the active gateway, and then every switch that may replace it.
  std::vector<proto::Member> recipients;
  // Why its reports prove nothing yet, or empty.
  std::string blocker;
  google::protobuf::RepeatedPtrField<proto::LinkDrain> drains;
  bool needs_drain = false;
};

// Of an attachment. Zero unless `step` changes it, and the maximum if `step` deletes the
// attachment.
uint32_t find_next_generation(const Step& step, EndpointId id) {
  const proto::AttachmentRecord* stored = step.store.find_attachment(id);
  const auto* write = find_value(step.writes, make_key(kAttachmentPrefix, id));
  if (stored == nullptr || write == nullptr) {
    return 0;
  }
  const uint32_t generation =
      *write != nullptr ? (*write)->attachment().update().generation() : UINT32_MAX;
  return generation != stored->update().generation() ? generation : 0;
}

// After a restore, an update may only record the generation that the link already has.
uint32_t get_peer_generation(const proto::ReplicaStatus& primary, const proto::Port& port) {
  const auto link = std::ranges::find(primary.links(), port.peer_id(), &proto::LinkStatus::peer_id);
  return link != primary.links().end() ? link->peer_generation() : 0;
}

ClosingEnd build_vswitch_end(const ClusterState& state, const proto::VSwitchRecord& vswitch,
                             const proto::Port& port, const proto::LinkClosure& closure) {
  const proto::Placement& placement = vswitch.placement();
  const proto::ReplicaStatus& primary = state.get_primary_status(placement);
  ClosingEnd end{
      .closure = closure,
      .id = placement.vswitch_id(),
      .peer_id = port.peer_id(),
      .name = fmt::format("vswitch {}.{}", get_shard_name(state.store, vswitch), port.name()),
      .recipients = {state.get_acting_primary(placement)},
      .drains = primary.link_drains()};
  end.closure.set_vswitch_id(end.id);
  for (const proto::Member* member : list_replicas(placement)) {
    end.recipients.push_back(*member);
  }
  if (!primary.committed() || primary.lacks_majority() || is_recovering(placement)) {
    // After a restore, its recovery needs this update.
    end.blocker =
        is_confirmed(state.store, placement) ? "has no connected primary with a majority" : "";
  } else if (std::ranges::count(primary.pinned_link_ids(), port.link_id()) != 0) {
    end.blocker = "is still copying the packets from its link to its backups";
  }
  return end;
}

ClosingEnd build_attachment_end(const Step& step, const proto::AttachmentRecord& attachment,
                                EndpointId peer_id, const proto::LinkClosure& closure,
                                uint32_t link_generation) {
  const ClusterState& state = step.state;
  const proto::AttachmentUpdate& update = attachment.update();
  ClosingEnd end{.closure = closure,
                 .id = update.attachment_id(),
                 .peer_id = peer_id,
                 .name = "attachment " + update.spec().name(),
                 .recipients = {make_gateway_member(attachment)},
                 .drains = state.get_attachment_status(attachment).link_drains()};
  end.closure.set_attachment_id(end.id);
  end.closure.set_next_peer_generation(find_next_generation(step, end.id));
  end.recipients.insert(end.recipients.end(), update.members().begin(), update.members().end());
  if (!state.is_reachable(end.recipients.front())) {
    end.blocker = fmt::format("is at gateway {}, which is not connected", update.spec().gateway());
  } else if (update.has_move()) {
    end.blocker = fmt::format("is in move {}", update.move().id());
  } else if (link_generation > update.generation()) {
    end.blocker = "is in a takeover";
  }
  return end;
}

// Whether the packets of the attachment's link are lost with its gateway. A silent gateway may be
// paused or cut off, and still hold them, unless a loss of state at `peer` has since reset the
// link.
bool is_gateway_lost(const ClusterState& state, const proto::AttachmentRecord& attachment,
                     const proto::Placement& peer, uint32_t link_generation) {
  const proto::Member gateway = make_gateway_member(attachment);
  const uint32_t peer_generation =
      get_link_status(state.get_attachment_status(attachment), peer.vswitch_id()).peer_generation();
  const bool has_missed_reset = peer_generation != 0 && peer_generation < peer.generation() &&
                                !state.is_reachable_only_elsewhere({&gateway});
  // A later generation belongs to a takeover that the store has yet to record.
  return link_generation <= attachment.update().generation() && !state.is_reachable(gateway) &&
         (state.is_gone(gateway) || has_missed_reset);
}

bool has_link(const proto::SliceRecord& slice, LinkId id) {
  return std::ranges::count(slice.link_ids(), get_logical_link_id(id), get_logical_link_id) != 0;
}

// The gateway that reports the latest view of attachment `id`, or else the stored one, or none.
std::string find_running_gateway(const ClusterState& state, SliceId slice_id, EndpointId id) {
  const proto::AttachmentRecord* stored = state.store.find_attachment(id);
  std::string name = stored != nullptr ? stored->update().spec().gateway() : "";
  View latest_view;
  for (const auto& [gateway, status] : list_attachment_reports(state, slice_id, id)) {
    if (const View view{status->epoch(), status->term()}; view > latest_view) {
      latest_view = view;
      name = gateway.switch_name();
    }
  }
  return name;
}

// Names a link of `running` that `next_slice` removes or gives another gateway. Empty if none.
std::string describe_ended_link(const ClusterState& state, const proto::SliceRecord& running,
                                const proto::SliceRecord& next_slice) {
  for (int index = 0; index < running.link_ids_size(); ++index) {
    if (!has_link(next_slice, running.link_ids(index))) {
      const proto::LinkSpec& link = running.spec().links(index);
      return fmt::format("the link from {} to {}", link.from(), link.to());
    }
  }
  for (int index = 0; index < next_slice.attachment_ids_size(); ++index) {
    const proto::AttachmentSpec& spec = next_slice.spec().attachments(index);
    const std::string gateway =
        find_running_gateway(state, running.id(), next_slice.attachment_ids(index));
    if (!spec.all_active() && state.store.find_switch(gateway) != nullptr &&
        !is_gateway_allowed(spec, state.get_identity(gateway))) {
      return fmt::format("the link of attachment {} at gateway {}", spec.name(), gateway);
    }
  }
  return "";
}

// After a rebuild or a restore, the stored records may not name the ends that a drain must reach.
absl::Status check_unconfirmed_links(const Step& step, const proto::SliceRecord* stored,
                                     const proto::SliceRecord& next_slice) {
  const ClusterState& state = step.state;
  const bool is_outdated =
      stored == nullptr || stored->id() != next_slice.id() || is_slice_outdated(state, *stored);
  if (!is_outdated && check_slice_confirmed(state, *stored).ok() &&
      std::ranges::all_of(stored->attachment_ids(), [&](EndpointId id) {
        return is_confirmed(step.store, *step.store.find_attachment(id));
      })) {
    return absl::OkStatus();
  }
  const absl::StatusOr<RunningSlice> running = find_running_slice(step, next_slice.spec().name());
  if (!running.ok()) {
    return running.status();
  }
  const std::string link = describe_ended_link(state, running->record, next_slice);
  if (link.empty()) {
    return absl::OkStatus();
  }
  return {is_outdated ? absl::StatusCode::kFailedPrecondition : absl::StatusCode::kAborted,
          fmt::format("the update ends {}, which cannot be drained until the rebuilt or restored "
                      "store has confirmed the slice; first apply the slice with the links and "
                      "gateways that it runs, or discard the link's packets with "
                      "--allow-packet-loss",
                      link)};
}

void add_closing_ends(const Step& step, const proto::VSwitchRecord& vswitch,
                      const proto::SliceRecord& next_slice, std::vector<ClosingEnd>& ends) {
  const ClusterState& state = step.state;
  for (const proto::Port& port : list_link_ports(step.store, vswitch)) {
    const uint32_t generation =
        get_peer_generation(state.get_primary_status(vswitch.placement()), port);
    const bool is_removed = !has_link(next_slice, port.link_id());
    proto::LinkClosure closure;
    closure.set_link_id(port.link_id());
    closure.set_next_peer_generation(is_removed ? 0 : find_next_generation(step, port.peer_id()));
    if (!is_removed && closure.next_peer_generation() <= generation) {
      continue;
    }
    const proto::AttachmentRecord* attachment = step.store.find_attachment(port.peer_id());
    if (attachment != nullptr && attachment->update().has_lanes()) {
      continue;
    }
    // After check_unconfirmed_links(), the switches do not run the link of an unconfirmed record.
    const bool can_drain =
        is_confirmed(step.store, vswitch.placement()) &&
        (attachment != nullptr
             ? is_confirmed(step.store, *attachment) &&
                   !is_gateway_lost(state, *attachment, vswitch.placement(), generation)
             : is_confirmed(step.store, step.store.find_vswitch(port.peer_id())->placement()));
    if (can_drain && attachment != nullptr) {
      ends.emplace_back(build_attachment_end(step, *attachment, vswitch.placement().vswitch_id(),
                                             closure, generation))
          .needs_drain = true;
    }
    ends.emplace_back(build_vswitch_end(state, vswitch, port, closure)).needs_drain = can_drain;
  }
}

// The packets on their way from one shard to another would be deleted with the vswitch.
void add_sibling_ends(const Step& step, const proto::SliceRecord::VSwitch& entry,
                      std::vector<ClosingEnd>& ends) {
  proto::ShardIdentity identity;
  identity.set_vswitch_id(entry.id());
  for (const proto::EndpointGroup::Member& shard : entry.shards().members()) {
    identity.set_index(shard.index());
    for (const proto::EndpointGroup::Member& sibling : entry.shards().members()) {
      if (&sibling == &shard) {
        continue;
      }
      proto::Port port;
      port.set_peer_id(sibling.endpoint_id());
      port.set_link_id(get_sibling_link_id(identity, entry.shards(), sibling.index()));
      proto::LinkClosure closure;
      closure.set_link_id(port.link_id());
      const proto::VSwitchRecord& vswitch = *step.store.find_vswitch(shard.endpoint_id());
      ClosingEnd& end = ends.emplace_back(build_vswitch_end(step.state, vswitch, port, closure));
      end.name = fmt::format("shard {} (to shard {})", get_shard_name(step.store, vswitch),
                             sibling.index());
      end.needs_drain = true;
    }
  }
}

std::vector<ClosingEnd> list_closing_ends(const Step& step, const proto::SliceRecord& slice,
                                          const proto::SliceRecord& next_slice) {
  std::vector<ClosingEnd> ends;
  // An adopted slice replaces one that a lost write has deleted, and no gateway has those links.
  if (next_slice.id() != slice.id()) {
    return ends;
  }
  for (const proto::SliceRecord::VSwitch& entry : slice.vswitches()) {
    bool is_draining = true;
    for (const EndpointId id : list_shard_ids(entry)) {
      const size_t former_count = ends.size();
      add_closing_ends(step, *step.store.find_vswitch(id), next_slice, ends);
      is_draining &=
          std::ranges::any_of(std::span(ends).subspan(former_count), &ClosingEnd::needs_drain);
    }
    // The shards of a vswitch that stays pause their sibling links instead. Otherwise one that has
    // applied the update would send packets to one that still outputs them to the drained link.
    const bool is_removed = std::ranges::count(next_slice.vswitches(), entry.id(),
                                               &proto::SliceRecord::VSwitch::id) == 0;
    if (is_draining && is_removed) {
      add_sibling_ends(step, entry, ends);
    }
  }
  return ends;
}

// A new link could send a flow through another lane before the client has read its earlier frames.
absl::Status check_closing_lanes(const ClusterState& state, const proto::SliceRecord& slice,
                                 const proto::SliceRecord& next_slice) {
  for (const EndpointId id : slice.attachment_ids()) {
    const proto::AttachmentRecord& attachment = *state.store.find_attachment(id);
    const proto::AttachmentUpdate& update = attachment.update();
    const auto is_idle = [&](const proto::Member& gateway) {
      return state.is_reachable(gateway) &&
             state.get_attachment_status(attachment, gateway).lane().state() ==
                 proto::LaneStatus::STATE_IDLE;
    };
    if (update.has_lanes() && is_confirmed(state.store, attachment) &&
        std::ranges::count(next_slice.link_ids(), update.port().link_id()) == 0 &&
        !std::ranges::all_of(update.members(), is_idle)) {
      return absl::FailedPreconditionError(
          fmt::format("the update ends the link of attachment {}, whose lanes may have a client; "
                      "disconnect it, or discard the link's packets with --allow-packet-loss",
                      update.spec().name()));
    }
  }
  return absl::OkStatus();
}

const proto::LinkDrain& find_drain(const ClosingEnd& end) {
  const auto drain = std::ranges::find_if(end.drains, [&](const proto::LinkDrain& candidate) {
    return candidate.drain_id() == end.closure.drain_id() &&
           candidate.drain_fence() == end.closure.drain_fence() &&
           candidate.link_id() == end.closure.link_id();
  });
  return drain != end.drains.end() ? *drain : proto::LinkDrain::default_instance();
}

// Empty once the stage is complete.
std::string describe_blocker(const std::vector<ClosingEnd>& ends, bool is_input_stopped) {
  std::map<std::pair<LinkId, EndpointId>, uint64_t> consumed_offsets;
  for (const ClosingEnd& end : ends) {
    if (!end.blocker.empty()) {
      return end.name + " " + end.blocker;
    }
    consumed_offsets[{end.closure.link_id(), end.id}] = find_drain(end).consumed_offset();
  }
  for (const ClosingEnd& end : ends) {
    const proto::LinkDrain& drain = find_drain(end);
    // A drained vswitch sends again if another closing link brings a packet. The offsets of that
    // link then differ until the vswitch's next report.
    const bool is_empty = drain.is_drained() &&
                          drain.sent_offset() == consumed_offsets[{drain.link_id(), end.peer_id}];
    if (end.needs_drain && !(is_input_stopped ? is_empty : drain.drain_id() != 0)) {
      return end.name + " has not reported that its link has delivered its packets";
    }
  }
  return "";
}

std::vector<OutgoingMessage> build_messages(const ClusterState& state,
                                            const std::vector<ClosingEnd>& ends, bool stops_input) {
  // A vswitch must learn of all its closing links at once.
  std::map<ConnectionId, proto::ControllerMessage> messages_by_connection;
  for (const ClosingEnd& end : ends) {
    std::set<ConnectionId> connections;
    for (const proto::Member& recipient : end.recipients) {
      const Session* session = state.observations.find_session(recipient.incarnation());
      if (session != nullptr && session->connection &&
          connections.insert(*session->connection).second) {
        proto::LinkClosure& closure =
            *messages_by_connection[*session->connection].add_link_closures();
        closure = end.closure;
        closure.set_stops_input(stops_input && end.needs_drain);
      }
    }
  }
  std::vector<OutgoingMessage> messages;
  messages.reserve(messages_by_connection.size());
  for (auto& [connection, message] : messages_by_connection) {
    messages.push_back({connection, std::move(message)});
  }
  return messages;
}

bool is_same_message(const OutgoingMessage& first, const OutgoingMessage& second) {
  return first.connection == second.connection &&
         first.message.SerializeAsString() == second.message.SerializeAsString();
}

}  // namespace

absl::Status check_closing_links(const Step& step, const std::string& slice_name) {
  const auto* write = find_value(step.writes, make_key(kSlicePrefix, slice_name));
  if (write == nullptr) {
    return absl::OkStatus();
  }
  const proto::SliceRecord* stored = step.store.find_slice(slice_name);
  const absl::Status status = check_unconfirmed_links(step, stored, (*write)->slice());
  return status.ok() && stored != nullptr
             ? check_closing_lanes(step.state, *stored, (*write)->slice())
             : status;
}

LinkCloser::LinkCloser(const ReconcilerOptions& options, Time request_time)
    : options_(&options),
      first_deadline_(request_time + kLinkClosureTimeout),
      deadline_(first_deadline_) {}

absl::Status LinkCloser::close_links(const Step& step, const std::string& slice_name,
                                     std::vector<OutgoingMessage>& messages) {
  const auto* write = find_value(step.writes, make_key(kSlicePrefix, slice_name));
  const proto::SliceRecord* stored = step.store.find_slice(slice_name);
  if (absl::Status status = check_closing_links(step, slice_name);
      !status.ok() || write == nullptr || stored == nullptr) {
    return status;
  }
  // Another update has committed, so this one may end other links.
  if (std::exchange(slice_generation_, stored->generation()) != stored->generation()) {
    restart_drain(messages);
  }
  std::vector<ClosingEnd> ends = list_closing_ends(step, *stored, (*write)->slice());
  for (ClosingEnd& end : ends) {
    if (end.needs_drain && drain_id_ == 0) {
      drain_id_ = load<uint64_t>(view_string(options_->generate_random_bytes(8)).data()) | 1;
    }
    end.closure.set_drain_id(end.needs_drain ? drain_id_ : 0);
    end.closure.set_drain_fence(stored->drain_fence());
    if (step.state.is_reachable_only_elsewhere({&end.recipients.front()})) {
      return absl::UnavailableError(
          fmt::format("the update ends a link at switch {}, which only another controller reaches",
                      end.recipients.front().switch_name()));
    }
  }
  if (!stops_input_ && describe_blocker(ends, false).empty()) {
    stops_input_ = true;
    deadline_ = step.now + kLinkDrainTimeout;
  }
  if (std::vector<OutgoingMessage> due = build_messages(step.state, ends, stops_input_);
      step.now >= next_send_time_ || !std::ranges::equal(due, sent_messages_, is_same_message)) {
    next_send_time_ = step.now + kLinkClosureInterval;
    messages.insert(messages.end(), due.begin(), due.end());
    sent_messages_ = std::move(due);
  }
  const std::string blocker = describe_blocker(ends, stops_input_);
  return blocker.empty() ? absl::OkStatus()
                         : absl::AbortedError(fmt::format(
                               "the update ends a link, but {}; apply it again, or discard the "
                               "link's packets with --allow-packet-loss",
                               blocker));
}

void LinkCloser::resume_input(std::vector<OutgoingMessage>& messages) const {
  for (const OutgoingMessage& sent : sent_messages_) {
    for (proto::LinkClosure& closure :
         *messages.emplace_back(sent).message.mutable_link_closures()) {
      closure.clear_stops_input();
    }
  }
}

void LinkCloser::restart_drain(std::vector<OutgoingMessage>& messages) {
  if (std::exchange(stops_input_, false)) {
    resume_input(messages);
    sent_messages_.clear();
    // The reports of the former drain prove nothing once its ends have resumed.
    drain_id_ = 0;
    deadline_ = first_deadline_;
  }
}

void fence_overdue_drains(Step& step, const proto::SliceRecord& slice) {
  const Observations& observations = step.state.observations;
  uint64_t awaited_fence = 0;
  for (const EndpointId id : list_endpoint_ids(slice)) {
    for (const IncarnationId& incarnation : observations.get_reporting_switches(id)) {
      const Session& session = *observations.find_session(incarnation);
      if (const proto::VSwitchStatus* vswitch = find_value(session.vswitches, id)) {
        awaited_fence = std::max(awaited_fence, vswitch->awaited_drain_fence());
      } else if (const proto::AttachmentStatus* attachment = find_value(session.attachments, id)) {
        awaited_fence = std::max(awaited_fence, attachment->awaited_drain_fence());
      }
    }
  }
  if (awaited_fence > slice.drain_fence()) {
    step.edit_record(make_key(kSlicePrefix, slice.spec().name()))
        .mutable_slice()
        ->set_drain_fence(std::max(awaited_fence, step.store.get_successor(slice.drain_fence())));
    step.events.push_back(
        fmt::format("slice {}: an overdue drain of a link is fenced", slice.spec().name()));
  }
}

}  // namespace zinnia::reconciler
