#include "gateway/port/underlay/link_stack.h"

#include <algorithm>

namespace zinnia {

std::string get_link_kind(NetlinkMessage<ifinfomsg> link) {
  const ByteVector name = parse_attributes(link.attributes[IFLA_LINKINFO])[IFLA_INFO_KIND];
  return {name.begin(), std::ranges::find(name, 0)};
}

int get_lower_index(const NetlinkMessage<ifinfomsg>& link) {
  const std::string kind = get_link_kind(link);
  const int index = link.get_integer(IFLA_LINK);
  return index == link.header.ifi_index || kind == "veth" || kind == "netkit" ||
                 link.attributes.contains(IFLA_LINK_NETNSID)
             ? 0
             : index;
}

}  // namespace zinnia
