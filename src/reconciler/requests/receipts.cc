#include "reconciler/requests/receipts.h"

#include <algorithm>

namespace zinnia::reconciler {
namespace {

// Concurrent requests delete the same receipts, so each must be able to delete several.
constexpr size_t kMaxDeletionCount = 16;

}  // namespace

const proto::ReceiptRecord* find_receipt(const StoreCache& store, const RequestOrigin& origin) {
  const RecordPointer record = store.find_record(make_key(kReceiptPrefix, origin.key));
  return record ? &record->receipt() : nullptr;
}

proto::ReceiptRecord& add_receipt(Step& step, const RequestOrigin& origin, size_t limit) {
  const auto& receipts = step.store.get_indexes().receipts_by_retry.get_values(origin.is_retry);
  const size_t excess_count = std::max(receipts.size() + 1, limit) - limit;
  // Without a comparison, these deletions do not make concurrent requests conflict.
  std::for_each_n(receipts.begin(), std::min({excess_count, receipts.size(), kMaxDeletionCount}),
                  [&](const auto& entry) { step.writes[entry.second] = nullptr; });
  proto::ReceiptRecord& receipt =
      *step.edit_record(make_key(kReceiptPrefix, origin.key)).mutable_receipt();
  receipt.set_sequence(receipts.empty() ? 1 : receipts.rbegin()->first + 1);
  receipt.set_is_retry(origin.is_retry);
  return receipt;
}

}  // namespace zinnia::reconciler
