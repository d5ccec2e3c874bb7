#include "switch/gateway_restart.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <google/protobuf/empty.pb.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>

#include "base/feature_level.h"
#include "switch/restart_request.h"
#include "switch/saved_times.h"
#include "transport/cpu_affinity.h"
#include "tunnel/wire.h"

namespace zinnia {
namespace {

using google::protobuf::Empty;

// These stay the same for all feature levels from 2 on. SavedGateway has the level.
constexpr uint32_t kRestartVersion = 1;
constexpr uint32_t kControlVersion = 2;
// Holds the number of the successor's end of the channel.
constexpr char kChannelVariable[] = "ZINNIA_RESTART_CHANNEL";
// Bounds the pause that an unresponsive successor causes.
constexpr Duration kHandoverTimeout = 1s;
constexpr Duration kStartPollInterval = 2ms;
constexpr Duration kRetryInterval = 100ms;
// The pause grows with the queues, and a long one deepens an overload.
constexpr size_t kMaxBacklogMib = 32;

// `how` is SIG_BLOCK or SIG_UNBLOCK. Applies to the calling thread.
void change_sigterm_mask(int how) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(how, &signals, nullptr);
}

Duration read_suspended_time() { return read_clock() - read_posix_clock(CLOCK_MONOTONIC); }

// The pending signals of the thread that executes a program are preserved.
void send_to_main_thread(int signal) { tgkill(getpid(), getpid(), signal); }

// The arguments of posix_spawnp() and execvpe().
class Command {
 public:
  // Makes `channel` the only descriptor above the standard ones that the program inherits.
  Command(std::vector<std::string>& words, const FileDescriptor& channel)
      : variable_(fmt::format("{}={}", kChannelVariable, channel.get_value())) {
    close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
    fcntl(channel.get_value(), F_SETFD, 0);
    for (std::string& word : words) {
      arguments_.push_back(word.data());
    }
    arguments_.push_back(nullptr);
    for (char** entry = environ; *entry != nullptr; ++entry) {
      environment_.push_back(*entry);
    }
    environment_.insert(environment_.end(), {variable_.data(), nullptr});
  }

  // Both return the errno.
  int spawn_process(pid_t& id) const {
    return posix_spawnp(&id, arguments_[0], nullptr, nullptr, arguments_.data(),
                        environment_.data());
  }
  int replace_process() const {
    execvpe(arguments_[0], arguments_.data(), environment_.data());
    return errno;
  }

 private:
  std::string variable_;
  std::vector<char*> arguments_;
  std::vector<char*> environment_;
};

absl::Status receive_confirmation(RestartChannel& channel) {
  Empty confirmation;
  return channel.receive_message(confirmation).status();
}

void exit_on_error(const absl::Status& status) {
  if (!status.ok()) {
    spdlog::error("cannot take over the gateway: {}", std::string(status.message()));
    std::_Exit(1);
  }
}

}  // namespace

absl::StatusOr<std::optional<Predecessor>> find_predecessor() {
  const char* text = std::getenv(kChannelVariable);
  if (text == nullptr) {
    return std::nullopt;
  }
  int number = 0;
  if (!absl::SimpleAtoi(text, &number)) {
    return absl::InvalidArgumentError(
        fmt::format("{} is {:?}: expected a descriptor", kChannelVariable, text));
  }
  unsetenv(kChannelVariable);
  RestartChannel channel{FileDescriptor(number)};
  channel.set_timeout(2 * kRestartTimeout);
  proto::RestartOffer offer;
  auto descriptors = channel.receive_message(offer);
  if (!descriptors.ok()) {
    return descriptors.status();
  }
  const std::array offered{offer.restart_version(), offer.tunnel_version(),
                           offer.control_version()};
  const std::array<uint32_t, 3> supported{kRestartVersion, kTunnelVersion, kControlVersion};
  if (offered != supported || descriptors->size() != 1 ||
      offer.incarnation().size() != sizeof(Incarnation)) {
    return absl::FailedPreconditionError(
        fmt::format("cannot take over the gateway: its restart, tunnel and control protocols have "
                    "the versions {}, and this program's {}",
                    fmt::join(offered, ", "), fmt::join(supported, ", ")));
  }
  return Predecessor{std::move(channel), std::move(offer), *std::move(descriptors)};
}

struct GatewayRestart::SignalSet : boost::asio::signal_set {
  using boost::asio::signal_set::signal_set;
};

// Detects a stop signal whose handler is still queued in the control loop.
class GatewayRestart::StopSignals {
 public:
  StopSignals() {
    signals_.async_wait(
        [this](boost::system::error_code error, int signal) { signal_ = error ? 0 : signal; });
  }

