#pragma once

#include <optional>

#include "gateway/port/attachment_port.h"

namespace zinnia {

// Where a connection's events go. Both referents outlive it.
struct EventTarget {
  Poller& poller;
  Poller::Handler& handler;
};

// The transport between a stream attachment and its client: a non-blocking byte stream of records.
class StreamConnection {
 public:
  // Ends its events. During a restart in place another process continues the connection.
  virtual ~StreamConnection() = default;

  virtual const FileDescriptor& get_socket() const = 0;
  // `events` has EPOLLIN for input, and EPOLLOUT for space. With EPOLLIN, the handler also gets the
  // end of the connection.
  virtual absl::Status watch_events(uint32_t events) = 0;

  // Both return the number of bytes, or nothing once the connection has ended.
  virtual std::optional<size_t> receive_bytes(MutableBytes space) = 0;
  virtual std::optional<size_t> send_bytes(Bytes bytes) = 0;
  virtual bool has_input() const = 0;
  // For a connection that is not watched for EPOLLIN. It makes no system call, and returns false
  // only if receive_bytes() would have nothing to report.
  virtual bool may_have_input() const { return true; }
  // Whether the connection has ended because the client violated the transport's protocol.
  virtual bool has_protocol_error() const { return false; }
  // See PortState::backlog_size.
  virtual size_t read_backlog_size() const = 0;

  virtual void save_state(proto::SavedPort& saved, DescriptorList& descriptors) const = 0;
};

}  // namespace zinnia
