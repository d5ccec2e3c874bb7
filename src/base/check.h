#pragma once

#include <cassert>

// Ends the process unless `condition` holds, in every build. It is for invariants whose failure
// would corrupt state or leak bytes, where a failover is the better outcome.
#define ZINNIA_CHECK(condition) \
  ((condition) ? void() : __assert_fail(#condition, __FILE__, __LINE__, __PRETTY_FUNCTION__))
