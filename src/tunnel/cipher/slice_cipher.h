#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>

#include "base/working_set.h"
#include "tunnel/cipher/frame_keys.h"
#include "zinnia/control.pb.h"

namespace zinnia {

struct Tunnel;

// What one slice knows about the switch at `address`.
struct SliceBinding {
  Address address;
  // Set by the Outbox at the first use.
  Tunnel* tunnel = nullptr;
  // The session whose peer has proved that it has the slice key `key_id`, or zero.
  uint64_t session_id = 0;
  uint32_t key_id = 0;
  // That peer holds this switch's proof under the current send key.
  bool is_confirmed = false;
};

// One slice's keys, and the peers that have proved to have one. Each sender of slice frames has its
// own secret, derived from the slice key and its incarnation.
class SliceCipher {
 public:
  SliceCipher(SliceId slice_id, const Incarnation& incarnation)
      : slice_id_(slice_id), incarnation_(incarnation) {}
  SliceCipher(const SliceCipher&) = delete;
  SliceCipher& operator=(const SliceCipher&) = delete;

  // Ignores `keys` unless its version is higher and it contains its send key. Revokes the proofs
  // under keys that it lacks.
  void update_keys(const proto::SliceKeys& keys);
  const proto::SliceKeys& get_keys() const { return keys_; }
  uint64_t get_keys_version() const { return keys_version_; }
  bool has_keys() const { return send_keys_.has_value(); }
  SliceId get_slice_id() const { return slice_id_; }

  // Both require has_keys(). The reference is valid until update_keys().
  SendKeys& get_send_keys() const { return *send_keys_; }
  uint32_t get_send_key_id() const { return keys_.send_key_id(); }

  // Decrypts a slice frame in place. Returns DROP_REASON_UNSPECIFIED on success.
  proto::DropReason decrypt_frame(const ReceivedFrame& frame);

  // Creates the binding if necessary. The reference is valid until the next call.
  SliceBinding& get_binding(Address address) const {
    const auto binding = std::ranges::find(bindings_, address, &SliceBinding::address);
    return binding != bindings_.end() ? *binding : bindings_.emplace_back(SliceBinding{address});
  }

 private:
  // Returns nullopt if the slice has no key `key_id`.
  std::optional<Secret> derive_sender_secret(uint32_t key_id, const Incarnation& sender) const;

  SliceId slice_id_;
  // Of `keys_`, which no packet reads.
  uint64_t keys_version_ = 0;
  mutable absl::InlinedVector<SliceBinding, 5> bindings_;
  Incarnation incarnation_;
  proto::SliceKeys keys_;
  mutable std::optional<SendKeys> send_keys_;
  // Only senders that have authenticated a frame.
  absl::flat_hash_map<std::pair<uint32_t, Incarnation>, ReceiveKeys> receive_keys_;
};

}  // namespace zinnia
