#pragma once

#include <string>

#include "gateway/port/underlay/netlink.h"

namespace zinnia {

// Such as "veth". Empty for a physical device.
std::string get_link_kind(NetlinkMessage<ifinfomsg> link);

// The interface of this network namespace that carries the frames of `link`, such as a VLAN's.
// Zero if there is none.
int get_lower_index(const NetlinkMessage<ifinfomsg>& link);

}  // namespace zinnia