  // Returns whether the process must stop. A later signal ends it at once. With `defers_sigterm`,
  // SIGTERM instead stays pending for the next program. Call it on the main thread.
  bool prepare_execution(bool defers_sigterm) {
    if (defers_sigterm) {
      change_sigterm_mask(SIG_BLOCK);
    }
    std::signal(SIGTERM, defers_sigterm ? send_to_main_thread : SIG_DFL);
    std::signal(SIGINT, SIG_DFL);
    context_.poll();
    if (defers_sigterm && signal_ == SIGTERM) {
      send_to_main_thread(std::exchange(signal_, 0));
    }
    return signal_ != 0;
  }

 private:
  boost::asio::io_context context_;
  boost::asio::signal_set signals_{context_, SIGTERM, SIGINT};
  int signal_ = 0;
};

GatewayRestart::GatewayRestart(EventLoop& loop, Program program, const Incarnation& incarnation,
                               const FileDescriptor& tunnel, Handlers handlers)
    : loop_(loop),
      program_(std::move(program)),
      incarnation_(incarnation),
      tunnel_(tunnel),
      handlers_(std::move(handlers)),
      signals_(std::make_unique<SignalSet>(loop.get_context(), SIGUSR2)),
      stop_signals_(std::make_unique<StopSignals>()),
      timer_(loop) {
  wait_for_signal();
}

GatewayRestart::~GatewayRestart() = default;

void GatewayRestart::wait_for_signal() {
  signals_->async_wait([this](boost::system::error_code error, int /*signal*/) {
    if (error) {
      return;
    }
    wait_for_signal();
    if (is_disabled_) {
      spdlog::warn("ignoring SIGUSR2: the gateway is stopping");
      report_restart_outcome(absl::AbortedError("the gateway is stopping"));
    } else if (channel_ != nullptr) {
      spdlog::warn("ignoring SIGUSR2: a restart in place is in progress");
      report_restart_outcome(absl::AbortedError("another restart in place is in progress"));
    } else if (const absl::Status status = start_temporary_process(); !status.ok()) {
      abort_restart(status);
    }
  });
}

bool GatewayRestart::disable_restarts() {
  is_disabled_ = true;
  if (channel_ != nullptr) {
    abort_restart(absl::AbortedError("it has received SIGTERM"));
  }
  return !is_temporary_;
}

absl::Status GatewayRestart::start_temporary_process() {
  spdlog::info("restarting in place with {:?}", program_.arguments.front());
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return make_errno_status("socketpair");
  }
  channel_ = std::make_unique<RestartChannel>(FileDescriptor(ends[0]));
  const FileDescriptor child_end(ends[1]);
  const std::vector<int> control_cpus = get_allowed_cpus();
  set_thread_cpus(program_.cpus);
  const int error = Command(program_.arguments, child_end).spawn_process(child_id_);
  set_thread_cpus(control_cpus);
  if (error != 0) {
    child_id_ = 0;
    errno = error;
    return make_errno_status("cannot start the program");
  }
  return offer_gateway();
}

absl::Status GatewayRestart::offer_gateway() {
  proto::RestartOffer offer;
  offer.set_restart_version(kRestartVersion);
  offer.set_tunnel_version(kTunnelVersion);
  offer.set_control_version(kControlVersion);
  offer.set_incarnation(incarnation_.data(), incarnation_.size());
  offer.set_temporary_process_id(is_temporary_ ? getpid() : 0);
  DescriptorList descriptors;
  descriptors.add_descriptor(tunnel_);
  channel_->set_timeout(is_temporary_ ? kRestartTimeout : kHandoverTimeout);
  deadline_ = read_clock() + kRestartTimeout;
  timer_.start(kStartPollInterval, [this] { poll_successor(); });
  return channel_->send_message(offer, descriptors);
}

absl::Status GatewayRestart::check_backlog() const {
  const size_t backlog_mib = handlers_.estimate_backlog_bytes() >> 20;
  if (is_temporary_ || backlog_mib <= kMaxBacklogMib) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(
      fmt::format("its queues hold {} MiB; the maximum is {}", backlog_mib, kMaxBacklogMib));
}

