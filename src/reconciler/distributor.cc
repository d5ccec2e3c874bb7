#include "reconciler/distributor.h"

#include <google/protobuf/util/message_differencer.h>

#include "reconciler/fleet/site_traffic.h"
#include "reconciler/fleet/written_levels.h"
#include "reconciler/restore/adoption.h"
#include "reconciler/restore/slice_adoption.h"
#include "reconciler/slices/shards.h"
#include "reconciler/state/attachment_records.h"
#include "reconciler/state/deletions.h"
#include "reconciler/state/endpoint_groups.h"
#include "reconciler/state/slice_reports.h"
#include "reconciler/state/switch_records.h"
#include "reconciler/state/turn_budget.h"
#include "reconciler/switches/registration.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {
namespace {

// Copying this much takes most of a TurnBudget.
constexpr size_t kFullMessageBytes = size_t{512} << 10;
// Per kind of update. A switch applies a message's attachments without serving packets in between.
constexpr size_t kMaxUpdatesPerMessage = 64;

using ForwardingEntries = google::protobuf::RepeatedPtrField<proto::ForwardingEntry>;

// Leaves `version` unset.
proto::ForwardingEntry make_forwarding_entry(const proto::VSwitchRecord& vswitch) {
  const proto::Placement& placement = vswitch.placement();
  const proto::ReplicaSet& current = placement.current();
  // A survivor may have raised the generation, which must never appear with an earlier epoch.
  const Epoch survivor_epoch =
      placement.survivor_id() != 0 ? placement.fence_epoch() : vswitch.former_fence_epoch();
  const View view = std::max(View{current.epoch(), current.term()}, View{survivor_epoch, 1});
  proto::ForwardingEntry entry;
  entry.set_slice_id(placement.slice_id());
  entry.set_endpoint_id(placement.vswitch_id());
  entry.set_epoch(view.first);
  entry.set_term(view.second);
  entry.set_generation(placement.generation());
  entry.set_address(get_primary(current).address());
  entry.set_fence_epoch(placement.fence_epoch());
  for (const proto::Member* member : list_replicas(placement)) {
    entry.add_member_addresses(member->address());
  }
  return entry;
}

// A new replica or gateway must not get the former location that an unconfirmed record may hold.
void apply_reported_location(const ClusterState& state, const std::string& slice_name,
                             proto::ForwardingEntry& entry) {
  if (state.store.is_current(entry.version())) {
    return;
  }
  const proto::LinkStatus& link =
      find_latest_link(state, *state.store.find_slice(slice_name), entry.endpoint_id());
  if (link.peer_epoch() > entry.epoch()) {
    entry.set_epoch(link.peer_epoch());
    entry.clear_term();
    entry.set_generation(link.peer_generation());
    entry.set_address(link.peer_address());
  }
}

uint64_t compute_spec_digest(const proto::AttachmentUpdate& update) {
  proto::AttachmentSpec spec = update.spec();
  spec.clear_gateway();
  spec.clear_gateways();
  spec.clear_site();
  return std::hash<std::string>()(spec.SerializeAsString()) + update.port().link_id();
}

void add_forwarding_entry(const ClusterState& state, EndpointId id, ForwardingEntries& entries) {
  const StoreCache& store = state.store;
  if (const proto::VSwitchRecord* vswitch = store.find_vswitch(id)) {
    proto::ForwardingEntry& entry = *entries.Add() = make_forwarding_entry(*vswitch);
    entry.set_version(vswitch->placement().version());
    apply_reported_location(state, vswitch->slice_name(), entry);
    // A switch replaces a group only by a later one, so a vswitch stays a group of one.
    const auto& record = get_vswitch_entry(store.get_slice_of(*vswitch), id);
    const proto::EndpointGroup& group =
        record.has_shards() ? record.shards() : record.former_shards();
    if (!group.members().empty() && group.members(0).endpoint_id() == id) {
      *entry.mutable_group() = group;
    }
  } else if (const proto::AttachmentRecord* attachment = store.find_attachment(id)) {
    proto::ForwardingEntry& entry = *entries.Add();
    entry.set_slice_id(attachment->update().slice_id());
    entry.set_endpoint_id(id);
    entry.set_version(attachment->update().version());
    if (attachment->update().has_lanes()) {
      *entry.mutable_group() = attachment->update().lanes();
      return;
    }
    entry.set_epoch(attachment->update().epoch());
    entry.set_generation(attachment->update().generation());
    entry.set_address(attachment->address());
    entry.set_term(attachment->update().term());
    entry.set_is_movable_attachment(is_movable(attachment->update().spec()));
    if (entry.is_movable_attachment()) {
      entry.set_spec_version(entry.version());
      entry.set_spec_digest(compute_spec_digest(attachment->update()));
    }
    for (const proto::Member& member : attachment->update().members()) {
      entry.add_member_addresses(member.address());
    }
    apply_reported_location(state, attachment->slice_name(), entry);
  }
}

std::set<IncarnationId> list_gateway_incarnations(const proto::AttachmentUpdate& update) {
  std::set<IncarnationId> incarnations{update.incarnation()};
  for (const proto::Member& member : update.members()) {
    incarnations.insert(member.incarnation());
  }
  return incarnations;
}

void add_attachment_update(const ClusterState& state, const proto::AttachmentRecord& attachment,
                           const proto::Hello& recipient, proto::ControllerMessage& message) {
  const bool is_named =
      list_gateway_incarnations(attachment.update()).contains(recipient.incarnation());
  if (!is_confirmed(state.store, attachment) ||
      (is_named ? !is_gateway_confirmed(attachment, recipient.name())
                : is_unbound(attachment.update()))) {
    return;
  }
  proto::AttachmentUpdate& update = *message.add_attachments();
  update = attachment.update();
  const proto::SliceRecord* slice = state.store.find_slice(attachment.slice_name());
  if (is_named && slice != nullptr) {
    update.set_slice_name(attachment.slice_name());
    update.set_slice_generation(slice->generation());
    update.set_home_gateway(attachment.home_gateway());
    update.set_drain_fence(slice->drain_fence());
    if (is_movable(update.spec())) {
      update.set_spec_digest(compute_spec_digest(update));
      *update.mutable_spec() = localize_spec(update.spec(), recipient.name());
      add_forwarding_entry(state, update.attachment_id(), *update.mutable_neighbors());
    }
    *update.mutable_keys() = slice->keys();
    *update.mutable_site_traffic() = list_site_traffic(state, attachment);
    for (const EndpointId id : list_peer_ids(state.store, attachment)) {
      add_forwarding_entry(state, id, *update.mutable_neighbors());
    }
  }
}

void add_deletion(SliceId slice_id, EndpointId id, bool is_vswitch,
                  proto::ControllerMessage& message) {
  if (is_vswitch) {
    proto::Placement& placement = *message.add_vswitches()->mutable_placement();
    placement.set_slice_id(slice_id);
    placement.set_vswitch_id(id);
    placement.set_deleted(true);
  } else {
    proto::AttachmentUpdate& update = *message.add_attachments();
    update.set_slice_id(slice_id);
    update.set_attachment_id(id);
    update.set_deleted(true);
  }
}

// A new revision alone causes no message. `sent` is the last registration, without its revision.
void add_registration(const StoreCache& store, const proto::Hello& recipient, bool has_content,
                      proto::Registration& sent, proto::ControllerMessage& message) {
  const proto::SwitchRecord* record = store.find_switch(recipient.name());
  if (!recipient.has_registration() || record == nullptr ||
      record->identity().incarnation() != recipient.incarnation() ||
      !store.is_current(store.get_meta().first_id()) || has_unadopted_cordon(store, recipient)) {
    return;
  }
  proto::Registration registration = make_registration(store, *record);
  // The store has lost the process's latest registration, or the cache lags.
  if (registration.store_id() == recipient.registration().store_id()) {
    registration.set_version(std::max(registration.version(), recipient.registration().version()));
  }
  if (has_content || !google::protobuf::util::MessageDifferencer::Equals(registration, sent)) {
    *message.mutable_registration() = sent = registration;
    message.mutable_registration()->set_revision(store.get_latest_revision());
  }
}

const proto::StoreRecord& get_or_empty(const RecordPointer& record) {
  return record ? *record : proto::StoreRecord::default_instance();
}

}  // namespace

