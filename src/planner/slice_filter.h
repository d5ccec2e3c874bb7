#pragma once

#include "planner/assignment.h"

namespace zinnia::planner {

// Passes the endpoints of `slice`, as `assignment` has placed them, to `filter`. That is the
// caller's own copy of Fleet::slice_filter. `slice` may be kNoIndex.
bool admit_slice(const Fleet& fleet, const Assignment& assignment, Index slice,
                 SliceFilter& filter);

}  // namespace zinnia::planner
