#include "switch/tcp_window.h"

#include <linux/sockios.h>
// The tcp_info of <netinet/tcp.h> lacks tcpi_snd_wnd.
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>

namespace zinnia {

size_t read_free_window_size(const FileDescriptor& socket) {
  // In this order, an acknowledgement between the two calls only lowers the result.
  uint32_t unacknowledged_size = 0;
  ioctl(socket.get_value(), SIOCOUTQ, &unacknowledged_size);
  tcp_info state{};
  socklen_t size = sizeof(state);
  getsockopt(socket.get_value(), IPPROTO_TCP, TCP_INFO, &state, &size);
  return state.tcpi_snd_wnd - std::min(state.tcpi_snd_wnd, unacknowledged_size);
}

}  // namespace zinnia
