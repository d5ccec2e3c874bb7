#pragma once

// No gateway can tell a former tenant's late frame or returning client from the next tenant's. An
// address that a slice gives up therefore stays reserved for that slice until an operator releases
// it, also against a later slice of its name. See journal/address-reservations.md.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Stands for the slices whose creation and deletion the store may have lost, and is no valid slice
// name. See are_unknown_addresses_reserved().
inline constexpr const char* kUnknownSliceName = "_unknown";

// Fails with "PATH: CAUSE" if the address of `spec`, an attachment of `slice`, is reserved for
// another slice at one of `gateways`.
absl::Status check_reservations(const ClusterState& state, const proto::SliceRecord& slice,
                                const proto::AttachmentSpec& spec,
                                const std::vector<std::string>& gateways);

// Refuses a new process of a gateway if its machine, network namespace, working directory or mounts
// would give one of its attachments an address that another slice holds, has reserved or may have
// had.
absl::Status check_relocation(const ClusterState& state, const proto::Hello& successor);

// The gateways at which `spec` gives attachment `id` of `slice` an address that it has neither in
// the store nor under a write that the store has lost.
std::vector<std::string> list_new_claims(const ClusterState& state, const proto::SliceRecord& slice,
                                         EndpointId id, const proto::AttachmentSpec& spec);

// Reserves the addresses of the stored and the `running` slice that `next` lacks, and ends the
// reservations that `next` claims again. For a deletion, `next` has only a name.
void update_reservations(Step& step, const proto::SliceRecord& running,
                         const proto::SliceSpec& next);

// For a step that deletes `gateway`: reserves each address whose frames it may still hold.
void reserve_gateway_addresses(Step& step, const proto::SwitchRecord& gateway);
// Before the registration of `successor`. Reserves the addresses that its predecessor leaves behind
// in another scope, or may still serve.
void reserve_former_scope(Step& step, const proto::Hello& successor);
// After a loss of writes: reserves the addresses that a process of `gateway` has or had, and that
// the store lacks. Its reports end with the process.
void reserve_reported_addresses(Step& step, const std::string& gateway);

// Returns the number of reservations that it ends. The code is kAborted while a gateway has yet to
// confirm that it holds no frame of them.
absl::StatusOr<uint32_t> release_reservations(Step& step, const proto::ReleaseRequest& request);

ViewBuilder<proto::ReservationList> scan_reservations(const ClusterState& state);

// A gateway that registered after the `apply` may put two claims into one scope. A conflict in the
// active gateway's site exists without this standby too.
bool may_open_address(const ClusterState& state, const proto::SliceRecord& slice,
                      const proto::AttachmentSpec& spec, const proto::Hello& standby);

}  // namespace zinnia::reconciler
