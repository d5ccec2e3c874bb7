#pragma once

// A process that connects late to a restored store may return a cordon that an operator has ended
// since the restore. The operation records show that.

#include "reconciler/state/cluster_state.h"

namespace zinnia::reconciler {

// The `uncordon` requests that have succeeded since the last loss of writes, without `--standby`.
std::vector<proto::OperationRequest> list_uncordons_since_loss(const StoreCache& store);

}  // namespace zinnia::reconciler