Distributor::Outbox& Distributor::open_outbox(ConnectionId connection) {
  Outbox& outbox = outboxes_[connection];
  if (!outbox.blocked) {
    pending_connections_.insert_value(connection);
  }
  return outbox;
}

Distributor::Outbox* Distributor::open_outbox(const IncarnationId& incarnation) {
  const Session* session = state_.observations.find_session(incarnation);
  return session != nullptr && session->connection ? &open_outbox(*session->connection) : nullptr;
}

void Distributor::queue_forwarding(EndpointId endpoint_id, EndpointId recipient_id) {
  std::set<IncarnationId> recipients;
  if (const proto::VSwitchRecord* neighbor = state_.store.find_vswitch(recipient_id)) {
    for (const proto::Member* member : list_named_members(neighbor->placement())) {
      recipients.insert(member->incarnation());
    }
  } else if (const auto* attachment = state_.store.find_attachment(recipient_id)) {
    recipients = list_gateway_incarnations(attachment->update());
  }
  for (const IncarnationId& incarnation : recipients) {
    if (Outbox* outbox = open_outbox(incarnation)) {
      outbox->forwarding.insert_value(endpoint_id);
    }
  }
}

void Distributor::handle_vswitch_change(const RecordChange& change) {
  const proto::Placement& before = get_or_empty(change.before).vswitch().placement();
  const proto::Placement& after = get_or_empty(change.after).vswitch().placement();
  std::set<IncarnationId> recipients;
  // A switch may hold the vswitch under a placement that the store has lost.
  if (change.before && (!is_confirmed(state_.store, before) ||
                        !state_.store.is_lossless_since(before.current().epoch()))) {
    recipients = state_.observations.get_reporting_switches(before.vswitch_id());
  }
  for (const proto::Placement* placement : {&before, &after}) {
    for (const proto::Member* member : list_named_members(*placement)) {
      recipients.insert(member->incarnation());
    }
  }
  for (const IncarnationId& incarnation : recipients) {
    Outbox* outbox = open_outbox(incarnation);
    if (outbox != nullptr && change.after) {
      outbox->vswitches.insert_value(after.vswitch_id());
    } else if (outbox != nullptr) {
      outbox->sent_configs.erase(before.vswitch_id());
      add_deletion(before.slice_id(), before.vswitch_id(), true, outbox->deletions);
    }
  }
  if (change.before && change.after &&
      !google::protobuf::util::MessageDifferencer::Equals(
          make_forwarding_entry(change.before->vswitch()),
          make_forwarding_entry(change.after->vswitch()))) {
    for (const EndpointId id : list_peer_ids(state_.store, change.after->vswitch())) {
      queue_forwarding(after.vswitch_id(), id);
    }
  }
}

