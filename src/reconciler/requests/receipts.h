#pragma once

// A receipt is the stored result of a request with a RequestOrigin::key. It is written in the
// request's own transaction, so at most one attempt of the request takes effect.

#include "reconciler/interface.h"
#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Null if no attempt has left a receipt.
const proto::ReceiptRecord* find_receipt(const StoreCache& store, const RequestOrigin& origin);

// Makes `step` conditional on the absence of a receipt, and returns the one that it writes. Deletes
// the oldest ones beyond `limit`. Receipts of retries count separately, because they are rare and
// must outlast a pause of the controller that holds an earlier attempt.
proto::ReceiptRecord& add_receipt(Step& step, const RequestOrigin& origin, size_t limit);

}  // namespace zinnia::reconciler
