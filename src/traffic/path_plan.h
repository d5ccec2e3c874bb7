#pragma once

#include <cstdint>
#include <optional>

#include "traffic/frame.h"
#include "zinnia/traffic.pb.h"

namespace zinnia::traffic {

// Everything that the client and the server of one path derive alike from the tenant's description:
// the flows, their tuples and the packet rates.
//
// Flow IDs are local to the path: persistent flows, then idle flows, then short flows. Short flows
// share a ring of table slots, and their IDs wrap at a multiple of the ring's size.
class PathPlan {
 public:
  // `tenant` is valid and has its defaults applied.
  PathPlan(const proto::TenantTraffic& tenant, uint32_t path);

  const proto::TrafficProfile& get_profile() const { return profile_; }
  uint32_t get_tenant() const { return tenant_; }
  uint32_t get_path() const { return path_; }

  uint32_t get_persistent_count() const { return persistent_count_; }
  // Persistent and idle flows.
  uint32_t get_permanent_count() const { return permanent_count_; }
  uint32_t get_live_short_count() const { return live_short_count_; }
  uint32_t get_initial_count() const { return permanent_count_ + live_short_count_; }
  uint32_t get_slot_count() const { return permanent_count_ + ring_size_; }
  uint32_t get_slot(uint32_t flow) const {
    return flow < permanent_count_
               ? flow
               : permanent_count_ + ((flow - permanent_count_) & (ring_size_ - 1));
  }
  // The ID of the flow that the client opens after `opened_count` others.
  uint32_t get_flow(uint64_t opened_count) const {
    return opened_count < permanent_count_
               ? opened_count
               : permanent_count_ + (opened_count - permanent_count_) % short_id_count_;
  }
  uint32_t get_short_id_count() const { return short_id_count_; }
  // Tags number the flows of all paths together.
  uint32_t get_tag_flow(uint32_t flow) const { return flow * path_count_ + path_; }

  // See proto::SentSamples.
  bool is_sampled(uint32_t flow) const {
    return (flow & sample_mask_) == sample_mask_ && flow < persistent_count_;
  }

  // The tuple as the client sends it.
  Tuple make_tuple(uint32_t flow) const;
  std::optional<uint32_t> find_flow(const Tuple& tuple) const;

  double get_keepalive_rate() const;
  double get_data_rate(bool is_reverse) const;

 private:
  proto::TrafficProfile profile_;
  uint32_t tenant_;
  uint32_t path_;
  uint32_t path_count_;
  uint32_t persistent_count_;
  uint32_t permanent_count_;
  uint32_t live_short_count_;
  uint32_t ring_size_;
  uint32_t short_id_count_;
  uint32_t client_address_;
  uint32_t server_address_;
  double tcp_share_;
  uint64_t tcp_threshold_;
  uint64_t udp_threshold_;
  uint64_t ipv6_threshold_;
  uint32_t sample_mask_ = UINT32_MAX;
};

}  // namespace zinnia::traffic
