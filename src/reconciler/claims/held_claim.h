#pragma once

// The claim of one attachment at one gateway, and the comparison of two.

#include "reconciler/state/cluster_state.h"
#include "spec/attachment_spec.h"

namespace zinnia::reconciler {

// Ends the error message of a wait for a quarantine.
inline constexpr const char* kQuarantineSuffix =
    "; that attachment has released it, but the remote endpoint may still hold its packets";

// A reservation's mount source *PREFIX*SUFFIX stands for every directory of every file system whose
// path has that prefix and suffix.
inline constexpr std::string_view kAnyMountSource = "*";

struct HeldClaim {
  AttachmentClaim claim;
  const proto::Hello* gateway = nullptr;
  SliceId slice_id = 0;
  // "attachment SLICE/NAME".
  std::string owner;
  bool is_release_pending = false;
  // The pending release is confirmed.
  bool is_quarantined = false;
  // Only a gateway's report shows the address.
  bool is_unrecorded = false;
  // The file that a socket's path names, as MAJOR:MINOR/PATH. Empty if it is unknown.
  std::string socket_file;
  // Of a requested claim: the attachment does not have the address in this scope yet.
  bool is_new = false;
  // Of a requested claim of a gateway's new process: that of its former process. A conflict that
  // both have is no effect of the relocation.
  const HeldClaim* former_claim = nullptr;
};

// Returns the fields of `spec` that determine its claim at `gateway`.
proto::AttachmentSpec extract_claimed_fields(const proto::AttachmentSpec& spec,
                                             const std::string& gateway);
bool have_same_claim(const proto::AttachmentSpec& first, const proto::AttachmentSpec& second,
                     const std::string& gateway);
// Returns the fields of `gateway` that determine the scope of the claim of `spec`.
proto::Hello extract_scope_fields(const proto::Hello& gateway, const proto::AttachmentSpec& spec);

// A restart in place changes the Hello without a new registration.
const proto::Hello& get_latest_identity(const ClusterState& state, const std::string& name);

// Whether a process of `gateway` opens the port of `update` without another check of its claim.
// may_open_address() checks a gateway of the attachment's site when it becomes a member.
bool is_claim_granted(const proto::AttachmentUpdate& update, const proto::Hello& gateway);

// `full_name` is SLICE/ATTACHMENT.
inline std::string get_slice_name(const std::string& full_name) {
  return full_name.substr(0, full_name.find('/'));
}
// The result refers to `gateway`. It is absent if `spec` is invalid there.
std::optional<HeldClaim> build_claim(const proto::AttachmentSpec& spec, const proto::Hello& gateway,
                                     SliceId slice_id, const std::string& full_name);
std::vector<HeldClaim> build_requested_claims(const ClusterState& state,
                                              const proto::AttachmentSpec& spec, SliceId slice_id,
                                              const std::vector<std::string>& gateways,
                                              bool is_new = false);
// The index keys of the claims that may conflict with one of `requested_claims`.
std::set<std::string> collect_lookup_keys(const ClusterState& state,
                                          const std::vector<HeldClaim>& requested_claims);

// Both take values of HeldClaim::socket_file. A reboot may change the device number.
std::string_view strip_device(std::string_view socket_file);
bool may_be_same_file(std::string_view first, std::string_view second);
ClaimScope find_common_scope(const proto::Hello& first, const proto::Hello& second);
// Returns "PATH: CAUSE" if `held` excludes `requested`.
std::optional<std::string> describe_conflict(const HeldClaim& requested, const HeldClaim& held);
// The same, with `is_new` and `former_claim` of `requested`. The network namespace of a
// disconnected gateway may have been created again, so a new address conflicts in every one of its
// machine.
std::optional<std::string> describe_conflict(const ClusterState& state, const HeldClaim& requested,
                                             HeldClaim held);
// Whether an error message of check_claims() names a quarantine, which ends by itself.
bool names_quarantine(std::string_view message);

// Whether a gateway reports a specification of the attachment that the store has lost.
bool is_superseded(const ClusterState& state, const proto::AttachmentRecord& attachment);

}  // namespace zinnia::reconciler