void Distributor::handle_attachment_change(const RecordChange& change) {
  const proto::AttachmentUpdate& before = get_or_empty(change.before).attachment().update();
  const proto::AttachmentUpdate& after = get_or_empty(change.after).attachment().update();
  const std::set<IncarnationId> former = list_gateway_incarnations(before);
  std::set<IncarnationId> recipients = list_gateway_incarnations(after);
  const bool has_other_members =
      recipients != former || before.members_size() != after.members_size();
  recipients.insert(former.begin(), former.end());
  if (change.before && (!state_.store.is_current(before.version()) || is_unbound(before))) {
    const auto& holders = state_.observations.get_reporting_switches(before.attachment_id());
    recipients.insert(holders.begin(), holders.end());
  }
  for (const IncarnationId& incarnation : recipients) {
    Outbox* outbox = open_outbox(incarnation);
    if (outbox != nullptr && change.after) {
      outbox->attachments.insert_value(after.attachment_id());
    } else if (outbox != nullptr) {
      add_deletion(before.slice_id(), before.attachment_id(), false, outbox->deletions);
    }
  }
  // A recovery of the vswitch needs the latest version of a movable attachment in its log.
  const bool has_other_version = !after.members().empty() && before.version() != after.version();
  if (change.before && change.after &&
      (before.epoch() != after.epoch() || before.term() != after.term() || has_other_members ||
       has_other_version)) {
    for (const EndpointId id : list_peer_ids(state_.store, change.after->attachment())) {
      queue_forwarding(after.attachment_id(), id);
    }
  }
}

