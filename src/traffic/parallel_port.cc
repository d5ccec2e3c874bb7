#include "traffic/parallel_port.h"

#include <algorithm>

#include "base/clock.h"
#include "base/copy_bytes.h"

namespace zinnia::traffic {
namespace {

// Enough for the full-size frames of one round of sends, or an overloaded port would not catch up.
constexpr int kMaxReadCount = 8;

}  // namespace

ParallelPort::ParallelPort(Port& port, ThreadPool& pool, Time origin)
    : port_(port),
      pool_(pool),
      origin_(origin),
      inputs_(port.connection.count_sockets(),
              {.peers = std::vector<PeerInput>(port.peers.size())}) {
  for (const std::unique_ptr<Peer>& peer : port.peers) {
    peer->enable_staging();
  }
}

void ParallelPort::send_due_packets(Time now) {
  pool_.run_loop(port_.peers.size(),
                 [&](size_t index) { port_.peers[index]->send_due_packets(now); });
}

void ParallelPort::receive_packets(std::span<const size_t> socket_indexes) {
  for (size_t index = 0; index < inputs_.size(); ++index) {
    inputs_[index].is_readable = std::ranges::count(socket_indexes, index) != 0;
  }
  for (int count = 0;
       count < kMaxReadCount && std::ranges::any_of(inputs_, &SocketInput::is_readable); ++count) {
    read_sockets();
  }
}

void ParallelPort::read_sockets() {
  pool_.run_loop(inputs_.size(), [&](size_t index) {
    inputs_[index].is_readable = inputs_[index].is_readable && port_.connection.read_socket(index);
  });
  const Time now = read_clock() - origin_;
  // The frames count as read in the order of the sockets, in which each peer checks them.
  for (size_t index = 0; index < inputs_.size(); ++index) {
    port_.connection.parse_input(index, inputs_[index].frames);
  }
  pool_.run_loop(inputs_.size(), [&](size_t index) { parse_frames(inputs_[index]); });
  pool_.run_loop(port_.peers.size(), [&](size_t index) { check_frames(index, now); });
  // Replies must be queued before the next lane record moves their flows.
  write_frames();
}

void ParallelPort::parse_frames(SocketInput& input) const {
  for (PeerInput& peer : input.peers) {
    peer.frames.clear();
  }
  ParsedFrame parsed{};
  for (const Bytes frame : input.frames) {
    port_.parse_frame(frame, parsed);
    input.peers[parsed.peer_index].frames.push_back(parsed);
  }
}

void ParallelPort::check_frames(size_t peer_index, Time now) const {
  for (size_t socket_index = 0; socket_index < inputs_.size(); ++socket_index) {
    const std::span frames = inputs_[socket_index].peers[peer_index].frames;
    for (size_t begin = 0; begin < frames.size(); begin += Port::kGroupSize) {
      port_.check_group(frames.subspan(begin, std::min(Port::kGroupSize, frames.size() - begin)),
                        socket_index, now);
    }
  }
}

void ParallelPort::write_frames() {
  bool has_frames = false;
  for (const std::unique_ptr<Peer>& peer : port_.peers) {
    peer->get_stage().take_frames([&](Bytes frame, uint32_t flow) {
      copy_bytes(frame, port_.connection.append_record(frame.size(), flow));
      has_frames = true;
    });
  }
  if (has_frames) {
    pool_.run_loop(inputs_.size(), [&](size_t index) { port_.connection.write_lane(index); });
  }
}

}  // namespace zinnia::traffic
