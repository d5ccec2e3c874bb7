#pragma once

#include "failover/replica.h"
#include "link/move_meter.h"

namespace zinnia {

// Reports a vswitch's move at its source and its target. A switch counts only what it commits as
// the primary, so it reports nothing if an election may have let a third one process packets.
class VSwitchMoveMeter {
 public:
  // Follows each change of `placement`, or of the view of `replica`.
  void update_meter(const proto::Placement& placement, const Replica& replica,
                    const EndpointCounters& counters, proto::SwitchMessage& report);

 private:
  void start_meter(const proto::Placement& placement, const Replica& replica,
                   const EndpointCounters& counters);
  // Returns whether the measurement has ended.
  bool follow_move(const proto::Placement& placement, const Replica& replica,
                   proto::SwitchMessage& report);

  Epoch last_pending_epoch_ = 0;
  std::unique_ptr<MoveMeter> meter_;
  // Empty unless this switch is the source.
  std::optional<View> source_view_;
  bool has_appended_handoff_ = false;
  bool is_target_ = false;
  // Has only the source's `traffic`, as of its handoff.
  proto::EndpointStatistics statistics_;
};

}  // namespace zinnia
