#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Returns why a process with this Hello may not connect.
absl::Status check_hello(const StoreCache& store, const proto::Hello& hello);

// What the process that is registered in `record` returns in its later Hellos.
proto::Registration make_registration(const StoreCache& store, const proto::SwitchRecord& record);

// Whether the process knows of a cordon from before a loss of writes, and the store has yet to
// account for it.
bool has_unadopted_cordon(const StoreCache& store, const proto::Hello& hello);

// Whether the process with `first` is known to have got a name before the one with `second`.
bool is_registered_before(const proto::Registration& first, const proto::Registration& second);

// Whether the process has a placement that the store has lost and that its Hello did not list.
bool is_hello_outdated(const StoreCache& store, const Session& session,
                       const proto::VSwitchStatus& status);

// Records a newly connected process under switch `name`. Its predecessor then counts as gone.
// Confirms the registered process once it runs nothing of an earlier store generation.
void register_switch(Step& step, const std::string& name);

// Whether a process whose registration the store has lost may be about to register again.
bool are_lost_registrations_pending(const Step& step);

// Forgets a stopped switch that no slice uses. It registers again if it is started.
absl::Status delete_switch(Step& step, const std::string& name);

}  // namespace zinnia::reconciler
