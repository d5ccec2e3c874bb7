#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Forces the recovery of the vswitches that wait for a replica in `request.site`, up to the limit
// of one transaction. Refuses while a controller or a switch reaches that site.
absl::StatusOr<proto::RecoverSiteReply> recover_site(Step& step,
                                                     const proto::RecoverRequest& request);

}  // namespace zinnia::reconciler
