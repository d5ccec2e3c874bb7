#include "function/pipeline.h"

#include <algorithm>
#include <array>
#include <utility>

#include "function/firewall/firewall.h"
#include "function/function_chain.h"
#include "function/load_balancer/load_balancer.h"
#include "function/meter/meter.h"
#include "function/nat/nat.h"
#include "function/policer/policer.h"
#include "function/program/program_function.h"
#include "function/program/program_limits.h"
#include "function/router/router.h"
#include "function/sharding/shard.h"

namespace zinnia {
namespace {

// A Function object has the members that each batch reads within about this size.
constexpr size_t kHotFunctionBytes = 768;

// Each frame of a batch may release a whole datagram of waiting fragments.
constexpr size_t kMaxFragmentBytesOfFullBatch = size_t{1} << 20;
constexpr size_t kReassemblyBatchSize = 16;

// Overdue entries are checked again after this fraction of their wait for the watermark. In a mesh,
// the watermark can lag by one check for each of 66 passages. With a divisor below that number, the
// lag would grow faster than the wait.
constexpr int kExpiryPollDivisor = 256;
constexpr Duration kMinExpiryPollInterval = 20ms;
constexpr Duration kMaxExpiryPollInterval = 1s;

// The batch sizes allow for fragments of 512 bytes of data, after an IPv4 header of up to 60.
size_t compute_batch_divisor(const proto::VSwitchConfig& config) {
  size_t factor = find_program(config.functions()) == nullptr
                      ? 1
                      : (kMaxBatchSize * get_packet_budget(config.limits()) - 1) /
                                kProgramInstructionsPerBatch +
                            1;
  for (const proto::FunctionSpec& function : config.functions()) {
    for (const proto::RouterPort& port : function.router().ports()) {
      factor = std::max<size_t>(factor, port.mtu() == 0 ? 1 : 512 / (port.mtu() - 60));
    }
  }
  return factor;
}

std::unique_ptr<Function> create_function(const proto::FunctionSpec& spec, StateStore& store) {
  switch (spec.kind_case()) {
    case proto::FunctionSpec::kFirewall:
      return std::make_unique<Firewall>(store, spec.id());
    case proto::FunctionSpec::kMeter:
      return std::make_unique<Meter>(store, spec.id());
    case proto::FunctionSpec::kNat:
      return std::make_unique<Nat>(store, spec.id());
    case proto::FunctionSpec::kPolicer:
      return std::make_unique<Policer>(store, spec.id());
    case proto::FunctionSpec::kRouter:
      return std::make_unique<Router>();
    case proto::FunctionSpec::kLoadBalancer:
      return std::make_unique<LoadBalancer>(store, spec.id());
    case proto::FunctionSpec::kProgram:
      return std::make_unique<ProgramFunction>(store, spec.id());
    case proto::FunctionSpec::KIND_NOT_SET:
      break;
  }
  return nullptr;
}

}  // namespace

std::shared_ptr<ChainScratch> Pipeline::create_scratch() {
  return std::make_shared<ChainScratch>();
}

Pipeline::Pipeline(StateStore& store, DropCounters& drops, std::shared_ptr<ChainScratch> scratch)
    : store_(store),
      scratch_(std::move(scratch)),
      chain_(std::make_unique<FunctionChain>(store, drops, *scratch_)) {
  // A vswitch keeps that table's entries when it loses its `sharding`.
  SharedValues::open_table(store);
}

Pipeline::~Pipeline() = default;

absl::Status Pipeline::apply_config(const proto::VSwitchConfig& config) {
  absl::StatusOr<ConfigPointer> compiled = compile_config(config);
  if (!compiled.ok()) {
    return compiled.status();
  }
  install_config(*std::move(compiled));
  return absl::OkStatus();
}

void Pipeline::install_config(ConfigPointer compiled) {
  const proto::VSwitchConfig& config = compiled->spec;
  std::vector<Stage> previous = std::exchange(stages_, {});
  for (const proto::FunctionSpec& spec : config.functions()) {
    Stage& stage = stages_.emplace_back(Stage{spec.id(), spec.name(), spec.kind_case(), nullptr});
    const auto match = std::ranges::find(previous, spec.id(), &Stage::id);
    if (match != previous.end() && match->kind == stage.kind) {
      stage.function = std::move(match->function);
    }
  }
  std::vector<std::pair<proto::FunctionSpec::KindCase, std::any>> predecessors;
  for (const Stage& stage : previous) {
    if (stage.function != nullptr) {
      // An undone update has already replaced the tables of an ID that has changed its kind.
      if (std::ranges::find(stages_, stage.id, &Stage::id) == stages_.end()) {
        predecessors.emplace_back(stage.kind, stage.function->save_for_successor());
      }
      store_.drop_tables(stage.id);
    }
  }
  ProgramFunction::drop_removed_tables(config_->spec, config, store_);
  if (config.has_shard() && shard_ == nullptr) {
    shard_ = std::make_unique<Shard>(store_, config.shard());
  } else if (config.has_shard()) {
    shard_->set_steering(config.shard().steering());
  }
  Shard* shard = config.has_shard() ? shard_.get() : nullptr;
  std::vector<Function*> functions;
  std::vector<std::pair<uint64_t, Function*>> functions_with_ids;
  for (int index = 0; index < config.functions_size(); ++index) {
    std::unique_ptr<Function>& function = stages_[index].function;
    if (function == nullptr) {
      store_.register_function(stages_[index].id);
      function = create_function(config.functions(index), store_);
      for (const auto& [kind, saved] : predecessors) {
        if (kind == stages_[index].kind) {
          function->inherit_from_predecessor(saved);
        }
      }
    }
    function->use_shard(shard);
    function->use_compiled(*compiled->functions[index]);
    function->configure(config.functions(index), config);
    function->use_port_ledger(port_ledger_);
    functions.push_back(function.get());
    functions_with_ids.emplace_back(stages_[index].id, function.get());
    function->list_table_owners(functions_with_ids);
  }
  std::array<uint32_t, 2> side_ports = {kNoPort, kNoPort};
  for (int index = 0; index < config.ports_size(); ++index) {
    if (const std::optional<Side> side = parse_side(config.ports(index).name())) {
      side_ports[static_cast<size_t>(*side)] = index;
    }
  }
  chain_->get_reassembler().configure(config);
  chain_->configure(functions, side_ports[0], side_ports[1]);
  chain_->use_shard(shard, config);
  timeout_raises_.configure(functions_with_ids, config.version());
  copier_.configure(std::move(functions_with_ids), chain_->get_reassembler(), shard);
  if (shard == nullptr) {
    shard_.reset();
  }
  batch_divisor_ = compute_batch_divisor(config);
  has_program_ = find_program(config.functions()) != nullptr;
  config_ = std::move(compiled);
}

void Pipeline::recreate_functions(DropCounters& drops) {
  stages_.clear();
  *scratch_ = {};
  chain_ = std::make_unique<FunctionChain>(store_, drops, *scratch_);
  install_config(config_);
}

void Pipeline::set_port_ledger(PortLedger ledger) {
  port_ledger_ = std::move(ledger);
  for (const Stage& stage : stages_) {
    stage.function->use_port_ledger(port_ledger_);
  }
}

void Pipeline::add_port_claims(google::protobuf::RepeatedPtrField<proto::PortClaim>& claims) const {
  for (const Stage& stage : stages_) {
    if (const proto::PortClaim* claim = stage.function->find_port_claim();
        claim != nullptr && store_.get_feature_level() >= kPortClaimLevel) {
      *claims.Add() = *claim;
    }
  }
}

void Pipeline::set_bucket_owners(std::string_view owners) {
  if (shard_->set_bucket_owners(owners)) {
    copier_.handle_cut_over();
    for (const Stage& stage : stages_) {
      stage.function->handle_cut_over();
    }
  }
}

ByteVector Pipeline::share_values(Time clock, bool is_complete) {
  copier_.publish_counts();
  shard_->get_values().start_publishing();
  for (const Stage& stage : stages_) {
    stage.function->share_values(shard_->get_values(), clock);
  }
  return shard_->get_values().take_report(is_complete);
}

bool Pipeline::has_changing_values() const { return shard_->get_values().needs_update(); }

std::span<const Pipeline::Output> Pipeline::process_frames(uint32_t port,
                                                           std::span<const MutableBytes> frames,
                                                           const BatchTime& time) {
  timeout_raises_.record_raises(time.clock);
  store_.set_times(time.clock, time.watermark);
  return chain_->process_frames(port, frames, time);
}

std::optional<uint32_t> Pipeline::run_functions(uint32_t port, std::span<const MutableBytes> frames,
                                                const BatchTime& time) {
  timeout_raises_.record_raises(time.clock);
  store_.set_times(time.clock, time.watermark);
  store_.repay_sweep_debt();
  return chain_->run_functions(port, frames, time);
}

std::span<const Pipeline::Output> Pipeline::collect_outputs() { return chain_->collect_outputs(); }

size_t Pipeline::get_batch_limit() const {
  const size_t limit = chain_->get_reassembler().count_chunk_bytes() > kMaxFragmentBytesOfFullBatch
                           ? kReassemblyBatchSize
                           : kMaxBatchSize;
  return std::max<size_t>(limit / batch_divisor_, 1);
}

std::vector<ByteVector> Pipeline::take_fragments(uint32_t port, Slot& cursor) {
  return chain_->get_reassembler().take_fragments(port, cursor);
}

void Pipeline::abandon_datagrams(uint32_t port, Time clock) {
  chain_->get_reassembler().abandon_datagrams(port, clock);
}

size_t Pipeline::count_partial_datagrams() const {
  return chain_->get_reassembler().count_datagrams();
}

bool Pipeline::edits_frames() const { return chain_->edits_frames(); }

std::span<const FrameEdit> Pipeline::get_reported_edits() const {
  return chain_->get_reported_edits();
}

std::span<const Pipeline::Output> Pipeline::run_timers(const BatchTime& time) {
  timeout_raises_.record_raises(time.clock);
  copier_.erase_outdated_entries(time.clock);
  store_.expire_entries(time.clock, time.watermark);
  return chain_->run_timers(time);
}

bool Pipeline::is_expiry_due(Time clock) const {
  return std::min(store_.get_next_expiry(), chain_->get_reassembler().get_next_expiry()) <= clock;
}

Time Pipeline::get_next_timer(const BatchTime& time) const {
  if (timeout_raises_.has_unrecorded_raises()) {
    return time.clock;
  }
  Time next = store_.get_next_expiry();
  if (next != kNever && next > time.watermark) {
    // The watermark may stand still, even for days.
    const Duration lag = time.clock - time.watermark;
    const Duration interval = std::clamp((time.clock - next) / kExpiryPollDivisor,
                                         kMinExpiryPollInterval, kMaxExpiryPollInterval);
    next = std::max(next, time.clock + std::min(lag, interval));
    next = std::min(next, store_.get_next_expiry(time.watermark));
  }
  next = std::min({next, chain_->get_next_timer(), copier_.get_next_erasure()});
  return std::max(next, time.clock);
}

const NatLog* Pipeline::find_mapping_log(const std::string& name) const {
  const auto is_match = [&](const Stage& stage) {
    return stage.kind == proto::FunctionSpec::kNat && (name.empty() || stage.name == name);
  };
  return std::ranges::count_if(stages_, is_match) == 1
             ? &static_cast<const Nat&>(*std::ranges::find_if(stages_, is_match)->function)
                    .get_log()
             : nullptr;
}

void Pipeline::read_statistics(
    google::protobuf::RepeatedPtrField<proto::FunctionStatistics>& statistics) const {
  for (const Stage& stage : stages_) {
    proto::FunctionStatistics& entry = *statistics.Add();
    entry.set_name(stage.name);
    stage.function->read_statistics(entry);
    entry.set_state_bytes(entry.state_bytes() + store_.get_memory_bytes(stage.id));
  }
}

void Pipeline::record_notes(std::vector<std::string>* notes) {
  for (const Stage& stage : stages_) {
    stage.function->record_notes(notes);
  }
}

void Pipeline::list_hot_memory(WorkingSet& set) const {
  set.add_range(this, 1);
  set.add_members(chain_, shard_);
  set.add_range(&timeout_raises_, 1);
  copier_.list_hot_memory(set);
  chain_->list_hot_memory(set);
  for (const Stage& stage : stages_) {
    if (!stage.function->list_hot_memory(set)) {
      set.add_range(stage.function.get(), kHotFunctionBytes);
      store_.list_tables(stage.id, set);
    }
  }
  store_.list_hot_memory(set);
}

}  // namespace zinnia
