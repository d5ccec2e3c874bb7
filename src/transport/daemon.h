#pragma once

#include <string>

namespace zinnia {

// Call first in a daemon's main(). Sends spdlog's default logger to stderr with UTC timestamps and
// `name` on each line, takes the level from $SPDLOG_LEVEL (default: info), ignores SIGPIPE and
// raises the soft limit on open files to the hard limit.
// With `log_format` "json", each line is an object with the keys time, level, name and message.
void initialize_daemon(const std::string& name, const std::string& log_format = "text");

}  // namespace zinnia
