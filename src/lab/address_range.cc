#include "lab/address_range.h"

#include <absl/strings/str_cat.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <random>

namespace zinnia::lab {

absl::StatusOr<std::unique_ptr<AddressRange>> AddressRange::reserve_range() {
  constexpr int kAttemptCount = 100;
  const int lock_socket = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (lock_socket < 0) {
    return absl::ErrnoToStatus(errno, "socket");
  }
  std::random_device random;
  std::uniform_int_distribution<int> octets(1, 254);
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    std::string ip = absl::StrCat("127.", octets(random), ".", octets(random), ".1");
    const std::string name = absl::StrCat("zinnia-lab-", ip);
    sockaddr_un address{.sun_family = AF_UNIX};
    name.copy(address.sun_path + 1, name.size());
    if (bind(lock_socket, reinterpret_cast<sockaddr*>(&address), sizeof(address)) == 0) {
      return std::unique_ptr<AddressRange>(new AddressRange(lock_socket, std::move(ip)));
    }
  }
  absl::Status status = absl::ErrnoToStatus(errno, "cannot reserve a loopback address");
  close(lock_socket);
  return status;
}

AddressRange::~AddressRange() { close(lock_socket_); }

std::string AddressRange::allocate_address() { return absl::StrCat(ip_, ":", next_port_++); }

}  // namespace zinnia::lab
