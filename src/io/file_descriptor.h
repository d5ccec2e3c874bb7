#pragma once

#include <absl/status/status.h>
#include <netinet/in.h>
#include <unistd.h>

#include <string_view>
#include <utility>

#include "base/address.h"

namespace zinnia {

// Owns a file descriptor, or none if it is negative.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) {
      close(value_);
    }
  }

  int get_value() const { return value_; }
  bool is_open() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

// Returns "OPERATION: DESCRIPTION OF errno".
absl::Status make_errno_status(std::string_view operation);

// Throws std::system_error if `result` is negative. For set-up calls without which a switch cannot
// start.
int check_system_call(int result, const char* name);

sockaddr_in convert_address(Address address);

// Returns whether setsockopt() succeeded.
bool set_socket_option(const FileDescriptor& socket, int level, int name, int value);

// Sets both buffer limits. Without CAP_NET_ADMIN the kernel caps them at net.core.rmem_max and
// net.core.wmem_max.
void set_socket_buffer_sizes(const FileDescriptor& socket, int size);

// Grows the process's descriptor table in advance. Once there are other threads, each growth blocks
// for an RCU grace period.
void reserve_descriptor_table();

// Returns a copy of `descriptor` with the last number of that table, or none if that is taken.
FileDescriptor duplicate_to_highest_number(int descriptor);

}  // namespace zinnia
