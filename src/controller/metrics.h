#pragma once

#include <string>

#include "controller/controller.h"

namespace zinnia {

// Returns the Prometheus text format. It blocks while the event loop copies the views, and formats
// them on the calling thread.
std::string format_metrics(EventLoop& loop, Controller& controller,
                           const proto::ClusterStatus& status, const TlsIdentityPointer& tls);

}  // namespace zinnia
