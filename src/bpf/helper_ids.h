#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace zinnia::bpf {

// The host functions that a program can call, with Linux's numbers. The last two are those of
// <zinnia.h>.
enum class HelperId : int32_t {
  kLookUpEntry = 1,
  kUpdateEntry = 2,
  kDeleteEntry = 3,
  kGetTime = 5,
  kPrintText = 6,
  kGetRandomNumber = 7,
  kGetProcessorId = 8,
  kRedirectPacket = 23,
  kComputeChecksumDifference = 28,
  kAdjustHead = 44,
  kAdjustTail = 65,
  kAcquireLock = 93,
  kReleaseLock = 94,
  kGetBootTime = 125,
  kGetCoarseTime = 160,
  kGetFrameSize = 188,
  kLoadBytes = 189,
  kStoreBytes = 190,
  kSendPacket = 0x5a01,
  kComputeMac = 0x5a02,
};

inline constexpr auto kHelperIds = [] {
  using enum HelperId;
  return std::array{kLookUpEntry,    kUpdateEntry,    kDeleteEntry,
                    kGetTime,        kPrintText,      kGetRandomNumber,
                    kGetProcessorId, kRedirectPacket, kComputeChecksumDifference,
                    kAdjustHead,     kAdjustTail,     kAcquireLock,
                    kReleaseLock,    kGetBootTime,    kGetCoarseTime,
                    kGetFrameSize,   kLoadBytes,      kStoreBytes,
                    kSendPacket,     kComputeMac};
}();

// Returns kHelperIds.size() for an unsupported number.
constexpr size_t find_helper_index(int32_t number) {
  return std::ranges::find(kHelperIds, HelperId{number}) - kHelperIds.begin();
}

}  // namespace zinnia::bpf
