#include "tunnel/cipher/slice_cipher.h"

#include <algorithm>

namespace zinnia {

void SliceCipher::update_keys(const proto::SliceKeys& keys) {
  const auto has_key = [&](uint32_t id) {
    return std::ranges::any_of(keys.keys(), [&](const auto& key) { return key.id() == id; });
  };
  if ((has_keys() && keys.version() <= keys_.version()) || !has_key(keys.send_key_id())) {
    return;
  }
  for (SliceBinding& binding : bindings_) {
    binding.is_confirmed &= keys.send_key_id() == keys_.send_key_id();
    binding.session_id = has_key(binding.key_id) ? binding.session_id : 0;
  }
  keys_ = keys;
  keys_version_ = keys.version();
  send_keys_.emplace(*derive_sender_secret(keys.send_key_id(), incarnation_));
  absl::erase_if(receive_keys_, [&](const auto& entry) { return !has_key(entry.first.first); });
}

std::optional<Secret> SliceCipher::derive_sender_secret(uint32_t key_id,
                                                        const Incarnation& sender) const {
  for (const proto::SliceKeys::Key& key : keys_.keys()) {
    if (key.id() == key_id) {
      return derive_secret(view_string(key.secret()), sender);
    }
  }
  return std::nullopt;
}

proto::DropReason SliceCipher::decrypt_frame(const ReceivedFrame& frame) {
  const std::pair sender(frame.header.key_id, frame.header.incarnation);
  if (const auto known = receive_keys_.find(sender); known != receive_keys_.end()) {
    return known->second.decrypt_frame(frame);
  }
  const std::optional<Secret> secret = derive_sender_secret(sender.first, sender.second);
  if (!secret.has_value()) {
    return proto::DROP_REASON_TUNNEL_UNKNOWN_KEY;
  }
  ReceiveKeys keys(*secret);
  const proto::DropReason reason = keys.decrypt_frame(frame);
  if (reason == proto::DROP_REASON_UNSPECIFIED) {
    receive_keys_.emplace(sender, std::move(keys));
  }
  return reason;
}

}  // namespace zinnia
