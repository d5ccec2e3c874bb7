#pragma once

// Traces and captures, which the switches carry out. Both block, so call them outside the event
// loop's thread.

#include "controller/controller.h"
#include "zinnia/inspection.pb.h"

namespace zinnia {

// Follows the frame, and every packet that it causes, from primary to primary.
absl::StatusOr<proto::Trace> trace_frame(EventLoop& loop, Controller& controller,
                                         const std::string& slice_name,
                                         const proto::TraceRequest& request);

// Keeps no state, so any replica can serve the next request of a capture.
absl::StatusOr<proto::CaptureReply> read_capture(EventLoop& loop, Controller& controller,
                                                 const std::string& slice_name,
                                                 const proto::CaptureRequest& request);

}  // namespace zinnia
