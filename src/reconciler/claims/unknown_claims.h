#pragma once

// A store that has lost writes lacks the claims of later slices and updates. Only the gateway
// processes that served them know their addresses.

#include "reconciler/claims/held_claim.h"
#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// True from a possible loss of writes until `zinnia release _unknown`, or until the gateways'
// records show all addresses. The reports of processes alone cannot: the lost writes may have added
// a gateway that has stopped or restarted since.
bool are_unknown_addresses_reserved(const ClusterState& state);
std::string describe_unknown_addresses();

// Returns the number of reservations that it ends.
uint32_t release_unknown_addresses(Step& step);

// Does that once every gateway has returned an unbroken history that began before the loss, and
// none has heard of another gateway.
void release_recorded_addresses(Step& step);
// Changes when a gateway is added or any switch is deleted. Never zero.
uint64_t compute_gateway_digest(const StoreCache& store);
// Whether the store has reserved the former addresses of `hello` since its last loss of writes.
bool is_address_history_read(const StoreCache& store, const proto::SwitchRecord& record,
                             const proto::Hello& hello);

// Precedes each change of a gateway's identity in `record`. See SwitchRecord.restored_scope.
void save_restored_scope(const StoreCache& store, proto::SwitchRecord& record);

// Whether the unknown addresses are reserved, and the socket or TAP name of `spec` is new at
// `gateway` although the stored slice allows it there: the gateway was added since the backup or
// has changed the scope of that address, and does not serve it.
bool has_unknown_scope(const ClusterState& state, SliceId slice_id,
                       const proto::AttachmentSpec& spec, const std::string& gateway);

// Fails with "PATH: CAUSE" if `spec`, the attachment `id` of `slice`, has a new address that one of
// those claims may exclude, and no gateway has reported that claim.
absl::Status check_unknown_claims(const ClusterState& state, const proto::SliceRecord& slice,
                                  EndpointId id, const proto::AttachmentSpec& spec);

// Fails likewise if `claim`, which a gateway's new process has for `spec`, is another address than
// its `former_claim`, and the unknown addresses are reserved.
absl::Status check_relocated_claim(const ClusterState& state, const proto::SliceRecord& slice,
                                   const proto::AttachmentSpec& spec, const HeldClaim& claim);

}  // namespace zinnia::reconciler
