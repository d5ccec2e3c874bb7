#pragma once

#include <memory>

#include "base/feature_level.h"
#include "base/page_allocator.h"
#include "base/saved_state.h"
#include "base/time.h"
#include "function/compiled_config.h"
#include "node/host.h"
#include "runtime/activity_meter.h"
#include "tunnel/path/path_timeouts.h"

namespace zinnia {

class Attachment;
class CopyWorker;
class FullReport;
class HostedVSwitch;

struct NodeOptions {
  // The address that peers send to. A node never uses the source address of a datagram.
  Address address;
  Incarnation incarnation{};
  // Random bytes from which the private key of the tunnel sessions is derived.
  Secret session_secret{};
  // The largest UDP payload that path MTU discovery tries.
  size_t datagram_size = 1372;
  // The least silence, on top of the round-trip time, after which a peer is unreachable.
  Duration failure_timeout = kDefaultFailureTimeout;
  // The packets per second at which LoadLevel::kBulk starts.
  int64_t bulk_packet_rate = ActivityMeter::kHeavyPacketRate;
  // The failure domain. Input from a switch on the same machine is logged literally.
  std::string machine;
  // A batch of up to this size is logged literally, and a larger one as edits of its input. See
  // journal/output-encodings.md.
  size_t max_literal_batch_bytes = 128;
  // Until a controller sends the cluster's level.
  FeatureLevel feature_level = kMaxFeatureLevel;
  // If it is null, the node builds the tables of its learners itself.
  CopyWorker* copy_worker = nullptr;
};

// The data plane of one switch, without I/O or threads.
//
// The caller passes in whatever has arrived, then calls poll(), and calls it again no later than
// the time that it returns. The handle_*() methods only queue work, so what is passed in between
// two polls is processed and sent as one batch. Pass in pending input before polling after a long
// delay: poll() interprets silence as loss.
class Node {
 public:
  Node(const NodeOptions& options, Host& host, PageAllocator& allocator);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  ~Node();

  // Applies the updates in `message`. Its queries go to answer_query(). Unless `configs` is empty,
  // it replaces the configuration of each of `message.vswitches`, which this call would compile.
  void handle_control(const proto::ControllerMessage& message, Time now,
                      std::span<const ConfigPointer> configs = {});

  // Takes one datagram (not a GRO aggregate) and decrypts it in place. `arrival_time` is as in
  // Inbox::handle_datagram().
  void handle_datagram(MutableBytes datagram, Time now, std::optional<Time> arrival_time = {});

  // Takes whole records, each an Ethernet frame that the tenant sent. Frames over the slice's rate,
  // over its queue limit or outside kMinPacketSize to kMaxPacketSize are dropped and counted.
  void handle_ingress(EndpointId id, Bytes records, Time now);

  // Reports that more input was waiting after the last handle_ingress(). The slice's contract is
  // not charged for that wait.
  void report_unread_ingress(EndpointId id);

  // Reports that a port which was last read at `read_time` is due, and waits for others.
  void report_waiting_port(Time read_time, Time now);

  // Counts tenant input that the host dropped before handle_ingress().
  void count_ingress_drop(EndpointId id, proto::DropReason reason);

  // Counts and captures the records that the host has sent after EgressResult::kAccepted.
  void record_egress(EndpointId id, Bytes records, Time now);

  // Reports that the attachment accepts records again after EgressResult::kBlocked.
  void resume_egress(EndpointId id);

  // Makes the next poll call Host::open_attachment() again, because its result has changed.
  void reopen_attachment(EndpointId id);

  // Does a bounded amount of work and sends what it produced. Returns the next deadline: at most
  // `now` if work remains, kNever if there is none.
  Time poll(Time now);
  // Reports the duration of the caller's batches to the peers. Returns the longest that a peer has
  // reported since the last call.
  Duration exchange_batch_times(Duration batch_time);
  // For tests, after poll(). See Scheduler::check_work().
  absl::Status check_work(Time now) const;

  // From the first call on, each primary hands over to a backup. Returns the number of vswitches
  // that have a reachable backup, and have not yet heard from a successor.
  size_t transfer_primaries();

  FeatureLevel get_feature_level() const;
  const ActivityMeter& get_activity() const;
  size_t get_endpoint_count() const;
  // When it last relayed a datagram of another tunnel, or Time::min().
  Time get_relay_time() const;
  bool is_peer_unreachable(Address address) const;
  // When the latest datagram from `address` arrived, or Time::min().
  Time get_peer_receive_time(Address address) const;
  // Zero if the switch does not hold the endpoint.
  SliceId get_slice_id(EndpointId id) const;
  // The packet rate and the weight with which the scheduler serves the endpoint.
  proto::Commitment get_commitment(EndpointId id) const;
  // See runtime/cpu_contention.h.
  void set_cpu_contended(bool is_contended);

  proto::QueryReply answer_query(const proto::Query& query, Time now);

  // The report for a new connection has every current status and suspicion, the load report of all
  // slices, and the hello's placements and feature levels. The caller fills in the rest of the
  // hello. Each step reads at most `max_count` endpoints, and the last one returns the report.
  std::shared_ptr<FullReport> start_full_report();
  std::optional<proto::SwitchMessage> extend_full_report(FullReport& report, size_t max_count);

  // Returns `endpoints` and `drops` of one slice, or of all if `slice_id` is zero.
  proto::LoadReport build_load_report(SliceId slice_id) const;

  // Builds the report of all slices in bounded steps. `first_id` is zero at first, and then the
  // previous result. Returns zero once `report` is complete.
  EndpointId extend_load_report(EndpointId first_id, proto::LoadReport& report) const;

  // Read-only access for the simulator's checkers. Null if the switch does not hold the endpoint.
  const HostedVSwitch* find_vswitch(EndpointId id) const;
  const Attachment* find_attachment(EndpointId id) const;

  // Asks the vswitches not to replace this gateway during the pause of a restart in place. Repeat
  // it, with polls in between, until it returns true, and then call save_state() at once.
  bool announce_restart(Time now);
  // For a gateway's restart in place, under the same incarnation and a new session secret.
  // save_state() follows a poll, and fails while an attachment is moving. restore_state() is the
  // first call on the new object. At most one of the two objects may send afterwards.
  absl::Status save_state(proto::SavedGateway& saved) const;
  void restore_state(const proto::SavedGateway& saved, Time now);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace zinnia
