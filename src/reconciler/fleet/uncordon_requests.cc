#include "reconciler/fleet/uncordon_requests.h"

namespace zinnia::reconciler {

std::vector<proto::OperationRequest> list_uncordons_since_loss(const StoreCache& store) {
  std::vector<proto::OperationRequest> requests;
  for (const proto::StoreRecord* record : store.list_records(kOperationPrefix)) {
    if (const proto::OperationView& view = record->operation().view();
        view.request().has_uncordon() && !view.request().uncordon().standby() &&
        view.state() == proto::OperationView::STATE_SUCCEEDED &&
        store.is_lossless_since(view.id())) {
      requests.push_back(view.request());
    }
  }
  return requests;
}

}  // namespace zinnia::reconciler
