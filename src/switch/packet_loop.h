#pragma once

#include <absl/container/flat_hash_map.h>

#include "gateway/port/attachment_port.h"
#include "gateway/port/process_prober.h"
#include "gateway/port/underlay/closed_ports.h"
#include "io/task_queue.h"
#include "io/tunnel_socket.h"
#include "node/node.h"
#include "switch/batch_policy.h"
#include "switch/batch_time_meter.h"
#include "switch/busy_time_meter.h"
#include "switch/contention_policy.h"
#include "switch/fault_guard.h"
#include "switch/page_pool.h"
#include "switch/send_thread.h"
#include "switch/spin_policy.h"
#include "switch/switch_options.h"

namespace zinnia {

// The packet thread: connects a Node to the tunnel socket, the attachments and the clock. Except
// for post_task(), its methods are called on that thread.
class PacketLoop final : private Host {
 public:
  // They run on the packet thread and must not block.
  struct Handlers {
    std::function<void(proto::SwitchMessage)> on_report;
    // Runs once a second, and then once a millisecond until it returns true.
    std::function<bool()> on_tick;
  };

  PacketLoop(const SwitchOptions& options, const NodeOptions& node_options, TunnelSocket tunnel,
             PagePool& pages, Handlers handlers);

  // Returns after a task has called stop(). It may then run again, also on another thread.
  void run();
  void stop() { is_stopped_ = true; }

  // Thread-safe. Tasks run in order, each followed by a poll of the node.
  void post_task(TaskQueue::Task task) { tasks_.post_task(std::move(task)); }

  Node& get_node() { return node_; }
  const TunnelSocket& get_tunnel() const { return tunnel_; }
  bool is_cpu_contended() const { return contention_policy_.is_contended(); }
  // The time to pass to the node.
  Time get_time() const { return now_; }

  // Adds this thread's part to the node's report, and removes the releases that must wait.
  void complete_full_report(proto::SwitchMessage& report);
  bool exceeds_underlay_mtu(const proto::Query::EgressFrame& frame) const;
  // See Hello.has_orphaned_output. The getter is thread-safe.
  bool has_orphaned_output() const { return has_orphaned_output_; }
  void set_orphaned_output(bool is_present);
  // Adds the fields that the node does not know.
  void complete_load_report(proto::LoadReport& report);

  // Call it before the node handles `message`.
  void record_former_tap_devices(const proto::ControllerMessage& message);

  // For a restart in place, while run() is not running. See Node.
  size_t estimate_backlog_bytes() const;
  absl::Status save_state(proto::SavedGateway& saved, DescriptorList& descriptors);
  absl::Status restore_state(const proto::SavedGateway& saved,
                             std::vector<FileDescriptor>& descriptors);
  // See AttachmentPort.
  void set_socket_options();

 private:
  absl::Status create_port(EndpointId id, const proto::AttachmentSpec& spec,
                           const InheritedPort* inherited);
  void close_port(EndpointId id);
  VxlanCodec* find_codec(EndpointId id) const;
  void read_tunnel();
  // Processes one batch of input. Returns the next deadline.
  Time process_batch();
  void dispatch_input();
  void measure_batch(Time end);
  void run_tick();
  // Waits until the BatchPolicy allows the next batch. Returns the time afterwards.
  Time pace_batches(Time now, Time deadline);
  void wait_for_next_batch(Time now, Time deadline);
  void wait_for_work(Time now, Time deadline);
  // The same, but only the tunnel ends the wait before `next_ingress_time_`.
  void wait_with_moderation(Time now, Time deadline);
  void schedule_ingress();
  // Every send to a watched socket takes the lock of the epoll set.
  void set_tunnel_watched(bool is_watched);

  void send_datagrams(Address destination, Bytes datagrams, size_t datagram_size) override;
  bool defer_datagrams(const PlaintextDatagrams& datagrams) override;
  absl::Status open_attachment(EndpointId id, const proto::AttachmentSpec& spec) override;
  void update_attachment(EndpointId id, const proto::AttachmentSpec& spec) override;
  bool is_socket_alias(EndpointId id, const std::string& listen) const override;
  void close_attachment(EndpointId id) override;
  void set_port_mode(EndpointId id, PortMode mode, const View& view) override;
  void set_anycast_route(EndpointId id, bool is_announced) override;
  bool has_read_ingress(EndpointId id, Time time) override;
  void set_egress_deadline(EndpointId id, Time deadline) override;
  void drop_unsent_egress(EndpointId id) override;
  bool is_egress_flushed(EndpointId id) override;
  PortState get_port_state(EndpointId id) const override;
  void probe_tenant_path(EndpointId id, Time min_proof_time) override;
  EchoState ping_remote(EndpointId id, EchoSender sender) override;
  bool has_route_left(EndpointId id) override;
  void save_learned_state(EndpointId id, proto::SavedAttachment& saved) const override;
  void restore_learned_state(EndpointId id, const proto::SavedAttachment& saved) override;
  uint32_t get_min_path_mtu(EndpointId id) const override;
  uint32_t get_learned_state_version(EndpointId id) const override;
  Time probe_process(Address gateway) override { return prober_.probe_process(gateway, now_); }
  EgressResult write_egress(EndpointId id, Bytes records) override;
  void send_report(proto::SwitchMessage message) override;
  Outcome run_guarded(EndpointId vswitch_id, absl::FunctionRef<void()> call) override;
  Duration get_guarded_time() const override { return guarded_time_; }
  void stop_process(absl::FunctionRef<void()> send_notice) override;

  Handlers handlers_;
  PagePool& pages_;
  Poller poller_;
  TaskQueue tasks_;
  // The socket is read in every batch, so its event only has to end the wait.
  Poller::Handler tunnel_handler_;
  TunnelSocket tunnel_;
  bool is_tunnel_watched_ = false;
  std::optional<SendThread> send_thread_;
  // Empty unless the switch is a gateway.
  std::optional<AttachmentContext> attachment_context_;
  absl::flat_hash_map<EndpointId, std::unique_ptr<AttachmentPort>> attachments_;
  ClosedPorts closed_ports_;
  ProcessProber prober_;
  std::atomic<bool> has_orphaned_output_ = false;
  // The TAP device that each attachment last had open, in this or an earlier process.
  absl::flat_hash_map<EndpointId, std::string> opened_tap_names_;
  SpinPolicy spin_policy_;
  BatchPolicy batch_policy_;
  ContentionPolicy contention_policy_;
  FileDescriptor scheduler_statistics_;
  bool has_dedicated_cpu_;
  // kNever while attachments are read as their input arrives.
  Time next_ingress_time_ = kNever;
  // See IngressScheduler::get_deadline().
  Time next_port_poll_time_ = kNever;
  // Of the latest moderated read.
  Time ingress_time_{};
  Time batch_start_{};
  Time now_{};
  // When the tunnel socket was last empty.
  Time drain_time_{};
  Time next_tick_time_{};
  BusyTimeMeter busy_time_meter_;
  BatchTimeMeter batch_time_meter_;
  bool is_stopped_ = false;
  // Exists during run().
  std::unique_ptr<FaultGuard> guard_;
  Duration guarded_time_{};
  EndpointId guarded_vswitch_id_ = 0;
  Time next_fault_log_time_{};
  // The last two are the steps of stop_process(). restore_state() discards too.
  enum class SendMode { kNormal, kDiscard, kDirect };
  SendMode send_mode_ = SendMode::kNormal;
  Node node_;
};

}  // namespace zinnia
