// An invocation's runs, and its helpers except those for maps. A helper trusts no argument.
#include "function/program/invocation.h"

#include <fmt/format.h>
#include <sodium/crypto_shorthash_siphash24.h>

#include <cerrno>

#include "bpf/interpreter.h"

namespace zinnia {
namespace {

constexpr size_t kMaxSentFrameCount = 4;
// A helper charges one instruction for this many bytes that it reads or adds.
constexpr uint32_t kBytesPerInstruction = 4;
constexpr uint32_t kMaxPrintedFormatSize = 200;

// See ZINNIA_INSIDE and ZINNIA_OUTSIDE.
uint32_t get_port_number(Side side) { return static_cast<uint32_t>(side) + 1; }
std::optional<Side> find_port_side(uint32_t number) {
  return number == 1 || number == 2 ? std::optional(static_cast<Side>(number - 1)) : std::nullopt;
}

uint64_t compute_siphash(Bytes bytes, const std::array<uint64_t, 2>& key) {
  std::array<uint8_t, crypto_shorthash_siphash24_BYTES> result{};
  crypto_shorthash_siphash24(result.data(), bytes.data(), bytes.size(), view_object(key).data());
  return load<uint64_t>(result.data());
}

// Expands %d, %i, %u and %x, with or without `l`, and shows other conversions like %lx.
std::string expand_format(std::string_view format, std::span<const uint64_t> arguments) {
  std::string text;
  for (size_t index = 0; index < format.size() && format[index] != 0; ++index) {
    const size_t end = format.find_first_not_of("0123456789lh", index + 1);
    if (format[index] != '%' || end == std::string_view::npos || arguments.empty()) {
      text += format[index] >= ' ' && format[index] <= '~' ? format[index] : ' ';
      continue;
    }
    index = end;
    const char conversion = format[end];
    if (conversion == '%') {
      text += '%';
      continue;
    }
    const bool is_short = format[end - 1] != 'l' && conversion != 'p';
    const uint64_t value = is_short ? static_cast<uint32_t>(arguments[0]) : arguments[0];
    if (conversion == 'd' || conversion == 'i') {
      text += std::to_string(is_short ? static_cast<int32_t>(value) : static_cast<int64_t>(value));
    } else {
      text += conversion == 'u' ? std::to_string(value) : fmt::format("{:x}", value);
    }
    arguments = arguments.subspan(1);
  }
  return text;
}

template <typename... Parameters>
constexpr size_t count_parameters(int64_t (Invocation::* /*method*/)(Parameters...)) {
  return sizeof...(Parameters);
}

}  // namespace

size_t ProgramEnvironment::count_flows() const {
  size_t count = 0;
  for (const ProgramTable& table : tables) {
    if (table.get_storage() != nullptr && table.has_limited_entries()) {
      count += table.get_storage()->get_own_entry_count();
    }
  }
  return count;
}

Invocation& Invocation::get_thread_instance() {
  thread_local const std::unique_ptr<Invocation> instance(new Invocation);
  return *instance;
}

template <auto kMethod, uint32_t kCost>
uint64_t Invocation::call_helper(uint64_t first, uint64_t second, uint64_t third, uint64_t fourth,
                                 uint64_t fifth, bpf::Sandbox* sandbox) {
  if (!sandbox->charge_budget(kCost)) {
    return 0;
  }
  const std::array arguments = {first, second, third, fourth, fifth};
  return [&]<size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    return (static_cast<Invocation*>(sandbox->host)->*kMethod)(arguments[kIndexes]...);
  }(std::make_index_sequence<count_parameters(kMethod)>());
}

bpf::HelperFunction Invocation::get_helper(bpf::HelperId id) {
  using enum bpf::HelperId;
  switch (id) {
    case kLookUpEntry:
      return call_helper<&Invocation::look_up_entry, 64>;
    case kUpdateEntry:
      return call_helper<&Invocation::update_entry, 128>;
    case kDeleteEntry:
      return call_helper<&Invocation::delete_entry, 128>;
    case kGetTime:
    case kGetBootTime:
    case kGetCoarseTime:
      return call_helper<&Invocation::read_time, 32>;
    case kPrintText:
      return call_helper<&Invocation::print_text, 8>;
    case kGetRandomNumber:
      return call_helper<&Invocation::generate_random_number, 64>;
    case kRedirectPacket:
      return call_helper<&Invocation::redirect_packet, 8>;
    case kComputeChecksumDifference:
      return call_helper<&Invocation::compute_checksum_difference, 16>;
    case kAdjustHead:
      return call_helper<&Invocation::adjust_head, 32>;
    case kAdjustTail:
      return call_helper<&Invocation::adjust_tail, 32>;
    case kGetFrameSize:
      return call_helper<&Invocation::get_frame_size, 8>;
    case kLoadBytes:
      return call_helper<&Invocation::copy_frame_bytes<false>, 16>;
    case kStoreBytes:
      return call_helper<&Invocation::copy_frame_bytes<true>, 16>;
    case kSendPacket:
      return call_helper<&Invocation::send_packet, 256>;
    case kComputeMac:
      return call_helper<&Invocation::compute_mac, 64>;
    // One thread runs a vswitch.
    case kGetProcessorId:
    case kAcquireLock:
    case kReleaseLock:
      break;
  }
  return call_helper<&Invocation::return_zero, 8>;
}

