#pragma once

// Timeouts of the controller's decisions. They run on a clock that stops while this process is
// paused. None of them is needed for safety.

#include "base/time.h"

namespace zinnia::reconciler {

// Per rank, the wait before a replica takes a step that its owner has not taken.
inline constexpr Duration kTakeoverDelay = 200ms;

// A move's start normally reaches every replica within this time. A wall clock that shows a longer
// delay is taken as ahead of the starter's.
inline constexpr Duration kMaxWatchDelay = 100ms;

// A switch sends a load report each second. Without any message for this long it is unreachable.
inline constexpr Duration kSilenceTimeout = 3500ms;
// A member that its primary has not reached for this long is replaced, and a set that has had no
// majority for this long is fenced. A shorter pause costs no copy. A step that waits for a switch
// is evaluated again at this interval.
inline constexpr Duration kMemberFailureTimeout = 300ms;

// A queued move aborts if it cannot be planned for this long. It exceeds the takeover delays, so a
// replica that can reach the target starts the move first.
inline constexpr Duration kStartTimeout = 1s;
inline constexpr Duration kCopyProgressTimeout = 30s;
inline constexpr Duration kSiblingPollInterval = 10ms;
// A move fails if a path of a learner stays broken for this long. It includes the first contact.
inline constexpr Duration kLearnerPathTimeout = 1s;
// A move fails if a new path stays too narrow for this long. A burst raises the measured traffic
// for up to 1.5 s.
inline constexpr Duration kNarrowPathTimeout = 2s;
// A set keeps a failed member for at most this long while a repair copies to another site.
inline constexpr Duration kRemoteRepairTimeout = 1s;
// A move fails if no controller replica has reached all its learners for this long.
inline constexpr Duration kUnreachableLearnerTimeout = 10s;
// A switch that failed in a move is not chosen for the same vswitch for this long.
inline constexpr Duration kFailedLearnerExclusion = 5s;
// With site_diversity, a repair waits this long for the planned primary to take its role back.
inline constexpr Duration kFailbackTimeout = 10s;
// From arming to the handoff.
inline constexpr Duration kArmedTimeout = 5s;
// An operation keeps a lane that has not drained after this long.
inline constexpr Duration kLaneDrainTimeout = 10s;

// After a rebuild or a restore, the time in which every running switch connects.
inline constexpr Duration kReconnectTimeout = 3s;

}  // namespace zinnia::reconciler
