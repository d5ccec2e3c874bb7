#pragma once

#include <map>
#include <vector>

#include "zinnia/api.pb.h"
#include "zinnia/monitoring.pb.h"

namespace zinnia {

// Turns changes in the health of attachments, which is not in the store, into events.
class AttachmentMonitor {
 public:
  // `attachments` is a sample of every attachment. One is reported as down once it is unavailable
  // in two consecutive samples, so that a gateway's reconnection causes no event. Neither does a
  // gateway that another controller reaches. The same holds for each lane.
  std::vector<proto::ClusterEvent> add_sample(
      const std::vector<proto::AttachmentView>& attachments);

 private:
  // An attachment and a gateway.
  using LaneStates = std::map<std::pair<uint64_t, std::string>, bool>;

  void add_lane_events(const proto::AttachmentView& view, const LaneStates& previous,
                       std::vector<proto::ClusterEvent>& events);

  // The attachments that have been unavailable since they were last ready, and whether an event
  // has reported it.
  std::map<uint64_t, bool> is_reported_by_id_;
  // The same for the lanes that have failed since they last worked.
  LaneStates is_reported_by_lane_;
};

}  // namespace zinnia
