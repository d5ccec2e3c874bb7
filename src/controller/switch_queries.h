#pragma once

// API reads that the switches answer. They block, so call them outside the event loop's thread.

#include <absl/status/statusor.h>

#include <map>
#include <string>

#include "base/view.h"
#include "controller/controller.h"
#include "zinnia/api.pb.h"

namespace zinnia {

absl::StatusOr<std::vector<EndpointLocation>> locate_endpoints(EventLoop& loop,
                                                               const Controller& controller,
                                                               const std::string& slice_name);

// Queries the primaries of a slice for one API request. A deposed primary may not know of its
// successor, so the first reply of each term counts only once that term has committed a later
// record. With `is_stale_allowed`, only a mapping log waits, for the commit of its own records.
class PrimaryReader {
 public:
  PrimaryReader(EventLoop& loop, Controller& controller, std::string slice_name,
                bool is_stale_allowed = false)
      : loop_(loop),
        controller_(controller),
        slice_name_(std::move(slice_name)),
        is_stale_allowed_(is_stale_allowed) {}

  // Retries for 2 s while the primary is unavailable or changing.
  absl::StatusOr<proto::QueryReply> query_primary(EndpointId vswitch_id, const proto::Query& query);
  // The same, with an error that names the shard.
  absl::StatusOr<proto::QueryReply> query_shard(const EndpointLocation& location,
                                                const proto::Query& query);

 private:
  absl::StatusOr<proto::QueryReply> attempt_query(EndpointId vswitch_id, proto::Query query,
                                                  Time deadline);

  EventLoop& loop_;
  Controller& controller_;
  const std::string slice_name_;
  const bool is_stale_allowed_;
  std::map<EndpointId, View> confirmed_views_;
};

// Replaces each attachment that has lanes by them.
std::vector<EndpointLocation> expand_lanes(const std::vector<EndpointLocation>& locations);

// Asks the gateway on which the capture started, which may no longer be that of `attachment`.
absl::StatusOr<proto::QueryReply> query_capture(EventLoop& loop, Controller& controller,
                                                const std::string& slice_name,
                                                const EndpointLocation& attachment,
                                                const proto::Query& query);

// Asks the gateway of a VXLAN attachment whether it would drop an egress frame for its size.
absl::StatusOr<bool> exceeds_underlay_mtu(EventLoop& loop, Controller& controller,
                                          const std::string& slice_name,
                                          const EndpointLocation& attachment, size_t frame_size);

// Queries every switch process that has reported the slice, former primaries included.
absl::StatusOr<proto::SliceStatistics> query_statistics(EventLoop& loop, Controller& controller,
                                                        const std::string& slice_name);

struct FlowPageRequest {
  std::string slice_name;
  // Empty selects every vswitch of the slice, in order.
  std::string vswitch_name;
  // Zero, or the previous page's next_cursor.
  uint64_t cursor = 0;
  uint32_t limit = 0;
  bool is_stale_allowed = false;
};

// A page is shorter than `limit` at the end of the scan, and when a sparse table takes long to
// scan.
absl::StatusOr<proto::FlowList> query_flows(EventLoop& loop, Controller& controller,
                                            const FlowPageRequest& request);

// Returns at most 1,000 committed records of one vswitch's NAT, from sequence number
// `request.cursor` on. An empty `function_name` selects the only NAT.
absl::StatusOr<proto::MappingLogPage> query_mapping_log(EventLoop& loop, Controller& controller,
                                                        const FlowPageRequest& request,
                                                        const std::string& function_name);

}  // namespace zinnia
