#pragma once

// Reads the endpoints of a switch for the controller's queries and reports.

#include "node/endpoint_registry.h"

namespace zinnia {

// Takes any query except one for statistics. The caller sets the reply's ID.
proto::QueryReply answer_endpoint_query(const EndpointRegistry& endpoints,
                                        const proto::Query& query, Time now);

// Adds the endpoints of `slice_id`, or of all slices if it is zero, in the order of their IDs.
// Reads at most `max_count` endpoints from `first_id` on. Returns the next ID, or zero at the end.
EndpointId add_endpoint_statistics(const EndpointRegistry& endpoints, SliceId slice_id,
                                   EndpointId first_id, size_t max_count,
                                   proto::LoadReport& report);

}  // namespace zinnia
