#pragma once

// Timeouts of the controller's decisions. They run on a clock that stops while this process is
// paused. None of them is needed for safety.

#include "base/time.h"

namespace zinnia::reconciler {

// Per rank, the wait before a replica takes a step that its owner has not taken.
inline constexpr Duration kTakeoverDelay = 200ms;
inline constexpr Duration kFailoverTakeoverDelay = 10ms;

// A move's start normally reaches every replica within this time. A wall clock that shows a longer
// delay is taken as ahead of the starter's.
inline constexpr Duration kMaxWatchDelay = 100ms;

// A switch sends a load report each second. Without any message for this long it is unreachable.
inline constexpr Duration kSilenceTimeout = 3500ms;
// A suspicion this old fails a backup or a learner. A shorter pause costs no copy.
inline constexpr Duration kMemberFailureTimeout = 1s;
// A member that only this replica cannot reach may be healthy, so the wait is much longer.
inline constexpr Duration kUnreachableLearnerTimeout = 10s;
inline constexpr Duration kUnreachableBackupTimeout = 30s;
// Cleanup stops waiting for a former primary or a sender that has been unreachable for this long.
inline constexpr Duration kCleanupTimeout = 60s;

// A queued move aborts if it cannot be planned for this long. It exceeds the takeover delays, so a
// replica that can reach the target starts the move first.
inline constexpr Duration kStartTimeout = 1s;
inline constexpr Duration kCopyProgressTimeout = 30s;
inline constexpr Duration kSiblingPollInterval = 10ms;
// From arming to the handoff, from the handoff to the commit, and from aborting to the answer.
inline constexpr Duration kArmedTimeout = 5s;
inline constexpr Duration kHandoffTimeout = 1s;
inline constexpr Duration kAbortTimeout = 5s;

// Once a seal has its quorum, the further wait for a primary that shows any sign of life. It
// exceeds the time in which the replicas' own vote resumes that primary.
inline constexpr Duration kPrimaryAnswerTimeout = 1s;
// The same for a primary that only its backups hear. It must end before that vote, which would
// resume a primary without traffic, and after a healed partition's senders have withdrawn their
// suspicions.
inline constexpr Duration kCutOffPrimaryTimeout = 200ms;
// The same for another member that is suspected, and for one that is not.
inline constexpr Duration kSuspectAnswerTimeout = 3ms;
inline constexpr Duration kMemberAnswerTimeout = 100ms;
// The wait for the outcome of a vote in which a replica has voted against the proposal.
inline constexpr Duration kVoteTimeout = 300ms;
// A suspicion that is refuted within this time shows a stall. After stalls, a primary is sealed
// only for a suspicion this old (journal/failure-policy-under-load.md).
inline constexpr Duration kStallTimeout = 500ms;
// A report that took this much longer than usual has waited for a TCP retransmission. A suspicion
// in it must also last for kStallTimeout, because its withdrawal is probably next.
inline constexpr Duration kMaxReportDelay = 100ms;
// How long a stall affects the decisions.
inline constexpr Duration kStallHistory = 30s;
// Deposing a primary for a lone backup stops traffic for a whole copy. The recovery first waits for
// about half of that time, and at most for the limit.
inline constexpr Duration kLoneBackupWaitPerEntry = 300ns;
inline constexpr Duration kLoneBackupWaitLimit = 2s;
// A primary whose backups all suspect it for this long is replaced without further evidence.
inline constexpr Duration kIsolationTimeout = 2s;

// A move that is to restore the path to a sender waits this long for its target's probes, which
// exceeds a switch's timeout for a first contact. A failed attempt is repeated after the interval.
inline constexpr Duration kSenderProbeTimeout = 1500ms;
inline constexpr Duration kSenderProbeInterval = 10s;
// After a rebuild or a restore, the time in which every running switch connects.
inline constexpr Duration kReconnectTimeout = 3s;

inline constexpr Duration kRepairRetryInterval = 500ms;
// A switch that failed as a learner is not chosen for the same vswitch for this long.
inline constexpr Duration kFailedLearnerExclusion = 5s;

}  // namespace zinnia::reconciler
