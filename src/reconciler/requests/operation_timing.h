#pragma once

#include "zinnia/api.pb.h"

namespace zinnia::reconciler {

// Sets `operation.timing` from its committed moves, if it has at least two.
void add_operation_timing(proto::OperationView& operation);

}  // namespace zinnia::reconciler