Invocation::Invocation() {
  sandbox_.host = this;
  std::ranges::transform(bpf::kHelperIds, sandbox_.helpers.begin(), get_helper);
  sandbox_.map_region(bpf::kContextRegion, &context_, sizeof(context_), false);
}

void Invocation::begin_batch(ProgramEnvironment& environment, const PacketBatch& batch) {
  environment_ = &environment;
  batch_ = &batch;
  expiry_tick_ = get_tick(batch.get_expiry_clock());
  time_.reset();
  note_bytes_ = 0;
  is_probing_ = false;
  context_ = {.ingress_ifindex = get_port_number(batch.get_side())};
  const LoadedProgram& program = *environment.program;
  sandbox_.map_stack(program.code->get_frame_count());
  sandbox_.map_region(bpf::kConstantRegion, program.module.constants().data(),
                      program.module.constants().size(), false);
  sandbox_.map_region(bpf::kSettingsRegion, program.table_values.data(),
                      program.table_values.size(), false);
  for (ProgramTable& table : environment.tables) {
    table.begin_batch(batch.get_clock());
  }
}

void Invocation::map_frame(MutableBytes frame) {
  frame_ = frame;
  context_.data = context_.data_meta = bpf::get_region_address(bpf::kPacketRegion);
  context_.data_end = context_.data + frame.size();
  sandbox_.map_region(bpf::kPacketRegion, frame.data(), frame.size(), !is_probing_);
}

XdpAction Invocation::run_program(const PacketView& view, uint32_t budget) {
  for (size_t index = 0; index < transaction_.get_entries().size(); ++index) {
    sandbox_.unmap_region(bpf::kFirstValueRegion + index);
  }
  transaction_.clear_entries();
  sent_frames_.clear();
  is_resized_ = false;
  redirect_side_.reset();
  bucket_ =
      environment_->steering ? environment_->steering->get_bucket(view, batch_->get_side()) : 0;
  map_frame(view.get_frame());
  sandbox_.trap = bpf::Trap::kNone;
  sandbox_.budget = budget;
  const LoadedProgram& program = *environment_->program;
  return static_cast<XdpAction>(program.machine_code != nullptr
                                    ? program.machine_code->run_code(sandbox_)
                                    : bpf::interpret_code(*program.code, sandbox_));
}

void Invocation::prefetch_entries(std::span<const Packet> packets, uint32_t budget) {
  ZINNIA_CHECK(packets.size() <= kMaxProbeCount);
  is_probing_ = true;
  probed_table_ = nullptr;
  probe_count_ = 0;
  for (const Packet& packet : packets) {
    run_program(packet.view, budget);
  }
  is_probing_ = false;
  if (probed_table_ != nullptr) {
    std::array<const uint8_t*, kMaxProbeCount> keys{};
    std::ranges::transform(probe_keys_, keys.begin(), [](const auto& key) { return key.data(); });
    probed_table_->get_storage()->prefetch_keys(std::span(keys).first(probe_count_));
  }
}

void Invocation::add_note(std::string note) {
  note_bytes_ += note.size();
  environment_->notes->push_back(records_notes() ? std::move(note) : "further steps are omitted");
}

Bytes Invocation::read_buffer(uint32_t address, uint32_t size) {
  const uint8_t* data = size != 0 && sandbox_.charge_budget(size / kBytesPerInstruction)
                            ? sandbox_.translate_address(address, size, false)
                            : nullptr;
  return {data, data != nullptr ? size : 0};
}

int64_t Invocation::read_time() {
  if (!time_.has_value() || environment_->steering) {
    time_ = environment_->clock.read_time(
        batch_->get_time(), environment_->steering ? std::optional(bucket_) : std::nullopt);
  }
  return time_->count();
}

int64_t Invocation::print_text(uint64_t format_address, uint64_t format_size, uint64_t first,
                               uint64_t second, uint64_t third) {
  const Bytes format =
      read_buffer(format_address, std::min<uint32_t>(format_size, kMaxPrintedFormatSize));
  if (records_notes() && !format.empty()) [[unlikely]] {
    add_note("print " + expand_format({reinterpret_cast<const char*>(format.data()), format.size()},
                                      std::array{first, second, third}));
  }
  return 0;
}

// No packet is processed twice, so the count needs no replication.
int64_t Invocation::generate_random_number() {
  const std::array<uint64_t, 2> input = {static_cast<uint64_t>(batch_->get_clock().count()),
                                         ++environment_->random_number_count};
  const auto [first_word, second_word] = environment_->secret;
  return static_cast<uint32_t>(compute_siphash(view_object(input), {~first_word, second_word}));
}

// NOLINTNEXTLINE(readability-convert-member-functions-to-static)
int64_t Invocation::return_zero() { return 0; }

