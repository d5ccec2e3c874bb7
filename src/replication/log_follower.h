#pragma once

#include "replication/replica_state.h"

namespace zinnia {

// Receives the log into `log`, applies it and acknowledges it. Around a handoff the former and the
// new primary both send parts of the same log.
class LogFollower {
 public:
  // Continues at the end of `log`.
  LogFollower(const VSwitchContext& context, ReplicaId replica_id, ByteQueue& log,
              ReplicaState& state);

  // The caller has checked that no seal excludes `header.epoch`.
  void handle_segment(const LogHeader& header, const Segment& segment, Address primary, Time now);

  // Applies records until they exceed `max_bytes`. Returns true if more may be ready.
  bool apply_records(uint64_t max_bytes, Time now);

  // Applies every whole record and discards the rest, which the next epoch may replace.
  void seal(Time now);

  // True if the primary of `epoch` or a later one has sent any of the log.
  bool has_sender_since(Epoch epoch) const {
    return std::ranges::any_of(stream_.get_senders(),
                               [&](const auto& sender) { return sender.epoch >= epoch; });
  }

  void send_acks(bool is_complete, Time now);

  // True after a malformed record. The replica then acknowledges nothing and counts for nothing.
  bool has_failed() const { return has_failed_; }

  void list_hot_memory(WorkingSet& set) const { stream_.list_hot_memory(set); }

 private:
  const VSwitchContext& context_;
  ReplicaId replica_id_;
  ByteQueue& log_;
  ReplicaState& state_;
  StreamReceiver stream_;
  // The log is kept from here on, in case this replica becomes the primary of a slower one.
  uint64_t tail_ = 0;
  bool has_failed_ = false;
};

}  // namespace zinnia
