#pragma once

#include <absl/status/statusor.h>
#include <sys/types.h>

#include <memory>
#include <string>

#include "switch/file_descriptor.h"

namespace zinnia {

// A non-blocking listening socket, TCP or unix. It removes its own socket file when it is
// destroyed.
class StreamListener {
 public:
  // `address` is A.B.C.D:PORT or unix:PATH. An existing PATH is replaced only if it is a socket
  // that nobody holds.
  static absl::StatusOr<std::unique_ptr<StreamListener>> open_listener(const std::string& address);

  ~StreamListener();

  const FileDescriptor& get_descriptor() const { return socket_; }
  // Returns a non-blocking connection, or no descriptor with the cause in errno.
  FileDescriptor accept_client();

 private:
  absl::Status bind_unix_socket(const std::string& path);
  absl::Status bind_tcp_socket(Address address);

  FileDescriptor socket_;
  // Empty for TCP.
  std::string path_;
  ino_t inode_ = 0;
};

}  // namespace zinnia
