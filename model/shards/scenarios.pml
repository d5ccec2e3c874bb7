/* The bounds of each scenario. Transfer 1 is a split, and transfer 2 the reverse merge. */

#if defined(SCENARIO_SPLIT_AND_MERGE)
#define FLOW_COUNT 2
#define PACKET_COUNT 3
#define TRANSFER_COUNT 2
#define MAX_ABORTS 1
#define MAX_EXPIRIES 1

#elif defined(SCENARIO_LINK_RESETS)
#define PACKET_COUNT 3
#define TRANSFER_COUNT 2
#define MAX_INGRESS_RESETS 2
#define MAX_EGRESS_RESETS 1

#elif defined(SCENARIO_HAIRPIN)
#define HAS_HAIRPIN
#define FLOW_COUNT 2
#define TRANSFER_COUNT 2

#elif defined(SCENARIO_EGRESS_LANES)
#define HAS_EGRESS_LANES
#define FLOW_COUNT 2
#define FIXED_BUCKET_OWNER 0
#define PACKET_COUNT 3
#define MAX_LANE_CHANGES 2
#define MAX_EGRESS_RESETS 2

#elif defined(SCENARIO_INGRESS_LANES)
#define HAS_INGRESS_LANES
#define FLOW_COUNT 2
#define PACKET_COUNT 3
#define MAX_ROUTE_CHANGES 2
#define MAX_INGRESS_RESETS 2

#elif defined(SCENARIO_TRANSFER_TO_LANES)
#define HAS_EGRESS_LANES
#ifndef TRANSFER_COUNT
#define TRANSFER_COUNT 1
#endif
#define MAX_LANE_CHANGES 1
#define MAX_EGRESS_RESETS 2

#elif defined(SCENARIO_TRANSFER_FROM_LANES)
#define HAS_INGRESS_LANES
#define TRANSFER_COUNT 2
#define MAX_ROUTE_CHANGES 1
#define MAX_INGRESS_RESETS 2

#elif defined(SCENARIO_TRANSFER_BETWEEN_LANES)
#define HAS_INGRESS_LANES
#define HAS_EGRESS_LANES
#define TRANSFER_COUNT 1
#define MAX_ROUTE_CHANGES 1
#define MAX_LANE_CHANGES 1

#else
#error "unknown scenario"
#endif

#ifndef FLOW_COUNT
#define FLOW_COUNT 1
#endif
#ifndef FIXED_BUCKET_OWNER
#define FIXED_BUCKET_OWNER 1
#endif
#ifndef PACKET_COUNT
#define PACKET_COUNT 2
#endif
#ifndef TRANSFER_COUNT
#define TRANSFER_COUNT 0
#endif
#ifndef MAX_ABORTS
#define MAX_ABORTS 0
#endif
#ifndef MAX_EXPIRIES
#define MAX_EXPIRIES 0
#endif
#ifndef MAX_ROUTE_CHANGES
#define MAX_ROUTE_CHANGES 0
#endif
#ifndef MAX_LANE_CHANGES
#define MAX_LANE_CHANGES 0
#endif
#ifndef MAX_INGRESS_RESETS
#define MAX_INGRESS_RESETS 0
#endif
#ifndef MAX_EGRESS_RESETS
#define MAX_EGRESS_RESETS 0
#endif