void GatewayRestart::poll_successor() {
  absl::Status blocker = absl::DeadlineExceededError("the program has not become ready");
  Duration interval = kStartPollInterval;
  if (channel_->has_input()) {
    const Time pause_time = read_clock();
    handlers_.pause_packets();
    proto::SavedGateway saved;
    DescriptorList descriptors;
    blocker = check_backlog();
    blocker = blocker.ok() ? handlers_.save_state(saved, descriptors) : blocker;
    if (blocker.ok()) {
      shift_saved_times(saved, -read_suspended_time());
      blocker = hand_over(saved, descriptors);
      deadline_ = Time::min();
    }
    if (blocker.ok()) {
      spdlog::info("handed over {} attachments in {} us", saved.attachments_size(),
                   (read_clock() - pause_time) / 1us);
      if (is_temporary_) {
        std::_Exit(0);
      }
      execute_program();
    }
    handlers_.resume_packets();
    interval = kRetryInterval;
  }
  if (read_clock() < deadline_) {
    timer_.start(interval, [this] { poll_successor(); });
  } else {
    abort_restart(blocker);
  }
}

absl::Status GatewayRestart::hand_over(const proto::SavedGateway& saved,
                                       const DescriptorList& descriptors) {
  absl::Status status = receive_confirmation(*channel_);
  status = status.ok() ? channel_->send_message(saved, descriptors) : status;
  proto::RestoreConfirmation confirmation;
  status = status.ok() ? channel_->receive_message(confirmation).status() : status;
  if (!status.ok()) {
    return status;
  }
  successor_unblocks_sigterm_ = confirmation.unblocks_sigterm();
  if (const FeatureLevel level = std::max(confirmation.max_feature_level(), kFirstFeatureLevel);
      level < saved.feature_level()) {
    return absl::FailedPreconditionError(
        fmt::format("the program supports feature levels up to {}, but level {} is active", level,
                    saved.feature_level()));
  }
  return channel_->send_message(Empty());
}

void GatewayRestart::execute_program() {
  if (stop_signals_->prepare_execution(successor_unblocks_sigterm_)) {
    // The temporary process has the ports, and stops when the channel closes.
    channel_.reset();
    waitpid(child_id_, nullptr, 0);
    spdlog::info("stopped");
    std::_Exit(0);
  }
  // The default action would end the program before it has a handler.
  std::signal(SIGUSR2, SIG_IGN);
  set_thread_cpus(program_.cpus);
  const int error = Command(program_.arguments, channel_->get_descriptor()).replace_process();
  spdlog::error("cannot execute {:?}: {}", program_.arguments.front(),
                std::generic_category().message(error));
  std::_Exit(1);
}

void GatewayRestart::abort_restart(const absl::Status& cause) {
  timer_.cancel();
  channel_.reset();
  if (child_id_ != 0) {
    kill(child_id_, SIGKILL);
    waitpid(std::exchange(child_id_, 0), nullptr, 0);
  }
  const std::string error =
      fmt::format("the restart in place failed, and the gateway {}: {}",
                  is_temporary_ ? "stops" : "continues unchanged", std::string(cause.message()));
  spdlog::error("{}", error);
  report_restart_outcome(absl::AbortedError(error));
  // The supervisor replaces the main process, whose successor needs the sockets.
  if (is_temporary_) {
    loop_.stop();
  }
}

void GatewayRestart::take_over(
    Predecessor predecessor,
    absl::FunctionRef<absl::Status(const proto::SavedGateway&, std::vector<FileDescriptor>&)>
        restore_state) {
  RestartChannel& channel = predecessor.channel;
  exit_on_error(channel.send_message(Empty()));
  proto::SavedGateway saved;
  auto descriptors = channel.receive_message(saved);
  exit_on_error(descriptors.status());
  if (saved.feature_level() < kMinFeatureLevel) {
    exit_on_error(absl::FailedPreconditionError(
        describe_unsupported_level(std::max(saved.feature_level(), kFirstFeatureLevel))));
  }
  shift_saved_times(saved, read_suspended_time());
  exit_on_error(restore_state(saved, *descriptors));
  proto::RestoreConfirmation confirmation;
  confirmation.set_supports_socket_options(true);
  confirmation.set_max_feature_level(kMaxFeatureLevel);
  confirmation.set_unblocks_sigterm(true);
  exit_on_error(channel.send_message(confirmation));
  exit_on_error(receive_confirmation(channel));
  handlers_.set_socket_options();
  handlers_.resume_packets();
  if (const pid_t child_id = predecessor.offer.temporary_process_id(); child_id > 0) {
    waitpid(child_id, nullptr, 0);
    spdlog::info("restarted in place");
    report_restart_outcome(absl::OkStatus());
    change_sigterm_mask(SIG_UNBLOCK);
    return;
  }
  is_temporary_ = true;
  channel_ = std::make_unique<RestartChannel>(std::move(channel));
  exit_on_error(offer_gateway());
}

}  // namespace zinnia
