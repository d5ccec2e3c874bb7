#pragma once

// AES-128-GCM for frames. One secret serves one sending process. The key is derived from the secret
// and the high bits of the nonce, so both ends change it before its usage limit without a message.

#include <memory>

#include "base/bytes.h"
#include "tunnel/cipher/replay_window.h"
#include "tunnel/wire.h"
#include "zinnia/function.pb.h"

namespace zinnia {

// The confidentiality limit of RFC 9001, section 6.6.
inline constexpr uint64_t kNoncesPerKey = uint64_t{1} << 23;

using Secret = std::array<uint8_t, 32>;

// HMAC-SHA-256.
Secret derive_secret(Bytes secret, Bytes label);

// An expanded key. It never changes, so any thread may use it.
struct FrameKey;

// Keeps `key` valid after its SendKeys have replaced it or were destroyed.
std::shared_ptr<const FrameKey> share_frame_key(const FrameKey& key);

// Returns a header of Type::kPadding at the end of a datagram.
inline FrameHeader read_frame_header(ByteReader& reader) {
  FrameHeader header{reader.read_object<uint64_t>(), reader.read_object<FrameHeader::Type>(),
                     reader.read_object<uint16_t>()};
  if (header.type == FrameHeader::Type::kSlice) {
    header.key_id = reader.read_object<uint32_t>();
    header.slice_id = reader.read_object<SliceId>();
    header.incarnation = reader.read_object<Incarnation>();
  }
  return header;
}

// `frame` is a FrameHeader, the plaintext and room for the tag.
void encrypt_frame(const FrameKey& key, Address destination, const DatagramHeader& datagram,
                   MutableBytes frame);

class SendKeys {
 public:
  explicit SendKeys(const Secret& secret) : secret_(secret) {}

  // `nonce` never decreases. The result is valid until the next call.
  const FrameKey& select_key(uint64_t nonce);

 private:
  Secret secret_;
  std::shared_ptr<const FrameKey> key_;
};

// A frame as it arrives.
struct ReceivedFrame {
  // This switch's advertised address.
  Address destination;
  DatagramHeader datagram;
  FrameHeader header;
  // The encrypted bytes and the tag.
  MutableBytes body;
};

class ReceiveKeys {
 public:
  // Frames below `min_nonce` count as replayed.
  explicit ReceiveKeys(const Secret& secret, uint64_t min_nonce = 0)
      : secret_(secret), replay_window_(min_nonce) {}

  // Decrypts `frame.body` in place. Returns DROP_REASON_UNSPECIFIED on success.
  proto::DropReason decrypt_frame(const ReceivedFrame& frame);

 private:
  Secret secret_;
  // Of the latest authentic frame.
  std::shared_ptr<const FrameKey> key_;
  ReplayWindow replay_window_;
};

}  // namespace zinnia
