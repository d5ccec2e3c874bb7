#pragma once

// Tells a deleted endpoint from one whose record a restore or an old disk has lost. The absence of
// a record proves a deletion only within one store generation, so deletions are also recorded.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Whether the slice was created, applied or deleted in the store's present generation.
bool has_all_endpoints(const StoreCache& store, SliceId slice_id);
void record_known_slice(Step& step, SliceId slice_id);

void record_deletion(Step& step, SliceId slice_id, EndpointId id);
// For an endpoint without a record: whether it is certain to have been deleted.
bool is_deleted(const StoreCache& store, SliceId slice_id, EndpointId id);

// Erases the records of deletions that every registered switch has applied.
void trim_deletions(Step& step);

}  // namespace zinnia::reconciler
