#include "simulation/operator.h"

#include "simulation/slice_specs.h"
#include "spec/slice_defaults.h"

namespace zinnia::simulation {
namespace {

constexpr int kClientsPerSlice = 2;
// Longer than ReconcilerOptions::request_timeout.
constexpr Duration kResponseTimeout = 3500ms;

void toggle_sharding(Random& random, proto::SliceSpec& spec) {
  for (proto::VSwitchSpec& vswitch : *spec.mutable_vswitches()) {
    random.draw_boolean(0.15) ? vswitch.clear_sharding() : allow_resharding(vswitch);
  }
}

}  // namespace

Operator::Operator(Cluster& cluster, Duration max_request_interval)
    : cluster_(cluster),
      environment_(cluster.environment),
      max_request_interval_(max_request_interval) {
  cluster.add_observer(*this);
  for (Slice& slice : cluster.slices) {
    for (int index = 0; index < kClientsPerSlice; ++index) {
      finish_request(clients_.emplace_back(Client{slice}), 0);
    }
  }
  if (environment_.profile.has_transfers) {
    finish_request(
        clients_.emplace_back(Client{.slice = cluster.slices.back(), .is_resharding = true}), 0);
  }
}

std::string Operator::get_idempotency_key(const Client& client) {
  return std::to_string(client.request_number);
}

void Operator::finish_request(Client& client, uint64_t request_number) {
  if (request_number == client.request_number) {
    client.request_number = cluster_.allocate_id();
    client.operation_id = 0;
    environment_.schedule_action(
        environment_.random.draw_scaled_duration(200us, max_request_interval_),
        [this, &client] { start_request(client); });
  }
}

void Operator::start_request(Client& client) {
  Slice& slice = client.slice;
  if (is_stopped_ && slice.is_created()) {
    return;
  }
  const uint64_t number = client.request_number;
  environment_.schedule_action(kResponseTimeout, [this, &client, number] {
    if (client.operation_id == 0) {
      finish_request(client, number);
    }
  });
  if (!slice.is_created() || environment_.random.draw_boolean(0.1)) {
    if (slice.is_created() && client.is_resharding) {
      toggle_sharding(environment_.random, slice.spec);
    } else if (slice.is_created()) {
      draw_spec_change(environment_.random, slice.spec);
    }
    proto::SliceSpec completed = slice.spec;
    apply_defaults(completed);
    slice.submitted_specs[number] = {completed.SerializeAsString()};
    submit_request(ApplySliceRequest{slice.spec}, [this, &client, number](const ApiResponse&) {
      client.slice.submitted_specs.at(number).is_answered = true;
      finish_request(client, number);
    });
    return;
  }
  submit_request(draw_move(client), [this, &client, number](const ApiResponse& response) {
    if (!response.status.ok()) {
      finish_request(client, number);
    } else if (number == client.request_number) {
      client.operation_id = std::get<proto::OperationView>(response.body).id();
    }
  });
}

proto::OperationRequest Operator::draw_move(const Client& client) {
  Random& random = environment_.random;
  const proto::SliceSpec& spec = client.slice.spec;
  proto::OperationRequest request =
      client.is_resharding ? draw_resharding(random, client.slice.view) : proto::OperationRequest();
  request.set_idempotency_key(get_idempotency_key(client));
  if (client.is_resharding) {
    return request;
  }
  // A slow copy overlaps with more changes of the tables.
  request.set_copy_bytes_per_s(random.draw_option({0, 0, 1'000'000}));
  proto::MoveRequest& move = *request.mutable_move();
  move.set_slice(spec.name());
  if (!spec.attachments(0).gateways().empty() && random.draw_boolean(0.6)) {
    const proto::AttachmentSpec& attachment = random.draw_element(spec.attachments());
    move.set_vswitch(attachment.name());
    move.set_to(random.draw_element(attachment.gateways()));
    return request;
  }
  move.set_to(cluster_.draw_host_switch().name);
  if (random.draw_boolean(0.7)) {
    move.set_vswitch(random.draw_element(client.slice.list_shard_names()));
  }
  if (random.draw_boolean(0.4)) {
    for (uint32_t index = 0; index < spec.backups(); ++index) {
      move.add_backups(cluster_.draw_host_switch().name);
    }
  }
  return request;
}

void Operator::submit_request(ApiRequest request, SimulatedController::ResponseHandler handler) {
  // Like the real client, this one tries another endpoint if the connection is refused.
  SimulatedController* controller = nullptr;
  for (int attempt = 0; attempt < 8 && (controller == nullptr || !controller->is_alive());
       ++attempt) {
    controller = environment_.random.draw_element(cluster_.controllers).get();
  }
  const uint64_t access_count = controller->get_store_access_count();
  controller->submit_request(
      std::move(request),
      [this, controller, access_count, handler = std::move(handler)](const ApiResponse& response) {
        environment_.write_trace("{} answers: {}", controller->name, response.status.ToString());
        if (controller->get_store_access_count() == access_count) {
          environment_.counters["requests_refused_without_quorum"] +=
              absl::IsUnavailable(response.status) ? 1 : 0;
          if (response.status.ok()) {
            environment_.report_violation(
                "P3.minority_decision", "{} accepted a request without a quorum", controller->name);
          }
        }
        handler(response);
      });
}

void Operator::schedule_cancellation(uint64_t operation_id, Duration delay) {
  environment_.schedule_action(delay, [this, operation_id] {
    submit_request(CancelRequest{operation_id}, [](const ApiResponse&) {});
  });
}

void Operator::handle_move_change(const proto::MoveView& before, const proto::MoveView& after) {
  Random& random = environment_.random;
  if (after.operation_id() != 0 && after.state() != before.state() &&
      after.state() <= proto::MoveView::STATE_ARMED && !is_stopped_ &&
      random.draw_boolean(environment_.profile.cancel_probability / 3)) {
    schedule_cancellation(after.operation_id(), random.draw_scaled_duration(10us, 20ms));
  }
}

void Operator::handle_views(const Reconciler& api) {
  for (Client& client : clients_) {
    if (client.operation_id != 0 && cluster_.views.is_current() &&
        !api.is_operation_running(client.operation_id)) {
      finish_request(client, client.request_number);
    }
  }
}

}  // namespace zinnia::simulation
