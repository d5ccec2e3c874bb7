#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/status/statusor.h>
#include <google/protobuf/message_lite.h>

#include <vector>

#include "base/time.h"
#include "io/file_descriptor.h"

namespace zinnia {

// The descriptors that accompany a message, each once. It does not own them.
class DescriptorList {
 public:
  // Returns the index under which the receiver finds `descriptor`.
  uint32_t add_descriptor(const FileDescriptor& descriptor);
  bool has_descriptor(const FileDescriptor& descriptor) const {
    return indexes_.contains(descriptor.get_value());
  }
  const std::vector<int>& get_values() const { return values_; }

 private:
  std::vector<int> values_;
  absl::flat_hash_map<int, uint32_t> indexes_;
};

// Carries messages and descriptors between the two processes of a restart in place. Calls block.
class RestartChannel {
 public:
  // `socket` is one end of a Unix stream socket pair.
  explicit RestartChannel(FileDescriptor socket);

  const FileDescriptor& get_descriptor() const { return socket_; }
  // A call fails once the other process has made no progress for this long.
  void set_timeout(Duration timeout);
  // True also if the other process has ended.
  bool has_input() const;

  absl::Status send_message(const google::protobuf::MessageLite& message,
                            const DescriptorList& descriptors = {});
  absl::StatusOr<std::vector<FileDescriptor>> receive_message(
      google::protobuf::MessageLite& message);

 private:
  FileDescriptor socket_;
};

}  // namespace zinnia
