#include "io/file_descriptor.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <system_error>

namespace zinnia {

absl::Status make_errno_status(std::string_view operation) {
  const std::string cause = std::generic_category().message(errno);
  return absl::UnavailableError(fmt::format("{}: {}", operation, cause));
}

int check_system_call(int result, const char* name) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), name);
  }
  return result;
}

sockaddr_in convert_address(Address address) {
  return {.sin_family = AF_INET,
          .sin_port = htons(address.get_port()),
          .sin_addr = {htonl(address.get_ip())}};
}

bool set_socket_option(const FileDescriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get_value(), level, name, &value, sizeof(value)) == 0;
}

void set_socket_buffer_sizes(const FileDescriptor& socket, int size) {
  if (!set_socket_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, size) ||
      !set_socket_option(socket, SOL_SOCKET, SO_SNDBUFFORCE, size)) {
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, size);
    set_socket_option(socket, SOL_SOCKET, SO_SNDBUF, size);
  }
}

void reserve_descriptor_table() { duplicate_to_highest_number(STDERR_FILENO); }

FileDescriptor duplicate_to_highest_number(int descriptor) {
  // Enough for about 3,000 floating addresses, in 512 KiB of kernel memory.
  constexpr long kDescriptorCount = 65536;
  return FileDescriptor(
      fcntl(descriptor, F_DUPFD_CLOEXEC, std::min(kDescriptorCount, sysconf(_SC_OPEN_MAX)) - 1));
}

}  // namespace zinnia
