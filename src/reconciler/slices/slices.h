#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// `spec` is valid and has defaults applied. An error names the field path where there is one.
absl::StatusOr<proto::ApplyReply::Outcome> apply_slice(Step& step, const proto::SliceSpec& spec,
                                                       const ReconcilerOptions& options);
absl::Status delete_slice(Step& step, const std::string& name);

// Starts a new epoch and generation if the attachment's gateway has restarted.
void reconcile_attachment(Step& step, const proto::AttachmentRecord& attachment);

absl::StatusOr<const proto::SliceRecord*> get_slice_record(const StoreCache& store,
                                                           const std::string& name);

}  // namespace zinnia::reconciler
