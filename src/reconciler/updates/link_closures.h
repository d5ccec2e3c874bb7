#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Empties the links that one update removes or resets, before that update commits:
//
// 1. Each end shows that its peer takes packets. Each primary also logs the outputs of the links'
//    input literally, because a successor could no longer rebuild them from that input.
// 2. The ends stop their input, and report their offsets until each has consumed all that its peer
//    has sent. An end continues when it applies the update, or learns that it cannot commit.
//
// See journal/link-drains.md.
class LinkCloser {
 public:
  LinkCloser(const ReconcilerOptions& options, Time request_time);

  // Adds a LinkClosure to `messages` for each end of a link of the slice that `step` removes or
  // resets. Returns kAborted while committing `step` could lose an accepted packet.
  absl::Status close_links(const Step& step, const std::string& slice_name,
                           std::vector<OutgoingMessage>& messages);
  // When the request must fail if close_links() has not succeeded.
  Time get_deadline() const { return deadline_; }
  // For a request that has changed nothing.
  void resume_input(std::vector<OutgoingMessage>& messages) const;
  // Returns to step 1, for a request that must wait and none of whose transactions can commit.
  void restart_drain(std::vector<OutgoingMessage>& messages);

 private:
  const ReconcilerOptions* options_;
  // Zero until a link needs a drain.
  uint64_t drain_id_ = 0;
  // Of step 1, and of the present step.
  Time first_deadline_;
  Time deadline_;
  bool stops_input_ = false;
  // Of the stored slice whose links are closing.
  uint64_t slice_generation_ = 0;
  std::vector<OutgoingMessage> sent_messages_;
  Time next_send_time_ = Time::min();
};

// Refuses a `step` that ends a link which no drain can empty. Returns kAborted while that is
// unknown.
absl::Status check_closing_links(const Step& step, const std::string& slice_name);

// Raises the slice's drain_fence if an endpoint waits for that. No earlier drain can then commit,
// so the next update of each endpoint tells it whether its link stays.
void fence_overdue_drains(Step& step, const proto::SliceRecord& slice);

}  // namespace zinnia::reconciler
