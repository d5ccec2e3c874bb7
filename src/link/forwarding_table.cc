#include "link/forwarding_table.h"

namespace zinnia {

void ForwardingTable::update_location(EndpointId endpoint_id, const Location& location) {
  if (location.epoch > get_location(endpoint_id).epoch) {
    locations_[endpoint_id] = location;
    ++version_;
    listener_(endpoint_id);
  }
}

}  // namespace zinnia
