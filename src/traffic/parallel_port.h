#pragma once

#include <span>
#include <vector>

#include "traffic/port.h"
#include "traffic/thread_pool.h"

namespace zinnia::traffic {

// Divides the work of one port among threads: system calls and parsing by socket, and building and
// checking by peer. Only the calling thread changes the state of the connection's protocol, between
// those parallel loops. See journal/traffic-generator.md.
class ParallelPort {
 public:
  // `port` has lanes, and therefore no takeovers.
  ParallelPort(Port& port, ThreadPool& pool, Time origin);

  void send_due_packets(Time now);
  void receive_packets(std::span<const size_t> socket_indexes);
  // Moves the peers' frames to the connection, and writes what the sockets accept.
  void write_frames();

 private:
  // Aligned, because different threads write adjacent elements.
  struct alignas(64) PeerInput {
    std::vector<ParsedFrame> frames;
  };
  struct alignas(64) SocketInput {
    bool is_readable = false;
    std::vector<Bytes> frames;
    std::vector<PeerInput> peers;
  };

  // Reads each readable socket once. It stays readable if that has filled its buffer.
  void read_sockets();
  void parse_frames(SocketInput& input) const;
  void check_frames(size_t peer_index, Time now) const;

  Port& port_;
  ThreadPool& pool_;
  Time origin_;
  std::vector<SocketInput> inputs_;
};

}  // namespace zinnia::traffic
