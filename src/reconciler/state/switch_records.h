#pragma once

// Whether the store knows a switch process and all that it runs.

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Whether the process of `hello` was registered by a write that the store has lost.
bool has_lost_registration(const StoreCache& store, const proto::Hello& hello);

// That of the process, or else the one that an earlier process of the gateway has saved.
const proto::Registration& get_last_registration(const proto::Hello& hello);

// Whether the process has seen writes that `store` lacks, although no restore or lossy rebuild has
// followed them. Either every disk of a rebuild was old, or `store` lags.
bool has_seen_unknown_writes(const StoreCache& store, const proto::Hello& hello);

// Whether the process runs endpoints of a store that was lost or replaced. It is neither registered
// nor updated, which keeps its state and its traffic.
bool is_from_other_store(const ClusterState& state, const Session& session);

// Whether the store knows every endpoint that the registered process may run.
bool is_switch_confirmed(const StoreCache& store, const proto::SwitchRecord& record);

// ClusterState::is_gone(), but false while the store may have lost the registration of `member`.
bool is_proved_gone(const ClusterState& state, const proto::Member& member);

}  // namespace zinnia::reconciler
