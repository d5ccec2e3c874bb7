// What `apply --wait` and `wait slices` share.
#pragma once

#include <string>

#include "cli/console.h"
#include "zinnia/api.pb.h"

namespace zinnia::cli {

// Also requires that every connected standby gateway runs the present configuration.
bool is_slice_protected(const proto::SliceView& slice);

std::string describe_health(const proto::SliceView& slice);

// A controller cannot tell a stopped standby from a disconnected one, so no command waits for it.
void print_unconfirmed_standbys(const proto::SliceView& slice, Console& console);

}  // namespace zinnia::cli
