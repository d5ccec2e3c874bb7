#include "gateway/port/underlay/neighbor_queue_probe.h"

#include <linux/errqueue.h>
#include <linux/filter.h>
#include <linux/net_tstamp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>

namespace zinnia {
namespace {

// A lower device repeats the timestamps of a whole backlog between two sends, and the kernel
// discards the next send's if they have filled the error queue. Unused space is free.
constexpr int kErrorQueueSize = 8 << 20;

}  // namespace

void NeighborQueueProbe::enable_timestamps(const FileDescriptor& socket) {
  sock_filter drop_packet = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_packet};
  setsockopt(socket.get_value(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof(filter));
  while (recv(socket.get_value(), nullptr, 0, MSG_DONTWAIT) >= 0) {
  }
  if (!set_socket_option(socket, SOL_SOCKET, SO_RCVBUFFORCE, kErrorQueueSize)) {
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, kErrorQueueSize);
  }
  set_socket_option(
      socket, SOL_SOCKET, SO_TIMESTAMPING,
      SOF_TIMESTAMPING_TX_SCHED | SOF_TIMESTAMPING_OPT_TSONLY | SOF_TIMESTAMPING_OPT_ID);
}

bool NeighborQueueProbe::read_timestamps(const FileDescriptor& socket) {
  constexpr int kBatchSize = 4;
  // Without SOF_TIMESTAMPING_SOFTWARE, IP_RECVERR is the only control message.
  struct Control {
    alignas(cmsghdr) std::array<uint8_t, CMSG_LEN(0)> header;
    sock_extended_err error;
    sockaddr_in offender;
  };
  const std::optional<uint32_t> former_send_id = last_send_id_;
  for (int count = kBatchSize; count == kBatchSize;) {
    std::array<Control, kBatchSize> controls{};
    std::array<mmsghdr, kBatchSize> messages{};
    for (int index = 0; index < kBatchSize; ++index) {
      messages[index].msg_hdr = {.msg_control = &controls[index],
                                 .msg_controllen = sizeof(Control)};
    }
    count = recvmmsg(socket.get_value(), messages.data(), kBatchSize, MSG_ERRQUEUE, nullptr);
    for (int index = 0; index < count; ++index) {
      const sock_extended_err& error = controls[index].error;
      if (error.ee_origin == SO_EE_ORIGIN_TIMESTAMPING &&
          (!last_send_id_.has_value() ||
           static_cast<int32_t>(error.ee_data - *last_send_id_) > 0)) {
        last_send_id_ = error.ee_data;
      }
    }
  }
  return last_send_id_ != former_send_id;
}

}  // namespace zinnia
