#pragma once

// Who owns each VNI, socket, TAP name and floating address. An attachment claims its own at every
// gateway that its specification permits, in service or not. claim_releases.h and reservations.h
// describe what follows when it gives one up.

#include "reconciler/claims/held_claim.h"
#include "reconciler/state/step.h"
#include "reconciler/state/turn_budget.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {

// Fails with "PATH: CAUSE" if another attachment's claim excludes that of `spec` at one of
// `gateways`. The code is kAborted if that claim only awaits the confirmation of its release.
// It ignores the claims at gateways that have less than `min_scope` in common with those.
absl::Status check_claims(const ClusterState& state, const proto::SliceRecord& slice,
                          const proto::AttachmentSpec& spec,
                          const std::vector<std::string>& gateways,
                          ClaimScope min_scope = ClaimScope::kCluster);

// The same for `requested_claims` of `spec`, against the claims of other slices only.
absl::Status check_held_claims(const ClusterState& state, const proto::SliceRecord& slice,
                               const proto::AttachmentSpec& spec,
                               const std::vector<HeldClaim>& requested_claims,
                               ClaimScope min_scope = ClaimScope::kCluster);

// Whether the store already gives the VXLAN address of `spec` to an attachment of `slice` in
// `site`. Slices of different sites may have been stored with the same address, and then each keeps
// it there. Any other site may reach the other tenant's remote endpoint.
bool has_stored_address(const StoreCache& store, const proto::SliceRecord& slice,
                        const proto::AttachmentSpec& spec, const std::string& site);

// The gateways at which `spec` has a claim that `other` lacks.
std::vector<std::string> subtract_claims(const StoreCache& store, const proto::AttachmentSpec& spec,
                                         const proto::AttachmentSpec& other);

// Makes the step conflict with any concurrent claim that could exclude one of `spec`.
void guard_claims(Step& step, const proto::AttachmentSpec& spec);

struct MountTableWrite {
  // Serialized, while the write is not known to have committed.
  std::optional<std::string> replaced_table;
  std::optional<Time> commit_time;
};

// Stores the mounts that `gateway` has reported since its registration, for while it is down.
void record_mount_table(Step& step, const std::string& gateway, MountTableWrite& last_write);

// Finds the attachments that share an address with one of another slice.
class ClaimConflictScan {
 public:
  explicit ClaimConflictScan(const ClusterState& state);

  // Returns whether all claims have been compared. `state` may change between two calls.
  bool compare_claims(const ClusterState& state, const TurnBudget& budget);
  std::vector<std::string> list_conflicts() const;

 private:
  // Of the stored and the reported attachments.
  std::set<EndpointId> remaining_ids_;
  std::map<std::string, std::string> conflicts_by_owner_;
};

}  // namespace zinnia::reconciler
