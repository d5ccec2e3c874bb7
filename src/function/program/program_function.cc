#include "function/program/program_function.h"

#include <fmt/format.h>

#include "function/program/program_limits.h"
#include "function/program/program_sharding.h"
#include "function/verdict.h"

namespace zinnia {
namespace {

// The packet thread reads them for each load report.
constexpr size_t kMaxExportedFieldCount = 64;
// Further ones count only in the total.
constexpr size_t kMaxTrapSiteCount = 16;
// A program usually reaches its first lookup long before.
constexpr uint32_t kMaxProbeBudget = 512;
constexpr size_t kMinPrefetchedPacketCount = 4;

std::string describe_action(XdpAction action) {
  constexpr std::array kNames = {"XDP_ABORTED", "XDP_DROP", "XDP_PASS", "XDP_TX", "XDP_REDIRECT"};
  const auto number = static_cast<uint32_t>(action);
  return number < kNames.size() ? kNames[number] : fmt::format("the invalid action {}", number);
}

// Later functions trust the offsets of a view, and expect whole datagrams.
bool parse_program_output(MutableBytes frame, PacketView& view) {
  return view.parse_frame(frame) == ParseResult::kOk && !view.is_fragment();
}

// For the output of a reassembled datagram. Returns false if it fits neither a link nor fragments
// that are mostly payload.
bool prepare_fragmentation(Packet& packet) {
  PacketView& view = packet.view;
  if (view.get_network_protocol() == NetworkProtocol::kOther ||
      2 * (view.get_transport_bytes().data() - view.get_network_header()) >
          std::min<int>(packet.max_fragment_size, kMaxPacketSize)) {
    packet.max_fragment_size = 0;
    return view.get_frame().size() <= kMaxPacketSize;
  }
  // A datagram that is not split leaves with the bytes behind its end.
  const Bytes transport = view.get_transport_bytes();
  return parse_program_output(
      view.get_frame().first(std::to_address(transport.end()) - view.get_frame().data()), view);
}

// `output_side` is the side on which the packet is to leave.
void forward_program_output(const Invocation& invocation, Side output_side, PacketBatch& batch,
                            Packet& packet) {
  MutableBytes frame = invocation.get_frame();
  if (invocation.is_resized()) {
    frame = batch.keep_frame({frame.begin(), frame.end()});
    packet.edit_index = 0;
  }
  if (!parse_program_output(frame, packet.view)) [[unlikely]] {
    batch.drop_packet(packet, proto::DROP_REASON_MALFORMED);
  } else if (packet.max_fragment_size != 0 ? !prepare_fragmentation(packet)
                                           : frame.size() > kMaxPacketSize) [[unlikely]] {
    batch.drop_packet(packet, proto::DROP_REASON_TOO_BIG);
  } else if (output_side == batch.get_side()) {
    // The program sets the MAC addresses, so this cancels their exchange by reverse_packet().
    constexpr size_t kMacAddressSize = 6;
    std::swap_ranges(frame.data(), &frame[kMacAddressSize], &frame[kMacAddressSize]);
    batch.reverse_packet(packet);
  }
}

void originate_sent_frames(Invocation& invocation, PacketBatch& batch, const Packet& cause) {
  for (Invocation::SentFrame& sent : invocation.get_sent_frames()) {
    if (Packet packet; parse_program_output(sent.bytes, packet.view)) {
      batch.originate_packet(std::move(sent.bytes), get_opposite_side(sent.output_side), &cause);
    } else {
      batch.count_drop(proto::DROP_REASON_MALFORMED);
    }
  }
}

}  // namespace

void ProgramFunction::drop_removed_tables(const proto::VSwitchConfig& former,
                                          const proto::VSwitchConfig& config, StateStore& store) {
  const proto::FunctionSpec* former_function = find_program(former.functions());
  const proto::FunctionSpec* function = find_program(config.functions());
  if (former_function == nullptr) {
    return;
  }
  for (const uint64_t id : former_function->program().table_ids()) {
    if (function == nullptr || std::ranges::count(function->program().table_ids(), id) == 0) {
      store.drop_tables(id);
    }
  }
}

void ProgramFunction::use_compiled(const std::any& compiled) {
  environment_.program = std::any_cast<LoadedProgram>(&compiled);
}

void ProgramFunction::configure(const proto::FunctionSpec& spec,
                                const proto::VSwitchConfig& config) {
  const proto::ProgramSpec& program = spec.program();
  environment_.tables.clear();
  for (int index = 0; index < program.table_ids_size(); ++index) {
    environment_.tables.emplace_back(store_, program.table_ids(index),
                                     environment_.program->tables[index]);
  }
  environment_.limiter.set_limits(config.limits(), config.has_shard());
  environment_.max_flow_count = config.limits().flows();
  environment_.secret = {program.secret(0), program.secret(1)};
  environment_.steering.reset();
  if (const std::optional<proto::Steering> steering = make_program_steering(program)) {
    environment_.steering.emplace(*steering);
  }
  packet_budget_ = get_packet_budget(config.limits());
  site_trap_counts_.clear();
}

void ProgramFunction::list_table_owners(TableOwners& owners) {
  for (ProgramTable& table : environment_.tables) {
    owners.emplace_back(table.get_id(), &table);
  }
}

bool ProgramFunction::has_large_table() const {
  return std::ranges::any_of(environment_.tables, [](const ProgramTable& table) {
    return table.get_storage() != nullptr &&
           table.get_storage()->get_entry_count() >= Invocation::kMinPrefetchedEntryCount;
  });
}

void ProgramFunction::process_batch(PacketBatch& batch) {
  Invocation& invocation = Invocation::get_thread_instance();
  invocation.begin_batch(environment_, batch);
  if (std::exchange(budget_clock_, batch.get_clock()) != batch.get_clock() ||
      batch.get_packets().front().order != UINT16_MAX) {
    returned_budget_ = kProgramInstructionsPerBatch;
  }
  if (environment_.program->machine_code == nullptr) [[unlikely]] {
    interpreted_packet_count_ += batch.get_packets().size();
  }
  const bool prefetches = environment_.notes == nullptr && has_large_table();
  batch.visit_chunks(RawTable::kMaxPrefetchCount, [&](std::span<Packet> packets) {
    if (prefetches && packets.size() >= kMinPrefetchedPacketCount && returned_budget_ > 0) {
      invocation.prefetch_entries(packets, std::min(packet_budget_, kMaxProbeBudget));
    }
    for (Packet& packet : packets) {
      process_packet(invocation, batch, packet);
    }
  });
}

[[gnu::always_inline]] inline void ProgramFunction::process_packet(Invocation& invocation,
                                                                   PacketBatch& batch,
                                                                   Packet& packet) {
  const bool is_returned = packet.order == UINT16_MAX;
  const uint32_t budget =
      is_returned ? std::min<int64_t>(packet_budget_, returned_budget_) : packet_budget_;
  const XdpAction action = invocation.run_program(packet.view, budget);
  const proto::DropReason refusal = invocation.commit_entries();
  const bpf::Sandbox& sandbox = invocation.get_sandbox();
  const int64_t cost = budget - std::max<int64_t>(sandbox.budget, 0);
  instruction_count_ += cost;
  returned_budget_ -= is_returned ? cost : 0;
  if (environment_.notes != nullptr) [[unlikely]] {
    environment_.notes->push_back(fmt::format(
        "{} after {} of {} instructions",
        sandbox.trap == bpf::Trap::kNone ? describe_action(action)
                                         : describe_trap({sandbox.trap, sandbox.trap_index}),
        cost, budget));
  }
  if (refusal != kForward) [[unlikely]] {
    count_trap(sandbox);
    batch.drop_packet(packet, refusal);
    return;
  }
  std::optional<Side> output_side;
  if (action == XdpAction::kPass) {
    output_side = get_opposite_side(batch.get_side());
  } else if (action == XdpAction::kTransmit) {
    output_side = batch.get_side();
  } else if (action == XdpAction::kRedirect) {
    output_side = invocation.get_redirect_side();
  }
  if (output_side.has_value()) {
    forward_program_output(invocation, *output_side, batch, packet);
  } else {
    batch.drop_packet(packet, proto::DROP_REASON_POLICY);
  }
  originate_sent_frames(invocation, batch, packet);
}

void ProgramFunction::count_trap(const bpf::Sandbox& sandbox) {
  if (sandbox.trap == bpf::Trap::kNone) {
    return;
  }
  ++trap_count_;
  if (const TrapSite site{sandbox.trap, sandbox.trap_index};
      site_trap_counts_.size() < kMaxTrapSiteCount || site_trap_counts_.contains(site)) {
    ++site_trap_counts_[site];
  }
}

std::string ProgramFunction::describe_trap(const TrapSite& site) const {
  constexpr std::array kNames = {"", "memory", "budget", "map_argument", "entry_limit", ""};
  return fmt::format("trap {} at {}", kNames[static_cast<size_t>(site.first)],
                     site.second == Invocation::kCommitIndex
                         ? "commit"
                         : bpf::format_location(environment_.program->module, site.second));
}

void ProgramFunction::read_statistics(proto::FunctionStatistics& statistics) const {
  size_t field_count = kMaxExportedFieldCount;
  for (const ProgramTable& table : environment_.tables) {
    table.read_statistics(statistics);
    table.read_counters(field_count, statistics);
  }
  // The notes of a trace already have the rest.
  if (environment_.notes != nullptr) {
    return;
  }
  // No map's name has a space.
  auto& counters = *statistics.mutable_counters();
  counters["run instructions"] = instruction_count_;
  counters["run interpreted"] = interpreted_packet_count_;
  counters["run traps"] = trap_count_;
  for (const auto& [site, count] : site_trap_counts_) {
    counters[describe_trap(site)] += count;
  }
}

}  // namespace zinnia