int64_t Invocation::redirect_packet(uint64_t port, uint64_t flags) {
  redirect_side_ = flags == 0 ? find_port_side(port) : std::nullopt;
  return static_cast<int64_t>(redirect_side_ ? XdpAction::kRedirect : XdpAction::kAborted);
}

int64_t Invocation::compute_checksum_difference(uint64_t removed_address, uint64_t removed_size,
                                                uint64_t added_address, uint64_t added_size,
                                                uint64_t seed) {
  if ((removed_size | added_size) % 4 != 0) {
    return -EINVAL;
  }
  uint64_t sum = static_cast<uint32_t>(seed);
  for (const auto& [bytes, mask] : {std::pair(read_buffer(removed_address, removed_size), ~0U),
                                    std::pair(read_buffer(added_address, added_size), 0U)}) {
    for (size_t offset = 0; offset < bytes.size(); offset += 4) {
      sum += load<uint32_t>(&bytes[offset]) ^ mask;
    }
  }
  sum = (sum >> 32) + static_cast<uint32_t>(sum);
  return static_cast<uint32_t>(sum + (sum >> 32));
}

// Moves the frame to `resize_buffer_`, and its ends by the given amounts. New bytes are zero.
int64_t Invocation::resize_frame(int64_t head_delta, int64_t tail_delta) {
  if (is_probing_) {
    sandbox_.trap = bpf::Trap::kProbed;
    return 0;
  }
  if (!is_resized_) {
    ZINNIA_CHECK(frame_.size() <= kMaxInputSize);
    // A longer input is a reassembled datagram, which leaves in fragments or may return.
    max_frame_size_ = frame_.size() > kMaxPacketSize
                          ? std::min(frame_.size() + kHeadroom, kMaxInputSize)
                          : kMaxPacketSize;
  }
  const int64_t begin = is_resized_ ? frame_.data() - resize_buffer_.data() : int64_t{kHeadroom};
  const int64_t end = begin + std::ssize(frame_);
  const int64_t new_begin = begin + head_delta;
  const int64_t new_end = end + tail_delta;
  if (new_begin < 0 || new_end > std::ssize(resize_buffer_) ||
      std::cmp_less(new_end - new_begin, kMinPacketSize) ||
      std::cmp_greater(new_end - new_begin, max_frame_size_)) {
    return -EINVAL;
  }
  if (!sandbox_.charge_budget(std::max<int64_t>(tail_delta - head_delta, 0) /
                              kBytesPerInstruction)) {
    return 0;
  }
  if (!std::exchange(is_resized_, true)) {
    std::ranges::copy(frame_, resize_buffer_.data() + begin);
  }
  std::fill_n(resize_buffer_.data() + new_begin, begin - new_begin, 0);
  std::fill_n(resize_buffer_.data() + end, new_end - end, 0);
  // The buffer holds other tenants' frames, so the new bounds must not be used speculatively.
  __builtin_ia32_lfence();
  map_frame({resize_buffer_.data() + new_begin, resize_buffer_.data() + new_end});
  return 0;
}

int64_t Invocation::adjust_head(uint64_t /*context*/, uint64_t delta) {
  return resize_frame(static_cast<int32_t>(delta), 0);
}

int64_t Invocation::adjust_tail(uint64_t /*context*/, uint64_t delta) {
  return resize_frame(0, static_cast<int32_t>(delta));
}

// NOLINTNEXTLINE(readability-make-member-function-const)
int64_t Invocation::get_frame_size() { return std::ssize(frame_); }

template <bool kIsStore>
int64_t Invocation::copy_frame_bytes(uint64_t /*context*/, uint64_t offset, uint64_t address,
                                     uint64_t size) {
  const auto byte_count = static_cast<uint32_t>(size);
  if (byte_count == 0 || uint64_t{static_cast<uint32_t>(offset)} + byte_count > frame_.size()) {
    return -EINVAL;
  }
  const uint32_t frame_address = context_.data + offset;
  const Bytes source = read_buffer(kIsStore ? address : frame_address, byte_count);
  uint8_t* destination =
      sandbox_.translate_address(kIsStore ? frame_address : address, byte_count, true);
  if (!source.empty() && destination != nullptr) {
    std::memmove(destination, source.data(), byte_count);
  }
  return 0;
}

int64_t Invocation::send_packet(uint64_t port, uint64_t address, uint64_t size) {
  const std::optional<Side> side = find_port_side(port);
  const auto byte_count = static_cast<uint32_t>(size);
  if (!side || byte_count < kMinPacketSize || byte_count > kMaxPacketSize) {
    return -EINVAL;
  }
  if (sent_frames_.size() == kMaxSentFrameCount) {
    return -ENOSPC;
  }
  const Bytes frame = read_buffer(address, byte_count);
  sent_frames_.push_back({{frame.begin(), frame.end()}, *side});
  return 0;
}

int64_t Invocation::compute_mac(uint64_t address, uint64_t size) {
  return static_cast<int64_t>(compute_siphash(read_buffer(address, size), environment_->secret));
}

}  // namespace zinnia