// New keys, generations, shard maps and drain fences travel in the updates of the slice's
// endpoints.
void Distributor::handle_slice_change(const RecordChange& change) {
  const proto::SliceRecord& slice = get_or_empty(change.after).slice();
  const auto get_map_version = [](const auto& entry) { return entry.shards().version(); };
  if (!change.before || (change.before->slice().keys().version() == slice.keys().version() &&
                         change.before->slice().drain_fence() == slice.drain_fence() &&
                         change.before->slice().generation() == slice.generation() &&
                         std::ranges::equal(change.before->slice().vswitches(), slice.vswitches(),
                                            {}, get_map_version, get_map_version))) {
    return;
  }
  const auto resend_record = [&](const std::string& key) {
    if (const RecordPointer record = state_.store.find_record(key)) {
      const RecordChange unchanged{key, record, record};
      record->has_vswitch() ? handle_vswitch_change(unchanged)
                            : handle_attachment_change(unchanged);
    }
  };
  for (const EndpointId id : list_shard_ids(slice)) {
    resend_record(make_key(kVSwitchPrefix, id));
  }
  for (const EndpointId id : slice.attachment_ids()) {
    resend_record(make_key(kAttachmentPrefix, id));
  }
}

void Distributor::queue_pending_releases(const std::string& gateway) {
  const proto::SwitchRecord* record = state_.store.find_switch(gateway);
  if (record == nullptr) {
    return;
  }
  for (const proto::SwitchRecord::PendingRelease& release : record->pending_releases()) {
    Outbox* outbox = open_outbox(release.incarnation());
    if (outbox == nullptr) {
      continue;
    }
    if (state_.store.find_attachment(release.attachment_id()) != nullptr) {
      outbox->attachments.insert_value(release.attachment_id());
    } else if (std::ranges::count(outbox->deletions.attachments(), release.attachment_id(),
                                  &proto::AttachmentUpdate::attachment_id) == 0) {
      add_deletion(release.slice_id(), release.attachment_id(), false, outbox->deletions);
    }
  }
}

void Distributor::handle_switch_change(const RecordChange& change) {
  const proto::Hello& registered = get_or_empty(change.after).switch_record().identity();
  queue_pending_releases(registered.name());
  // Every process gets the revision at which an attachment gives an address up, so that any of them
  // detects a rebuild that lacks it.
  if (get_or_empty(change.after).switch_record().pending_releases_size() >
      get_or_empty(change.before).switch_record().pending_releases_size()) {
    for (const auto& [incarnation, session] : state_.observations.get_sessions()) {
      if (Outbox* outbox = open_outbox(incarnation)) {
        outbox->sent_registration.Clear();
      }
    }
  }
  // The registration of each gateway has a digest of all of them.
  if (registered.gateway() != get_or_empty(change.before).switch_record().identity().gateway() ||
      !change.after) {
    for (const auto& [incarnation, session] : state_.observations.get_sessions()) {
      if (session.identity.gateway()) {
        open_outbox(incarnation);
      }
    }
  }
  for (const IncarnationId& incarnation : state_.observations.get_incarnations(registered.name())) {
    if (Outbox* outbox = open_outbox(incarnation)) {
      outbox->is_predecessor_due = true;
    }
  }
}

