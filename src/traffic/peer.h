#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "traffic/connection.h"
#include "traffic/delay_recorder.h"
#include "traffic/engine.h"
#include "traffic/frame.h"
#include "traffic/frame_stage.h"
#include "traffic/pacer.h"
#include "traffic/path_plan.h"
#include "traffic/sampler.h"
#include "traffic/sequence.h"

namespace zinnia::traffic {

enum class FlowPhase : uint8_t { kUnused, kOpening, kEstablished, kClosed };

// What one side knows about a flow. Two fit in a cache line.
struct alignas(32) FlowState {
  uint32_t flow = 0;
  // The low bits of the highest stream sequence number received on this flow.
  uint32_t last_sequence = 0;
  uint32_t tcp_send_next = 0;
  uint32_t tcp_send_limit = 0;
  uint32_t tcp_receive_next = 0;
  uint32_t sent_packets = 0;
  uint64_t sent_bytes : 39 = 0;
  // Modulo kFlowCountModulus.
  uint64_t received_packets : 12 = 0;
  // The server has received the opening packet.
  bool is_accepted : 1 = false;
  bool has_received : 1 = false;
  bool has_sent_scaled_window : 1 = false;
  bool has_changed_mapping : 1 = false;
  bool has_received_probe : 1 = false;
  FlowPhase phase : 8 = FlowPhase::kUnused;
};
static_assert(sizeof(FlowState) == 32);

// The client or the server of one path: the sender of one stream and the receiver of the other.
// Scheduled packets are open-loop. Handshake replies are sent when their request arrives, because a
// scheduled reply could overtake a delayed request and be denied by a correct firewall.
class Peer {
 public:
  Peer(PathPlan plan, bool is_server, uint64_t seed, Connection& connection);
  Peer(const Peer&) = delete;
  Peer& operator=(const Peer&) = delete;
  virtual ~Peer() = default;

  const PathPlan& get_plan() const { return plan_; }
  bool is_server() const { return is_server_; }

  // Starts the client's warm-up or the server's final probe.
  virtual void start_sweep(Time now) = 0;
  void start_traffic(Time now);
  void stop_traffic(Time now);
  void set_rate_factor(Time now, double factor);

  // Queues a bounded batch of the packets that are due.
  void send_due_packets(Time now);
  Time get_next_send_time() const;
  void record_takeover(Time now);

  // GCC deletes a call to a function that only prefetches, unless it is inlined first.
  [[gnu::always_inline]] void prefetch_flow(uint32_t flow) const {
    const uint32_t slot = plan_.get_slot(flow);
    __builtin_prefetch(&flows_[slot], 1);
    if (!observed_tuples_.empty()) {
      __builtin_prefetch(&observed_tuples_[slot]);
    }
  }
  // Checks a frame that arrived on this peer's attachment. `flow` is the path's own flow ID.
  void receive_packet(FrameStatus status, const Packet& packet, uint32_t flow, size_t socket_index,
                      Time now);

  // From now on the peer only reads its connection, and its frames collect in get_stage().
  void enable_staging() { is_staging_ = true; }
  FrameStage& get_stage() { return stage_; }

  virtual void add_progress(Progress& progress) const;
  Duration take_max_delay();
  Time get_delivered_send_time() const { return tracker_.get_newest_send_time(); }
  // `unsent_count` frames remain in the connection's queue. The peer then sends nothing more: its
  // receiver's records may be written later, and would count a late reply as corrupted.
  void write_records(uint64_t unsent_count, proto::TrafficResults& results);
  void write_medians(proto::ReceiverRecord& record);
  std::optional<FlowTotals> get_flow_totals(const Tuple& tuple);

 protected:
  enum Schedule : uint8_t { kData, kDenied, kNewFlow, kKeepalive, kSweep, kScheduleCount };

  virtual double get_rate(Schedule schedule) const = 0;
  // Returns false if no flow could carry the packet.
  virtual bool send_scheduled(Schedule schedule, Time time) = 0;
  // Called on the server for a flow's opening packet.
  virtual void accept_flow(uint32_t /*flow*/) {}
  virtual void handle_packet(const Packet& packet, FlowState& state, Time now) = 0;

  Pacer& get_pacer(Schedule schedule) { return pacers_[schedule]; }
  bool is_sweeping() const { return pacers_[kSweep].get_next_time() != kNever; }
  Random& get_random() { return random_; }
  void count_new_flow() { ++new_flow_count_; }

  // The tuple that this side sends and expects.
  Tuple get_tuple(uint32_t flow) const {
    return observed_tuples_.empty() ? plan_.make_tuple(flow)
                                    : observed_tuples_[plan_.get_slot(flow)];
  }
  FlowState& reset_flow(uint32_t flow);
  // Null unless `flow` owns its slot.
  FlowState* find_flow(uint32_t flow);
  uint32_t draw_persistent_flow();
  // Sends a packet with a size from the profile on the first of a few flows from `draw_flow` that
  // can carry it.
  template <typename DrawFlow>
  bool send_data(Time time, DrawFlow draw_flow) {
    constexpr int kAttemptCount = 16;
    const uint32_t size = size_sampler_.draw_size(random_);
    for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
      if (send_if_established(draw_flow(), PacketKind::kData, size, time)) {
        return true;
      }
    }
    return false;
  }
  // Also returns false if the segment would exceed the other side's TCP window.
  bool send_if_established(uint32_t flow, PacketKind kind, uint32_t size, Time time);
  void send_packet(FlowState& state, PacketKind kind, uint8_t tcp_flags, Time time,
                   uint32_t size = 0);
  // Returns the queued IPv4 frame, or null if it was dropped.
  uint8_t* send_denied_packet(Protocol protocol, uint8_t tcp_flags, Time time);

 private:
  static constexpr size_t kPrefetchDistance = 16;

  // Null if the queue is at its limit.
  uint8_t* allocate_frame(uint32_t size, uint32_t flow);
  uint8_t* queue_frame(Packet& packet, uint32_t flow, Time time);
  uint32_t get_initial_tcp_sequence(uint32_t flow, bool is_server) const;
  void verify_mapping(const Packet& packet, FlowState& state);
  void receive_sequenced(const Packet& packet, uint32_t flow, size_t socket_index, Time now);
  void receive_tcp_segment(const Packet& packet, FlowState& state, Time now);

  PathPlan plan_;
  bool is_server_;
  Connection& connection_;
  bool is_staging_ = false;
  FrameStage stage_;
  Random random_;
  FlowSampler flow_sampler_;
  SizeSampler size_sampler_;
  std::vector<FlowState> flows_;
  // By slot. Empty unless this is the server of a translated profile.
  std::vector<Tuple> observed_tuples_;
  // Flows that are drawn and prefetched but not used yet.
  std::array<uint32_t, kPrefetchDistance> drawn_flows_{};
  size_t drawn_index_ = 0;

  std::array<Pacer, kScheduleCount> pacers_;
  std::optional<Time> traffic_start_;
  double rate_factor_ = 1;

  SendLog send_log_;
  proto::SenderRecord sender_;
  uint64_t new_flow_count_ = 0;
  SequenceTracker tracker_;
  DelayRecorder delays_;
  proto::ReceiverRecord receiver_;
  uint32_t max_delay_ticks_ = 0;
  bool has_written_records_ = false;
};

}  // namespace zinnia::traffic
