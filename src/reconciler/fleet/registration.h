#pragma once

#include "reconciler/state/step.h"

namespace zinnia::reconciler {

// Returns why a process with this Hello may not connect.
absl::Status check_hello(const StoreCache& store, const proto::Hello& hello);

// Records a newly connected process under switch `name`. Its predecessor then counts as gone.
void register_switch(Step& step, const std::string& name);

// Forgets a stopped switch that no slice uses. It registers again if it is started.
absl::Status delete_switch(Step& step, const std::string& name);

}  // namespace zinnia::reconciler