// These fields are part of every process's registration.
void Distributor::handle_meta_change(const RecordChange& change) {
  const proto::MetaRecord& before = get_or_empty(change.before).meta();
  const proto::MetaRecord& after = get_or_empty(change.after).meta();
  if (before.first_id() != after.first_id() ||
      before.slice_id_offset() != after.slice_id_offset()) {
    for (const auto& [incarnation, session] : state_.observations.get_sessions()) {
      open_outbox(incarnation);
    }
  }
  if (before.feature_level() == after.feature_level()) {
    return;
  }
  // The level accompanies the updates. Each primary logs it when it handles its own, which bounds
  // the work of one turn.
  const StoreIndexes& indexes = state_.store.get_indexes();
  for (const auto& [incarnation, session] : state_.observations.get_sessions()) {
    if (Outbox* outbox = open_outbox(incarnation)) {
      const auto& vswitch_ids = indexes.vswitches_by_incarnation.get_values(incarnation);
      const auto& attachment_ids =
          indexes.attachments_by_gateway.get_values(session.identity.name());
      outbox->vswitches.insert_values(vswitch_ids);
      outbox->attachments.insert_values(attachment_ids);
      outbox->is_level_due = session.identity.gateway();
    }
  }
}

void Distributor::handle_record_change(const RecordChange& change) {
  if (change.key.starts_with(kVSwitchPrefix)) {
    handle_vswitch_change(change);
  } else if (change.key.starts_with(kAttachmentPrefix)) {
    handle_attachment_change(change);
  } else if (change.key.starts_with(kSwitchPrefix)) {
    handle_switch_change(change);
  } else if (change.key.starts_with(kSlicePrefix)) {
    handle_slice_change(change);
  } else if (change.key == kMetaKey) {
    handle_meta_change(change);
  } else if (change.key == kFleetKey) {
    // A process's registration says whether it is cordoned.
    for (const auto& [incarnation, session] : state_.observations.get_sessions()) {
      open_outbox(incarnation);
    }
  } else if (change.key.starts_with(kKnownSlicePrefix)) {
    is_endpoint_check_due_ = true;
  }
}

void Distributor::synchronize_connection(ConnectionId connection) {
  const Session& session = *state_.observations.find_connection(connection);
  const StoreIndexes& indexes = state_.store.get_indexes();
  Outbox& outbox = open_outbox(connection);
  outbox.sent_configs.clear();
  outbox.is_predecessor_due = true;
  outbox.vswitches =
      PassQueue(indexes.vswitches_by_incarnation.get_values(session.identity.incarnation()));
  outbox.attachments =
      PassQueue(indexes.attachments_by_gateway.get_values(session.identity.name()));
  queue_pending_releases(session.identity.name());
  check_held_endpoints(connection);
}

void Distributor::check_held_endpoints(ConnectionId connection) {
  const Session& session = *state_.observations.find_connection(connection);
  for (const auto& [id, status] : session.vswitches) {
    check_vswitch_status(connection, status);
  }
  for (const auto& [id, status] : session.attachments) {
    check_attachment_status(connection, status);
  }
}

void Distributor::check_vswitch_status(ConnectionId connection,
                                       const proto::VSwitchStatus& status) {
  const IncarnationId& incarnation =
      state_.observations.find_connection(connection)->identity.incarnation();
  const proto::VSwitchRecord* vswitch = state_.store.find_vswitch(status.vswitch_id());
  if (vswitch == nullptr) {
    unknown_endpoints_.try_emplace({connection, status.vswitch_id()},
                                   UnknownEndpoint{status.slice_id(), true});
  } else if (status.placement_version() < vswitch->placement().version() &&
             find_named_member(vswitch->placement(), incarnation) == nullptr) {
    open_outbox(connection).vswitches.insert_value(status.vswitch_id());
  }
}

