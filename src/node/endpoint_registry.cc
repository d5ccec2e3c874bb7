#include "node/endpoint_registry.h"

namespace zinnia {

proto::EndpointStatistics EndpointRegistry::CounterRecord::build_statistics(EndpointId id) const {
  proto::EndpointStatistics statistics;
  statistics.set_endpoint_id(id);
  statistics.set_slice_id(slice_id);
  statistics.set_counter_generation(generation);
  statistics.set_packets_in(counters.packets_in);
  statistics.set_bytes_in(counters.bytes_in);
  statistics.set_packets_out(counters.packets_out);
  statistics.set_bytes_out(counters.bytes_out);
  statistics.set_retransmitted_bytes(counters.retransmitted_bytes);
  statistics.set_skipped_gaps(counters.skipped_gaps);
  statistics.set_skipped_bytes(counters.skipped_bytes);
  counters.drops.add_to(*statistics.mutable_drops());
  return statistics;
}

EndpointRegistry::EndpointRegistry(SwitchContext& context, Host& host, proto::SwitchMessage& report,
                                   CopyWorker* copy_worker)
    : context_(context),
      host_(host),
      report_(report),
      reclaimer_(context.scheduler),
      copy_worker_(copy_worker) {}

HostedSlice* EndpointRegistry::find_slice_of(EndpointId id) const {
  const auto entry = slices_by_endpoint_.find(id);
  return entry == slices_by_endpoint_.end() ? nullptr : entry->second;
}

const HostedVSwitch* EndpointRegistry::find_vswitch(EndpointId id) const {
  const HostedSlice* slice = find_slice_of(id);
  return slice == nullptr ? nullptr : slice->find_vswitch(id);
}

Attachment* EndpointRegistry::find_attachment(EndpointId id) const {
  const HostedSlice* slice = find_slice_of(id);
  return slice == nullptr ? nullptr : slice->find_attachment(id);
}

void EndpointRegistry::count_drop(EndpointId id, proto::DropReason reason) {
  if (const auto record = records_.find(id); record != records_.end()) {
    record->second.counters.drops.count_drop(reason);
  }
}

// Returns false if the update is older than one already applied, or names another slice than the
// endpoint's. A deletion is final.
bool EndpointRegistry::accept_version(EndpointId id, SliceId slice_id, uint64_t version,
                                      bool is_deleted) {
  uint64_t& highest_version = versions_[id];
  const auto record = records_.find(id);
  if (!is_deleted && (version < highest_version ||
                      (record != records_.end() && record->second.slice_id != slice_id))) {
    return false;
  }
  highest_version = is_deleted ? UINT64_MAX : version;
  return true;
}

// Returns null if the switch has no key for the slice and `update` brings none.
template <typename Update>
HostedSlice* EndpointRegistry::open_slice(SliceId id, EndpointId endpoint_id,
                                          const Update& update) {
  std::unique_ptr<HostedSlice>& slice = slices_[id];
  if (slice == nullptr) {
    slice = std::make_unique<HostedSlice>(context_, id);
  }
  slice->update_keys(update.keys());
  if (!slice->get_context().cipher.has_keys()) {
    slices_.erase(id);
    return nullptr;
  }
  for (const proto::ForwardingEntry& entry : update.neighbors()) {
    slice->update_forwarding(entry);
  }
  auto& site_traffic = slice->get_context().site_traffic;
  if (update.site_traffic().empty()) {
    site_traffic.erase(endpoint_id);
  } else {
    site_traffic[endpoint_id].assign(update.site_traffic().begin(), update.site_traffic().end());
  }
  return slice.get();
}

EndpointCounters& EndpointRegistry::register_endpoint(EndpointId id, SliceId slice_id) {
  std::erase(former_ids_, id);
  slices_by_endpoint_[id] = find_slice(slice_id);
  return records_.try_emplace(id, CounterRecord{slice_id, counter_generation_})
      .first->second.counters;
}

void EndpointRegistry::remove_endpoint(EndpointId id, bool is_deleted) {
  if (HostedSlice* slice = find_slice_of(id)) {
    if (HostedVSwitch* vswitch = slice->find_vswitch(id); vswitch != nullptr && is_deleted) {
      vswitch->count_deletion_drops();
    }
    slice->get_context().account.set_committed_rate(id, 0);
    slice->get_vswitches().erase(id);
    slice->get_attachments().erase(id);
    slices_by_endpoint_.erase(id);
    former_ids_.push_back(id);
    // The status of the removal can make the switch safe to stop before its next load report.
    *report_.add_final_statistics() = records_.at(id).build_statistics(id);
    if (slice->is_empty()) {
      context_.outbox.flush();
      slices_.erase(records_.at(id).slice_id);
    }
  }
  if (is_deleted) {
    std::erase(former_ids_, id);
    records_.erase(id);
  } else if (former_ids_.size() > kMaxFormerEndpoints) {
    records_.erase(former_ids_.front());
    former_ids_.pop_front();
    ++counter_generation_;
  }
}

void EndpointRegistry::apply_update(const proto::VSwitchUpdate& update, Time now,
                                    ConfigPointer config) {
  const proto::Placement& placement = update.placement();
  const EndpointId id = placement.vswitch_id();
  const SliceId slice_id = placement.slice_id();
  if (!accept_version(id, slice_id, placement.version(), placement.deleted())) {
    return;
  }
  if (!HostedVSwitch::is_named(placement, context_.incarnation)) {
    remove_endpoint(id, placement.deleted());
    proto::VSwitchStatus& status = *report_.add_vswitches();
    status.set_vswitch_id(id);
    status.set_slice_id(slice_id);
    status.set_placement_version(placement.version());
    status.set_removed(true);
  } else if (HostedSlice* slice = open_slice(slice_id, id, update)) {
    if (slice->find_vswitch(id) == nullptr) {
      slice->get_vswitches()[id] = std::make_unique<HostedVSwitch>(
          slice->get_context(), slice->get_transfers(), id, register_endpoint(id, slice_id),
          reclaimer_, copy_worker_, report_);
    }
    slice->find_vswitch(id)->apply_update(update, std::move(config), now);
  }
}

void EndpointRegistry::apply_update(const proto::AttachmentUpdate& update) {
  const EndpointId id = update.attachment_id();
  const SliceId slice_id = update.slice_id();
  if (!accept_version(id, slice_id, update.version(), update.deleted())) {
    return;
  }
  const auto is_local = [&](const auto& named) {
    return std::ranges::equal(view_string(named.incarnation()), context_.incarnation);
  };
  const bool is_named = update.spec().all_active()
                            ? std::ranges::any_of(update.lanes().members(), is_local)
                            : is_local(update) || std::ranges::any_of(update.members(), is_local);
  if (update.deleted() || !is_named) {
    // The removal of a standby can arrive after it has become active. The controller then records
    // the later view, and makes this gateway a member again.
    if (const Attachment* attachment = find_attachment(id);
        !update.deleted() && attachment != nullptr &&
        attachment->is_active_after({update.epoch(), update.term()})) {
      return;
    }
    remove_endpoint(id, update.deleted());
    served_addresses_.record_removal(id);
    proto::AttachmentStatus& status = *report_.add_attachments();
    status.set_attachment_id(id);
    status.set_slice_id(slice_id);
    status.set_version(update.version());
    status.set_removed(true);
  } else if (HostedSlice* slice = open_slice(slice_id, id, update)) {
    if (slice->find_attachment(id) == nullptr) {
      EndpointCounters& counters = register_endpoint(id, slice_id);
      std::unique_ptr<PacketCaptures>& captures = records_.at(id).captures;
      if (captures == nullptr) {
        captures = std::make_unique<PacketCaptures>(context_.scheduler);
      }
      slice->get_attachments()[id] =
          std::make_unique<Attachment>(slice->get_context(), slice->get_transfers(), id, counters,
                                       *captures, host_, anycast_routes_, report_);
    }
    slice->find_attachment(id)->apply_update(update);
    SliceAccount& account = slice->get_context().account;
    account.set_committed_rate(id, update.port().commitment().packets_per_s());
    account.set_weight(update.port().commitment().weight());
    served_addresses_.record_update(update);
  }
}

}  // namespace zinnia
