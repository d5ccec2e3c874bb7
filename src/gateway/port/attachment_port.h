#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "gateway/port/ingress_scheduler.h"
#include "gateway/port/underlay/arrival_filter.h"
#include "gateway/port/underlay/egress_window.h"
#include "gateway/port/underlay/gso_monitor.h"
#include "gateway/port/underlay/qdisc_drop_counter.h"
#include "gateway/port/underlay/send_fence.h"
#include "gateway/protocol/vxlan_batch.h"
#include "io/poller.h"
#include "io/restart_channel.h"
#include "io/task_queue.h"
#include "io/tunnel_socket.h"
#include "memif/interrupt_sender.h"
#include "node/host.h"
#include "transport/cpu_affinity.h"
#include "transport/event_loop.h"
#include "zinnia/restart.pb.h"

namespace zinnia {

// A tenant's port on a gateway. It lives on the packet thread and never blocks.
class AttachmentPort {
 public:
  virtual ~AttachmentPort() = default;

  // An error is final unless is_opening().
  virtual absl::Status get_status() const { return absl::OkStatus(); }
  virtual bool is_opening() const { return false; }

  // See Host::write_egress(). Runs no handler other than `on_drop` and `on_sent`.
  virtual EgressResult write_egress(Bytes records) = 0;
  // Whether write_egress() would drop such a frame as DROP_REASON_UNDERLAY_MTU.
  virtual bool exceeds_underlay_mtu(size_t /*frame_size*/) const { return false; }

  // For a restart in place. It saves no descriptor if the successor must open the port itself.
  virtual void save_state(proto::SavedPort& saved, DescriptorList& descriptors) const = 0;
  // Socket options and filters affect both processes of a restart in place, so an inherited port
  // changes none before this call, which follows the commit.
  virtual void set_socket_options() {}

  // For ClosedPorts. Only the destructor may follow.
  virtual std::vector<TunnelSocket> take_send_sockets() { return {}; }

  // See Host::save_learned_state(). Null for a port that learns nothing.
  virtual VxlanCodec* get_codec() { return nullptr; }

  // See Host::update_attachment().
  virtual void update_spec(const proto::AttachmentSpec& /*spec*/) {}
  // See Host::is_socket_alias().
  virtual bool is_socket_alias(const std::string& /*listen*/) const { return false; }
  // See Host::set_port_mode(). `decision_time` is when the node checked its authority.
  virtual void set_mode(PortMode /*mode*/, const View& /*view*/, Time /*decision_time*/) {}
  // See Host::probe_tenant_path().
  virtual void probe_path(Time /*min_proof_time*/) {}
  // See Host::ping_remote().
  virtual EchoState ping_remote(EchoSender /*sender*/) { return {}; }
  // See the methods of PortHost with these names.
  virtual bool has_route_left() { return true; }
  virtual void set_anycast_route(bool /*is_announced*/) {}
  virtual bool has_read_ingress(Time /*time*/) { return true; }
  virtual void set_egress_deadline(Time /*deadline*/) {}
  virtual void drop_unsent_egress() {}
  virtual bool is_egress_flushed() const { return true; }
  virtual PortState get_state() const { return {}; }
};

// An open port of the preceding process.
struct InheritedPort {
  // `position` is an index into `saved.descriptors`.
  FileDescriptor take_descriptor(int position) const {
    return std::move(descriptors.at(saved.descriptors().at(position)));
  }