void Distributor::check_attachment_status(ConnectionId connection,
                                          const proto::AttachmentStatus& status) {
  const IncarnationId& incarnation =
      state_.observations.find_connection(connection)->identity.incarnation();
  const proto::AttachmentRecord* attachment = state_.store.find_attachment(status.attachment_id());
  if (attachment == nullptr) {
    unknown_endpoints_.try_emplace({connection, status.attachment_id()},
                                   UnknownEndpoint{status.slice_id(), false});
  } else if (status.version() < attachment->update().version() &&
             !list_gateway_incarnations(attachment->update()).contains(incarnation)) {
    open_outbox(connection).attachments.insert_value(status.attachment_id());
  }
}

void Distributor::handle_report(ConnectionId connection, const proto::SwitchMessage& message) {
  for (const proto::VSwitchStatus& status : message.vswitches()) {
    if (!status.removed()) {
      check_vswitch_status(connection, status);
    }
  }
  for (const proto::AttachmentStatus& status : message.attachments()) {
    if (!status.removed()) {
      check_attachment_status(connection, status);
    }
  }
}

void Distributor::set_connection_blocked(ConnectionId connection, bool blocked) {
  if (Outbox* outbox = find_value(outboxes_, connection)) {
    outbox->blocked = blocked;
    pending_connections_.erase_value(connection);
    open_outbox(connection);
  }
}

void Distributor::remove_connection(ConnectionId connection) {
  outboxes_.erase(connection);
  pending_connections_.erase_value(connection);
  unknown_endpoints_.erase(unknown_endpoints_.lower_bound({connection, 0}),
                           unknown_endpoints_.upper_bound({connection, UINT64_MAX}));
}

bool Distributor::assign_barrier(uint64_t barrier) {
  if (std::exchange(is_endpoint_check_due_, false)) {
    for (const auto& [incarnation, session] : state_.observations.get_sessions()) {
      if (session.connection) {
        check_held_endpoints(*session.connection);
      }
    }
  }
  bool assigned = false;
  for (auto& [key, endpoint] : unknown_endpoints_) {
    if (endpoint.barrier == 0) {
      endpoint.barrier = barrier;
      assigned = true;
    }
  }
  return assigned;
}

void Distributor::delete_unknown_endpoints(uint64_t completed_barrier) {
  std::erase_if(unknown_endpoints_, [&](const auto& entry) {
    const auto& [connection, id] = entry.first;
    const UnknownEndpoint& endpoint = entry.second;
    if (endpoint.barrier == 0 || endpoint.barrier > completed_barrier) {
      return false;
    }
    const StoreCache& store = state_.store;
    const proto::Hello& identity = state_.observations.find_connection(connection)->identity;
    // A store that was lost or restored may lack an endpoint that nobody deleted.
    const bool is_from_this_store =
        is_deleted(store, endpoint.slice_id, id) &&
        state_.get_identity(identity.name()).incarnation() == identity.incarnation();
    if (is_from_this_store && store.find_vswitch(id) == nullptr &&
        store.find_attachment(id) == nullptr) {
      add_deletion(endpoint.slice_id, id, endpoint.is_vswitch, open_outbox(connection).deletions);
    }
    return true;
  });
}

void Distributor::add_vswitch_update(const proto::VSwitchRecord& vswitch,
                                     const IncarnationId& incarnation, Outbox& outbox,
                                     proto::ControllerMessage& message) const {
  const proto::Placement& placement = vswitch.placement();
  const proto::Member* member = find_named_member(placement, incarnation);
  // The members of a later set would free their replicas.
  if (!is_confirmed(state_.store, placement) ||
      (member == nullptr && find_lost_recovery(state_, placement) != nullptr)) {
    return;
  }
  proto::VSwitchUpdate& update = *message.add_vswitches();
  *update.mutable_placement() = placement;
  if (member == nullptr) {
    outbox.sent_configs.erase(placement.vswitch_id());
    return;
  }
  const proto::VSwitchConfig& config = state_.store.get_config(vswitch);
  const std::pair identity{member->replica_id(), config.version()};
  if (std::exchange(outbox.sent_configs[placement.vswitch_id()], identity) != identity) {
    *update.mutable_config() =
        make_shard_config(state_.store.get_slice_of(vswitch), placement.vswitch_id());
    state_.store.count_copy(update.config().ByteSizeLong());
  }
  *update.mutable_placement()->mutable_outline() = make_outline(state_.store, vswitch);
  *update.mutable_keys() = state_.store.get_slice_of(vswitch).keys();
  if (find_member(placement.current(), incarnation) != nullptr) {
    *update.mutable_site_traffic() = list_site_traffic(state_, vswitch);
  }
  update.set_drain_fence(state_.store.get_slice_of(vswitch).drain_fence());
  // The entry of shard 0 has the shard map.
  if (const auto& entry =
          get_vswitch_entry(state_.store.get_slice_of(vswitch), placement.vswitch_id());
      entry.has_shards() && entry.id() == placement.vswitch_id()) {
    add_forwarding_entry(state_, entry.id(), *update.mutable_neighbors());
  }
  for (const EndpointId id : list_peer_ids(state_.store, vswitch)) {
    add_forwarding_entry(state_, id, *update.mutable_neighbors());
  }
}

