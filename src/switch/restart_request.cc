#include "switch/restart_request.h"

#include <fmt/format.h>
#include <poll.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "io/file_descriptor.h"

namespace zinnia {
namespace {

constexpr Duration kOutcomeTimeout = 2 * kRestartTimeout + 5s;

sockaddr_un build_outcome_address(pid_t process_id) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(&address.sun_path[1], "zinnia-restart-{}", process_id);
  return address;
}

FileDescriptor open_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

// Other switches ignore the signal, and it would end most other programs.
bool has_restart_handler(pid_t process_id) {
  std::ifstream status(fmt::format("/proc/{}/status", process_id));
  for (std::string word; status >> word && word != "SigCgt:";) {
  }
  uint64_t mask = 0;
  status >> std::hex >> mask;
  return (mask >> (SIGUSR2 - 1) & 1) != 0;
}

// An abstract socket belongs to one network namespace. Unlike /proc/PID/ns/net, the compared file
// needs no permission to trace the process.
absl::Status enter_network_namespace(pid_t process_id, const FileDescriptor& process) {
  if (!std::filesystem::equivalent("/proc/self/net/unix",
                                   fmt::format("/proc/{}/net/unix", process_id)) &&
      setns(process.get_value(), CLONE_NEWNET) != 0) {
    return make_errno_status(
        fmt::format("cannot enter the network namespace of process {}", process_id));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status request_restart(pid_t process_id) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  if (!process.is_open() || !has_restart_handler(process_id)) {
    return absl::FailedPreconditionError(fmt::format(
        "process {} is not a running gateway; drain any other switch and restart it", process_id));
  }
  if (absl::Status status = enter_network_namespace(process_id, process); !status.ok()) {
    return status;
  }
  const FileDescriptor receiver = open_socket();
  const sockaddr_un address = build_outcome_address(process_id);
  if (bind(receiver.get_value(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) !=
      0) {
    return make_errno_status("cannot wait for the outcome, as another request may be doing");
  }
  if (kill(process_id, SIGUSR2) != 0) {
    return make_errno_status(fmt::format("cannot signal process {}", process_id));
  }
  std::array<pollfd, 2> events{{{receiver.get_value(), POLLIN}, {process.get_value(), POLLIN}}};
  poll(events.data(), events.size(), kOutcomeTimeout / 1ms);
  std::array<char, 1024> error{};
  const ssize_t size = recv(receiver.get_value(), error.data(), error.size(), 0);
  if (size < 0) {
    return absl::UnavailableError(
        events[1].revents != 0
            ? "the gateway has stopped"
            : fmt::format("the gateway has not answered within {} s", kOutcomeTimeout / 1s));
  }
  return size == 0 ? absl::OkStatus() : absl::AbortedError(std::string(error.data(), size));
}

void report_restart_outcome(const absl::Status& outcome) {
  const sockaddr_un address = build_outcome_address(getpid());
  sendto(open_socket().get_value(), outcome.message().data(), outcome.message().size(), 0,
         reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}

}  // namespace zinnia
