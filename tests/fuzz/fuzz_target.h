#pragma once

#include <google/protobuf/text_format.h>

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace zinnia::fuzz {

// An entry point that accepts any input, and aborts if the product breaks an invariant.
struct FuzzTarget {
  std::string_view name;
  void (*run_input)(Bytes input);
  // Valid inputs from which mutation starts.
  std::vector<ByteVector> (*make_seeds)();
  // The number of inputs in the seeded test.
  int quick_input_count;
};

extern const FuzzTarget kHeadersTarget;
extern const FuzzTarget kPacketsTarget;
extern const FuzzTarget kShardsTarget;
extern const FuzzTarget kEntriesTarget;
extern const FuzzTarget kTransfersTarget;
extern const FuzzTarget kAttachmentsTarget;
extern const FuzzTarget kStreamTarget;
extern const FuzzTarget kLanesTarget;
extern const FuzzTarget kVxlanLanesTarget;
extern const FuzzTarget kDatagramsTarget;
extern const FuzzTarget kRelaysTarget;
extern const FuzzTarget kMessagesTarget;
extern const FuzzTarget kCapacityTarget;
extern const FuzzTarget kFailoversTarget;
extern const FuzzTarget kGatewaysTarget;
extern const FuzzTarget kTimesTarget;
extern const FuzzTarget kLogTarget;
extern const FuzzTarget kSnapshotsTarget;
extern const FuzzTarget kBpfCodeTarget;
extern const FuzzTarget kBpfObjectsTarget;
extern const FuzzTarget kBpfModulesTarget;

std::span<const FuzzTarget* const> get_targets();

// Prints `description` and aborts unless `condition` holds.
void check_invariant(bool condition, std::string_view description);

// Most inputs are a sequence of steps: a control byte, a 16-bit size and that many bytes.
struct Step {
  uint8_t control;
  // A separate allocation, so that the address sanitizer sees accesses past its end.
  ByteVector bytes;
};

// Accepts any input: the last step may be shorter than its size.
std::vector<Step> parse_steps(Bytes input);
void append_step(ByteVector& input, uint8_t control, Bytes bytes);

template <typename Message>
Message parse_text(const std::string& text) {
  Message message;
  check_invariant(google::protobuf::TextFormat::ParseFromString(text, &message), text);
  return message;
}

}  // namespace zinnia::fuzz
