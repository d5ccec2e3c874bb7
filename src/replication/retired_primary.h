#pragma once

#include "replication/replica_state.h"

namespace zinnia {

// What remains of a primary after a handoff or a failover: the senders of its last outputs. It
// releases those that commit, in its own epoch or through a later one, and retransmits them until
// the receivers have committed them.
class RetiredPrimary {
 public:
  // `started_epochs` is ascending and not empty.
  RetiredPrimary(const VSwitchContext& context, std::vector<Epoch> started_epochs,
                 uint32_t generation, std::vector<std::unique_ptr<LinkSender>> senders);

  // The last epoch in which it was the primary.
  Epoch get_epoch() const { return epoch_; }

  void commit(uint64_t log_position);
  void handle_commit_reply(const CommitNotice& reply);
  void handle_ack(const LinkMessage& message, Time now);

  // Abandons the outputs of links that `config` no longer has.
  void apply_config(const proto::VSwitchConfig& config);

  // Returns the next deadline.
  Time transmit(Time now);

  bool holds_outputs() const { return !senders_.empty(); }
  const std::vector<std::unique_ptr<LinkSender>>& get_senders() const { return senders_; }

  // True once a later epoch has committed, so the former primary's log is no longer needed.
  bool has_successor() const { return has_successor_; }

 private:
  Time query_commit(Time now);

  const VSwitchContext& context_;
  Epoch epoch_;
  // The last one is queried. An epoch that a recovery abandoned is absent from the current log,
  // which then agrees with this primary's only up to the end of an earlier one.
  std::vector<Epoch> candidate_epochs_;
  uint32_t generation_;
  std::vector<std::unique_ptr<LinkSender>> senders_;
  bool has_successor_ = false;
  Time next_query_time_ = kNever;
  Duration query_interval_ = 250us;
};

}  // namespace zinnia
