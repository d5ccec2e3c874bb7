#pragma once

#include <deque>
#include <map>

#include "gateway/core/anycast_route.h"
#include "node/host.h"
#include "node/hosted_slice.h"
#include "node/served_addresses.h"

namespace zinnia {

// The slices and endpoints of one switch. The controller's updates create and remove them.
class EndpointRegistry {
 public:
  // Counters outlive an endpoint on this switch, so that totals stay exact across moves.
  struct CounterRecord {
    proto::EndpointStatistics build_statistics(EndpointId id) const;

    SliceId slice_id = 0;
    // EndpointStatistics.counter_generation.
    uint64_t generation = 0;
    EndpointCounters counters;
    // Of an attachment. They remain readable after it has left this gateway.
    std::unique_ptr<PacketCaptures> captures;
  };

  // A switch is not told when a former endpoint is deleted, so it keeps the counters of at most
  // this many.
  static constexpr size_t kMaxFormerEndpoints = 1024;

  // Changes of status are appended to `report`.
  EndpointRegistry(SwitchContext& context, Host& host, proto::SwitchMessage& report,
                   CopyWorker* copy_worker = nullptr);

  void apply_update(const proto::VSwitchUpdate& update, Time now, ConfigPointer config = nullptr);
  void apply_update(const proto::AttachmentUpdate& update);

  void count_drop(EndpointId id, proto::DropReason reason);

  bool is_empty() const { return slices_by_endpoint_.empty(); }
  size_t get_endpoint_count() const { return slices_by_endpoint_.size(); }
  // These return null if the switch does not hold the object.
  HostedSlice* find_slice(SliceId id) const {
    const auto entry = slices_.find(id);
    return entry == slices_.end() ? nullptr : entry->second.get();
  }
  HostedSlice* find_slice_of(EndpointId id) const;
  const HostedVSwitch* find_vswitch(EndpointId id) const;
  Attachment* find_attachment(EndpointId id) const;

  // Has an entry for every hosted endpoint.
  const std::map<EndpointId, CounterRecord>& get_counter_records() const { return records_; }
  const ServedAddresses& get_served_addresses() const { return served_addresses_; }

  // See Node.
  bool announce_restart(Time now) const;
  absl::Status save_state(proto::SavedGateway& saved) const;
  void restore_state(const proto::SavedGateway& saved, Time now);

 private:
  bool accept_version(EndpointId id, SliceId slice_id, uint64_t version, bool is_deleted);
  template <typename Update>
  HostedSlice* open_slice(SliceId id, EndpointId endpoint_id, const Update& update);
  EndpointCounters& register_endpoint(EndpointId id, SliceId slice_id);
  void remove_endpoint(EndpointId id, bool is_deleted);

  SwitchContext& context_;
  Host& host_;
  proto::SwitchMessage& report_;
  StateReclaimer reclaimer_;
  CopyWorker* copy_worker_;
  AnycastRoutes anycast_routes_;
  ServedAddresses served_addresses_;
  // Never forgotten, so that a late update cannot recreate an endpoint. Never iterated.
  absl::flat_hash_map<EndpointId, uint64_t> versions_;
  std::map<EndpointId, CounterRecord> records_;
  // Of new records. It exceeds that of every record that was evicted.
  uint64_t counter_generation_ = 0;
  // The keys of `records_` that are not hosted, oldest first.
  std::deque<EndpointId> former_ids_;
  absl::flat_hash_map<SliceId, std::unique_ptr<HostedSlice>> slices_;
  // Has an entry for every hosted endpoint.
  absl::flat_hash_map<EndpointId, HostedSlice*> slices_by_endpoint_;
};

}  // namespace zinnia