void Distributor::add_updates(const proto::Hello& recipient, Outbox& outbox,
                              proto::ControllerMessage& message) const {
  size_t byte_count = 0;
  const auto take_ids = [&](PassQueue<EndpointId>& queue, const auto& add_update) {
    for (size_t count = 0; count < kMaxUpdatesPerMessage && byte_count < kFullMessageBytes;
         ++count) {
      if (const std::optional<EndpointId> id = queue.take_next()) {
        add_update(*id);
      } else if (queue.is_empty()) {
        break;
      }
    }
  };
  take_ids(outbox.attachments, [&](EndpointId id) {
    if (const proto::AttachmentRecord* attachment = state_.store.find_attachment(id)) {
      add_attachment_update(state_, *attachment, recipient, message);
    }
  });
  take_ids(outbox.forwarding,
           [&](EndpointId id) { add_forwarding_entry(state_, id, *message.mutable_forwarding()); });
  take_ids(outbox.vswitches, [&](EndpointId id) {
    const int index = message.vswitches_size();
    if (const proto::VSwitchRecord* vswitch = state_.store.find_vswitch(id)) {
      add_vswitch_update(*vswitch, recipient.incarnation(), outbox, message);
    }
    byte_count += index < message.vswitches_size() ? message.vswitches(index).ByteSizeLong() : 0;
  });
}

void Distributor::build_messages(std::vector<OutgoingMessage>& messages) {
  const StoreCache& store = state_.store;
  for (const TurnBudget budget(store); !budget.is_exhausted();) {
    const ConnectionId connection = pending_connections_.take_next().value_or(0);
    if (connection == 0) {
      return;
    }
    const Session& session = *state_.observations.find_connection(connection);
    if (is_from_other_store(state_, session)) {
      continue;
    }
    const proto::Hello& identity = session.identity;
    const IncarnationId& incarnation = identity.incarnation();
    Outbox& outbox = outboxes_.at(connection);
    proto::ControllerMessage message = std::exchange(outbox.deletions, {});
    if (std::exchange(outbox.is_predecessor_due, false) &&
        state_.get_identity(identity.name()).incarnation() != incarnation) {
      message.set_predecessor(state_.get_identity(identity.name()).incarnation());
    }
    add_updates(identity, outbox, message);
    if (!outbox.vswitches.is_empty() || !outbox.attachments.is_empty() ||
        !outbox.forwarding.is_empty()) {
      pending_connections_.insert_value(connection);
    }
    const bool has_content =
        message.vswitches_size() + message.attachments_size() + message.forwarding_size() != 0 ||
        !message.predecessor().empty();
    if (!retains_foreign_level(store, session)) {
      add_registration(store, identity, has_content, outbox.sent_registration, message);
    }
    if (std::exchange(outbox.is_level_due, false) || has_content || message.has_registration()) {
      message.set_feature_level(store.get_feature_level());
      messages.push_back({connection, std::move(message)});
    }
  }
}

}  // namespace zinnia::reconciler