  const proto::SavedPort& saved;
  std::vector<FileDescriptor>& descriptors;
};

// They run from Poller::dispatch_events() and correspond to the methods of Node.
struct AttachmentHandlers {
  std::function<void(Bytes records)> on_ingress;
  std::function<void()> on_unread_ingress = [] {};
  std::function<void(proto::DropReason)> on_drop;
  std::function<void(Bytes records)> on_sent = [](Bytes /*records*/) {};
  std::function<void()> on_egress_resumed;
  // May also run from a task of AttachmentContext::tasks.
  std::function<void()> on_status_changed;
  // Both are for IngressScheduler::Source.
  SliceId slice_id = 0;
  std::function<proto::Commitment()> get_commitment = [] { return proto::Commitment(); };
};

// The size of the buffer that all attachments of a gateway read into, which bounds the work per
// attachment and dispatch.
inline constexpr size_t kAttachmentBufferSize = size_t{256} * 1024;
// After reading this much, an attachment that is not polled calls Poller::retain_event().
inline constexpr size_t kMinHeavyReadSize = size_t{64} * 1024;

class VxlanSocket;

// A thread for calls that block. It starts at the first use, and runs its tasks in order.
class WorkerThread {
 public:
  explicit WorkerThread(const char* name) : name_(name) {}
  // Waits for the tasks.
  ~WorkerThread();

  EventLoop& get_loop();

 private:
  const char* name_;
  // Those of the constructing thread. The worker would inherit the packet thread's.
  std::vector<int> cpus_ = get_allowed_cpus();
  std::optional<EventLoop> loop_;
  std::thread thread_;
};

// What the attachments of one gateway share. It outlives them.
class AttachmentContext {
 public:
  AttachmentContext(Poller& poller, TaskQueue& tasks) : poller(poller), tasks(tasks) {}

  // Opens and closes TAP devices, which takes tens of milliseconds each, and serves `gso_monitor`.
  EventLoop& get_setup_thread() { return setup_thread_.get_loop(); }
  // Reads the kernel's routes and TCP connections, which can take seconds.
  EventLoop& get_probe_thread() { return probe_thread_.get_loop(); }
  // For changes of floating addresses, which expire behind slow tasks or a stalled thread. The
  // tasks run in order, on the address thread or the probe thread, whichever is scheduled first.
  void post_address_task(std::function<void()> task);
  // Runs those tasks on the calling thread if neither worker has been scheduled in time. It does
  // nothing while a worker runs a task, which may be waiting for the kernel's rtnetlink lock.
  void run_overdue_address_tasks();

  Poller& poller;
  TaskQueue& tasks;
  IngressScheduler ingress_scheduler;
  // See SwitchOptions.
  std::optional<uint8_t> vxlan_dscp;
  // Scratch space, valid within one handler or one write.
  ByteVector buffer = ByteVector(kAttachmentBufferSize);
  ByteVector records;
  ByteVector datagrams;
  VxlanBatch vxlan_batch;
  // By local address. A socket removes its own entry.
  std::map<Address, std::weak_ptr<VxlanSocket>> vxlan_sockets;
  // The TUN device of every AnycastAddress. It stays open, because closing it blocks.
  FileDescriptor anycast_device;
  ArrivalFilter arrival_filter;
  // Drops that belong to no attachment, by counter name.
  std::map<std::string_view, uint64_t> drop_counts;
  QdiscDropCounter qdisc_drops;
  GsoMonitor gso_monitor;
  EgressWindows egress_windows;
  // Open once a port has a floating or an anycast address.
  SendFence send_fence;
  // Open once a port has `stream.memif`.
  memif::InterruptSender memif_interrupts;

 private:
  void run_address_tasks();

  std::mutex address_queue_mutex_;
  std::vector<std::function<void()>> address_tasks_;
  std::atomic<Time> address_task_deadline_ = kNever;
  // Held by the thread that runs them.
  std::mutex address_execution_mutex_;
  WorkerThread setup_thread_{"setup"};
  WorkerThread address_thread_{"address"};
  WorkerThread probe_thread_{"probe"};
};

// Opens the kind of attachment that `spec` names. `was_open` is whether this or an earlier process
// of the gateway has had the same port open.
absl::StatusOr<std::unique_ptr<AttachmentPort>> create_attachment(
    const proto::AttachmentSpec& spec, AttachmentContext& context, AttachmentHandlers handlers,
    bool was_open = false, const InheritedPort* inherited = nullptr);

}  // namespace zinnia
