// The `move`, `split`, `merge` and `cancel` events of EventRunner.
#include <algorithm>

#include "config/scalar_text.h"
#include "lab/console.h"
#include "lab/event_runner.h"
#include "lab/status_macros.h"
#include "lab/wait.h"
#include "spec/request_text.h"
#include "spec/shard_names.h"

namespace zinnia::lab {
namespace {

constexpr Duration kOperationPollInterval = 5ms;
// Each reply lists every move, so a large operation is polled less often.
constexpr Duration kPollIntervalPerMove = 200us;

// A phase that passes between two polls counts as reached.
proto::Event::Phase get_phase(const proto::OperationView& operation) {
  if (is_finished(operation)) {
    return proto::Event::PHASE_FINISHED;
  }
  const int64_t committed_count = std::ranges::count(
      operation.moves(), proto::MoveView::STATE_COMMITTED, &proto::MoveView::state);
  if (committed_count > 0 &&
      2 * committed_count >= int64_t{operation.pending_move_count()} + operation.moves_size()) {
    return proto::Event::PHASE_HALFWAY;
  }
  proto::Event::Phase phase = proto::Event::PHASE_STARTED;
  for (const proto::MoveView& move : operation.moves()) {
    if (move.resharding().transferred_bucket_count() > 0) {
      return proto::Event::PHASE_CUT_OVER;
    }
    if (move.state() >= proto::MoveView::STATE_ARMED) {
      return proto::Event::PHASE_ARMED;
    }
    if (move.state() == proto::MoveView::STATE_COPYING) {
      phase = proto::Event::PHASE_COPYING;
    }
  }
  return phase;
}

void print_move(const proto::MoveView& move) {
  std::string text = fmt::format(
      "{} {} of {}/{} {}: {}", get_move_kind(move), move.id(), move.slice(), move.vswitch(),
      move.has_resharding() ? describe_shard_change(move)
                            : fmt::format("from {} to {}", move.source(), move.target()),
      format_enum(move.state()));
  if (move.state() == proto::MoveView::STATE_COMMITTED) {
    text +=
        fmt::format(" in {:.2f} s, {} entries copied", move.finished_at_s() - move.started_at_s(),
                    format_count(move.entries_copied()));
  }
  print_line(move.detail().empty() ? text : text + " (" + move.detail() + ")");
}

}  // namespace

std::vector<VSwitchName> EventRunner::find_matches(const VSwitchName& pattern) {
  std::vector<VSwitchName> matches;
  const std::scoped_lock lock(mutex_);
  for (const std::string& slice : present_slices_) {
    std::ranges::move(list_matching_vswitches(pattern, specs_by_slice_[slice]),
                      std::back_inserter(matches));
  }
  return matches;
}

absl::StatusOr<VSwitchName> EventRunner::claim_vswitch(const VSwitchName& pattern, Action& action) {
  VSwitchName name;
  ZINNIA_RETURN_IF_ERROR(lab_.wait_until([&] {
    std::vector<VSwitchName> matches = find_matches(pattern);
    std::ranges::shuffle(matches, action.random);
    const std::scoped_lock lock(mutex_);
    for (const VSwitchName& match : matches) {
      action.claim = match.slice + "/" + match.vswitch;
      if (claimed_vswitches_.insert(action.claim).second) {
        name = match;
        return absl::OkStatus();
      }
    }
    return absl::UnavailableError("every matching vswitch is being moved");
  }));
  return name;
}

// Replaces the patterns in `name` with one match, and returns the shards that it names.
absl::StatusOr<std::vector<proto::VSwitchView>> EventRunner::select_vswitches(VSwitchName& name,
                                                                              Action& action) {
  const std::vector<VSwitchName> matches = find_matches(name);
  if (matches.empty()) {
    return absl::NotFoundError(fmt::format("no existing slice matches '{}'", name.slice));
  }
  const std::string pattern = name.vswitch;
  name = matches[action.random() % matches.size()];
  proto::SliceView slice;
  if (action.slices.has_value()) {
    for (const proto::SliceView& view : action.slices->slices()) {
      if (view.name() == name.slice) {
        slice = view;
      }
    }
  } else {
    ZINNIA_ASSIGN_OR_RETURN(
        slice, lab_.fetch_value([&](ApiClient& api) { return api.get_slice(name.slice); }));
  }
  std::vector<const proto::VSwitchView*> shards = list_shard_views(slice);
  // The vswitch has fewer shards than `max_shards`.
  if (is_shard_name(name.vswitch) &&
      std::ranges::count(shards, name.vswitch, &proto::VSwitchView::name) == 0) {
    std::erase_if(shards,
                  [&](const auto* shard) { return !matches_pattern(pattern, shard->name()); });
    if (shards.empty()) {
      return absl::NotFoundError(fmt::format("slice {} has no shard '{}'", name.slice, pattern));
    }
    name.vswitch = shards[action.random() % shards.size()]->name();
  }
  std::vector<proto::VSwitchView> vswitches;
  for (const proto::VSwitchView* shard : shards) {
    if (selects_shard(name.vswitch, shard->name())) {
      vswitches.push_back(*shard);
    }
  }
  return vswitches;
}

absl::StatusOr<proto::OperationRequest> EventRunner::make_reshard_request(Action& action) {
  const bool is_split = action.event->has_split();
  const proto::Event::Reshard& event = is_split ? action.event->split() : action.event->merge();
  VSwitchName name = parse_vswitch_name(event.of());
  ZINNIA_RETURN_IF_ERROR(select_vswitches(name, action).status());
  proto::OperationRequest request;
  request.set_copy_bytes_per_s(event.copy_bytes_per_s());
  proto::ReshardRequest& reshard = is_split ? *request.mutable_split() : *request.mutable_merge();
  reshard.set_slice(name.slice);
  reshard.set_vswitch(name.vswitch);
  reshard.set_shards(event.shards());
  return request;
}

absl::StatusOr<proto::OperationRequest> EventRunner::make_move_request(Action& action) {
  if (action.event->has_split() || action.event->has_merge()) {
    return make_reshard_request(action);
  }
  if (action.event->has_operation()) {
    return action.event->operation();
  }
  const proto::Event::Move& move = action.event->move();
  VSwitchName name = parse_vswitch_name(move.of());
  if (move.exclusive()) {
    ZINNIA_ASSIGN_OR_RETURN(name, claim_vswitch(name, action));
  }
  ZINNIA_ASSIGN_OR_RETURN(auto vswitches, select_vswitches(name, action));
  proto::OperationRequest request;
  request.set_copy_bytes_per_s(move.copy_bytes_per_s());
  request.mutable_move()->set_slice(name.slice);
  request.mutable_move()->set_vswitch(name.vswitch);
  *request.mutable_move()->mutable_backups() = move.backups();

  proto::Target target = move.to();
  const bool is_literal =
      !target.name().empty() && target.name().find_first_of("*?[") == std::string::npos;
  if (target.role() == proto::Target::ROLE_UNSPECIFIED && is_literal) {
    request.mutable_move()->set_to(target.name());
  } else {
    if (target.role() == proto::Target::ROLE_UNSPECIFIED) {
      target.set_role(proto::Target::ROLE_NO_REPLICA);
    }
    if (!target.of().empty()) {
      name = parse_vswitch_name(target.of());
      ZINNIA_ASSIGN_OR_RETURN(vswitches, select_vswitches(name, action));
    }
    ZINNIA_ASSIGN_OR_RETURN(
        const auto candidates,
        find_candidates(lab_, target, vswitches, find_latest_move(name), action.random));
    request.mutable_move()->set_to(candidates.front()->name);
  }
  return request;
}

absl::Status EventRunner::run_move(Action& action) {
  const proto::Event& event = action.state.event;
  ZINNIA_ASSIGN_OR_RETURN(proto::OperationRequest request, make_move_request(action));
  request.set_idempotency_key(fmt::format("lab-{:016x}", action.random()));
  ApiClient& api = lab_.get_api(event.controller());
  traffic::Window window{.begin = workload_.get_time()};
  const proto::ReshardRequest& reshard = request.has_split() ? request.split() : request.merge();
  if (const std::optional<uint32_t> id =
          workload_.find_tenant_id(request.has_move() ? request.move().slice() : reshard.slice())) {
    window.tenants = {*id};
  }
  const absl::StatusOr<proto::OperationView> view = api.start_operation(request);
  if (!view.ok()) {
    print_progress("refused: {} ({})", request.ShortDebugString(),
                   std::string(view.status().message()));
    const std::scoped_lock lock(mutex_);
    ++results_.refused_count;
    return absl::OkStatus();
  }
  for (uint32_t count = 0; count < action.event->move().resend_count(); ++count) {
    if (const auto repeated = api.start_operation(request);
        repeated.ok() && repeated->id() != view->id()) {
      const std::scoped_lock lock(mutex_);
      results_.violations.push_back(fmt::format(
          "a repeated request started operation {} besides {}", repeated->id(), view->id()));
    }
  }
  Operation* operation = nullptr;
  {
    const std::scoped_lock lock(mutex_);
    operation = &action.state.operations.emplace_back(Operation{.record = {.window = window}});
  }
  action.operation = operation;
  return follow_operation(*operation, *view);
}

absl::Status EventRunner::follow_operation(Operation& operation,
                                           const proto::OperationView& first_view) {
  const auto record_view = [&](const proto::OperationView& view) {
    const std::scoped_lock lock(mutex_);
    const auto& former_moves = operation.record.view.moves();
    for (int index = 0; index < view.moves_size(); ++index) {
      const proto::MoveView& move = view.moves(index);
      if (index >= former_moves.size() || former_moves[index].state() != move.state()) {
        if (move.reason().empty() || move.has_resharding() ||
            move.state() > proto::MoveView::STATE_COMMITTED) {
          print_move(move);
        }
        for (const std::string_view name : {std::string_view(), strip_shard_index(move.vswitch()),
                                            std::string_view(move.vswitch())}) {
          latest_moves_[fmt::format("{}/{}", move.slice(), name)] = move;
        }
      }
    }
    operation.record.view = view;
    operation.record.window.end = workload_.get_time();
    operation.phase = std::max(operation.phase, get_phase(view));
    state_changed_.notify_all();
  };
  record_view(first_view);
  if (is_finished(first_view)) {
    return absl::OkStatus();
  }
  const absl::Status status = lab_.wait_until(
      [&]() -> absl::Status {
        const auto view = lab_.get_api().get_operation(first_view.id());
        if (view.ok()) {
          record_view(*view);
          return is_finished(*view) ? absl::OkStatus() : absl::UnavailableError("still running");
        }
        return view.status();
      },
      kOperationPollInterval + first_view.pending_move_count() * kPollIntervalPerMove);
  // After a timeout the report counts the operation's moves as unfinished.
  return absl::IsDeadlineExceeded(status) ? absl::OkStatus() : status;
}

absl::Status EventRunner::cancel_move(const Action& action) {
  const proto::Event& event = action.state.event;
  const bool cancels_trigger = action.trigger != nullptr && event.cancel().event().empty();
  const EventState& moves =
      find_event(event.cancel().event().empty() ? event.after() : event.cancel().event());
  uint64_t id = 0;
  {
    const std::scoped_lock lock(mutex_);
    if (moves.operations.empty()) {
      return absl::FailedPreconditionError("there is no move to cancel");
    }
    id = (cancels_trigger ? *action.trigger : moves.operations.back()).record.view.id();
  }
  // A cancellation may lose the race with the handoff, which is not an error.
  const absl::Status status = lab_.get_api(event.controller()).cancel_operation(id).status();
  print_progress("cancel of operation {}: {}", id,
                 status.ok() ? "accepted" : std::string(status.message()));
  return absl::OkStatus();
}

proto::MoveView EventRunner::find_latest_move(const VSwitchName& name) {
  const std::scoped_lock lock(mutex_);
  return latest_moves_[name.slice + "/" + name.vswitch];
}

}  // namespace zinnia::lab
