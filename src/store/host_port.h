#pragma once

#include "transport/host_port.h"

namespace zinnia::kv {

using zinnia::format_host_port;
using zinnia::HostPort;
using zinnia::parse_host_port;

}  // namespace zinnia::kv
