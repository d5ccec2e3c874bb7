#include "fuzz/fuzz_target.h"

#include <algorithm>
#include <array>
#include <cstdlib>
#include <iostream>

namespace zinnia::fuzz {

std::span<const FuzzTarget* const> get_targets() {
  static constexpr std::array kTargets = {
      &kHeadersTarget,   &kPacketsTarget,   &kAttachmentsTarget, &kStreamTarget,
      &kDatagramsTarget, &kMessagesTarget,  &kFailoversTarget,   &kGatewaysTarget,
      &kLogTarget,       &kSnapshotsTarget, &kShardsTarget,      &kTimesTarget,
      &kCapacityTarget,  &kLanesTarget,     &kVxlanLanesTarget,  &kEntriesTarget,
      &kTransfersTarget, &kRelaysTarget,    &kBpfCodeTarget,     &kBpfObjectsTarget,
      &kBpfModulesTarget};
  return kTargets;
}

void check_invariant(bool condition, std::string_view description) {
  if (!condition) {
    std::cerr << "invariant violated: " << description << "\n";
    std::abort();
  }
}

std::vector<Step> parse_steps(Bytes input) {
  std::vector<Step> steps;
  for (ByteReader reader(input); !reader.is_empty();) {
    const auto control = reader.read_object<uint8_t>();
    const size_t size = reader.read_object<uint16_t>();
    const Bytes bytes = reader.read_bytes(std::min(size, reader.get_remaining().size()));
    steps.push_back({control, ByteVector(bytes.begin(), bytes.end())});
  }
  return steps;
}

void append_step(ByteVector& input, uint8_t control, Bytes bytes) {
  input.push_back(control);
  append_object(input, static_cast<uint16_t>(bytes.size()));
  append_bytes(input, bytes);
}

}  // namespace zinnia::fuzz
