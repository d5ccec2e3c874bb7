#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <string>

namespace zinnia::lab {

// A loopback IP address, 127.X.Y.1, that no other lab in the network namespace uses. Its ports lie
// below the ephemeral range, so an address stays free until a process binds it, and across
// restarts.
class AddressRange {
 public:
  static absl::StatusOr<std::unique_ptr<AddressRange>> reserve_range();

  AddressRange(const AddressRange&) = delete;
  AddressRange& operator=(const AddressRange&) = delete;
  ~AddressRange();

  // Returns a new IP:PORT, free for both TCP and UDP.
  std::string allocate_address();

 private:
  AddressRange(int lock_socket, std::string ip) : lock_socket_(lock_socket), ip_(std::move(ip)) {}

  // Bound to an abstract name, which the kernel releases when this process ends.
  int lock_socket_;
  std::string ip_;
  uint16_t next_port_ = 12000;
};

}  // namespace zinnia::lab
