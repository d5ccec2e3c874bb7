#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "base/protocol.h"
#include "io/restart_channel.h"
#include "transport/event_loop.h"
#include "zinnia/restart.pb.h"

namespace zinnia {

// The process from which this one takes over a gateway.
struct Predecessor {
  RestartChannel channel;
  proto::RestartOffer offer;
  // One element, the tunnel socket.
  std::vector<FileDescriptor> descriptors;
};

// Returns nullopt unless a GatewayRestart started this program. Call it before any thread starts.
absl::StatusOr<std::optional<Predecessor>> find_predecessor();

// Replaces a gateway's program without loss, on the control thread. The main process starts the
// installed program as a temporary child and hands the gateway over to it. It then executes that
// program itself and takes the gateway back, so its ID stays. Neither start-up pauses packets, and
// a program that cannot start changes nothing. See journal/restart-in-place.md.
//
// A handover is: RestartOffer, confirmation, SavedGateway, confirmation, commit. The successor
// sends and reads no packet before the commit, and the predecessor none after saving its state,
// unless it could not send the commit.
class GatewayRestart {
 public:
  struct Program {
    std::vector<std::string> arguments;
    // The affinity with which the process started.
    std::vector<int> cpus;
  };
  struct Handlers {
    // Stop and start the packet thread.
    std::function<void()> pause_packets;
    std::function<void()> resume_packets;
    // These run during the pause. After an error the handover is tried again later.
    std::function<size_t()> estimate_backlog_bytes;
    std::function<absl::Status(proto::SavedGateway&, DescriptorList&)> save_state;
    // See AttachmentPort.
    std::function<void()> set_socket_options;
  };

  // Starts a restart at each SIGUSR2.
  GatewayRestart(EventLoop& loop, Program program, const Incarnation& incarnation,
                 const FileDescriptor& tunnel, Handlers handlers);
  ~GatewayRestart();

  // Ends by resuming the packets. After an error it exits without running destructors, which would
  // remove the predecessor's socket files and addresses.
  void take_over(
      Predecessor predecessor,
      absl::FunctionRef<absl::Status(const proto::SavedGateway&, std::vector<FileDescriptor>&)>
          restore_state);

  // Aborts a restart in progress, and refuses later ones. Returns false in the temporary process.
  bool disable_restarts();

 private:
  struct SignalSet;
  class StopSignals;

  void wait_for_signal();
  absl::Status start_temporary_process();
  absl::Status offer_gateway();
  absl::Status check_backlog() const;
  void poll_successor();
  absl::Status hand_over(const proto::SavedGateway& saved, const DescriptorList& descriptors);
  [[noreturn]] void execute_program();
  void abort_restart(const absl::Status& cause);

  EventLoop& loop_;
  Program program_;
  Incarnation incarnation_;
  const FileDescriptor& tunnel_;
  Handlers handlers_;
  std::unique_ptr<SignalSet> signals_;
  std::unique_ptr<StopSignals> stop_signals_;
  bool is_temporary_ = false;
  bool is_disabled_ = false;
  // The remaining members describe a restart in progress, during which `channel_` is not null.
  std::unique_ptr<RestartChannel> channel_;
  pid_t child_id_ = 0;
  bool successor_unblocks_sigterm_ = false;
  Time deadline_{};
  Timer timer_;
};

}  // namespace zinnia
