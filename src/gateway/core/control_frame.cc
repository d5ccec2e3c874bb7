#include "gateway/core/control_frame.h"

#include "function/load_balancer/backend_pool.h"
#include "gateway/protocol/neighbor_message.h"
#include "packet/address_hash.h"
#include "packet/traffic_class.h"

namespace zinnia {

bool is_control_frame(Bytes frame) {
  PacketView view;
  // PacketView does not write to the frame.
  return frame.size() <= kMaxControlFrameSize &&
         view.parse_frame({const_cast<uint8_t*>(frame.data()), frame.size()}) == ParseResult::kOk &&
         (view.get_ether_type() == kEtherTypeArp || parse_neighbor_message(view).has_value() ||
          BackendPool::may_be_check_reply(view));
}

bool has_priority_dscp(Bytes frame) {
  constexpr int kDscpCs5 = 40;
  PacketView view;
  return parse_constant_frame(frame, view) &&
         view.get_network_protocol() != NetworkProtocol::kOther &&
         get_traffic_class(view) >> 2 >= kDscpCs5;
}

}  // namespace zinnia
