#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "transport/connection.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// Speaks the control protocol and has no data plane: it reports at once what a switch would report
// after obeying each placement. Used on its loop's thread only.
class FakeSwitch {
 public:
  // Each vswitch holds this many flows, numbered in their `packets` field.
  static constexpr uint64_t kFlowCount = 2500;

  FakeSwitch(EventLoop& loop, proto::Hello hello, const std::vector<HostPort>& controllers);

  // While copies are held, learners never catch up.
  void hold_copies(bool is_held);
  // Counts drops without reporting them, so that only a query reveals them.
  void add_policy_drops(uint64_t slice_id, uint64_t count) { policy_drops_[slice_id] += count; }
  // Queries of the mapping log get these replies in order.
  void add_mapping_reply(const proto::QueryReply& reply) { mapping_replies_.push_back(reply); }
  // The next `count` queries of statistics find no replica, as after a handoff.
  void omit_state(uint64_t count) { omitted_state_count_ = count; }
  const std::string& get_refusal() const { return refusal_; }

 private:
  struct Peer {
    HostPort address;
    std::unique_ptr<Connection> connection;
  };

  void run_tick();
  void send_reports();
  void handle_message(Peer& peer, const proto::ControllerMessage& message);
  void fill_report(proto::SwitchMessage& report) const;
  void fill_status(const proto::VSwitchUpdate& update, proto::VSwitchStatus& status) const;
  proto::QueryReply answer_query(const proto::Query& query);
  const proto::Member* find_member(const proto::ReplicaSet& set) const;

  EventLoop& loop_;
  const proto::Hello hello_;
  std::vector<Peer> peers_;
  Timer timer_;
  std::map<uint64_t, proto::VSwitchUpdate> vswitches_;
  std::map<uint64_t, proto::AttachmentUpdate> attachments_;
  std::map<uint64_t, uint64_t> epochs_by_endpoint_;
  std::map<uint64_t, uint64_t> policy_drops_;
  std::deque<proto::QueryReply> mapping_replies_;
  std::string refusal_;
  uint64_t omitted_state_count_ = 0;
  bool are_copies_held_ = false;
};

}  // namespace zinnia
