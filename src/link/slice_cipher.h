#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/bytes.h"
#include "base/working_set.h"
#include "link/wire.h"
#include "zinnia/control.pb.h"

namespace zinnia {

// This switch's key for one slice. It never changes, so any thread may use it.
struct SendKey;

// Keeps `key` valid after its SliceCipher has replaced it or was destroyed.
std::shared_ptr<const SendKey> share_send_key(const SendKey& key);

// `frame` has room for a FrameHeader, then the messages, then room for the tag. The caller never
// repeats `nonce`.
void seal_frame(const SendKey& key, Address destination, const DatagramHeader& datagram,
                uint64_t nonce, MutableBytes frame);

// Encrypts and authenticates one slice's frames with AES-256-GCM. Each sender has its own key,
// HMAC-SHA-256 of its incarnation under the slice key, so nonces need only be unique per process.
class SliceCipher {
 public:
  SliceCipher(SliceId slice_id, const Incarnation& incarnation);
  SliceCipher(const SliceCipher&) = delete;
  SliceCipher& operator=(const SliceCipher&) = delete;
  ~SliceCipher();

  // Runs the libraries' initialization, which takes milliseconds, ahead of the first frame.
  static void initialize_libraries();

  // Ignores `keys` unless its version is higher and it contains its send key.
  void update_keys(const proto::SliceKeys& keys);
  uint64_t get_keys_version() const { return keys_.version(); }
  bool has_keys() const { return send_key_ != nullptr; }
  SliceId get_slice_id() const { return slice_id_; }

  // Requires has_keys(). Valid until update_keys().
  const SendKey& get_send_key() const { return *send_key_; }

  // Decrypts the messages and tag in `body` in place. `destination` is this switch's advertised
  // address. Returns DROP_REASON_UNSPECIFIED on success.
  proto::DropReason open_frame(Address destination, const DatagramHeader& datagram,
                               const FrameHeader& frame, MutableBytes body);

  void list_hot_memory(WorkingSet& set) const;

 private:
  struct SenderKey;

  // Returns null if the slice has no key `key_id`.
  std::unique_ptr<SenderKey> derive_key(uint32_t key_id, const Incarnation& incarnation) const;

  SliceId slice_id_;
  Incarnation incarnation_;
  proto::SliceKeys keys_;
  std::shared_ptr<const SendKey> send_key_;
  // Only senders that have authenticated a frame.
  absl::flat_hash_map<std::pair<uint32_t, Incarnation>, std::unique_ptr<SenderKey>> receive_keys_;
};

}  // namespace zinnia
