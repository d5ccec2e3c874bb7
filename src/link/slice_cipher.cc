#include "link/slice_cipher.h"

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>

#include <algorithm>

#include "link/replay_window.h"

namespace zinnia {
namespace {

using Tag = std::array<uint8_t, kTagSize>;

// GCM uses only the manager's function table, so threads can share it.
IMB_MGR* get_manager() {
  static IMB_MGR* const manager = [] {
    IMB_MGR* created = alloc_mb_mgr(0);
    init_mb_mgr_auto(created, nullptr);
    return created;
  }();
  return manager;
}

std::array<uint8_t, 32> compute_hmac(const std::string& secret, Bytes message) {
  std::array<uint8_t, 32> digest{};
  if (HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), message.data(),
           message.size(), digest.data(), nullptr) == nullptr) {
    std::abort();
  }
  return digest;
}

// Transforms `text` in place with `function`, the library's encryption or decryption.
Tag run_gcm(aes_gcm_enc_dec_t function, const gcm_key_data& key, Address destination,
            const DatagramHeader& datagram, const FrameHeader& frame, MutableBytes text) {
  const struct {
    Address destination;
    DatagramHeader datagram;
    FrameHeader frame;
  } associated_data{destination, datagram, frame};
  // The 12-byte IV, padded because the library may load 16 bytes.
  std::array<uint8_t, 16> iv{};
  store(iv.data(), frame.nonce);
  gcm_context_data context;
  Tag tag{};
  function(&key, &context, text.data(), text.data(), text.size(), iv.data(),
           view_object(associated_data).data(), sizeof(associated_data), tag.data(), tag.size());
  return tag;
}

}  // namespace

struct SendKey : std::enable_shared_from_this<SendKey> {
  SendKey(SliceId slice_id, uint32_t key_id, const gcm_key_data& gcm)
      : slice_id(slice_id), key_id(key_id), gcm(gcm) {}

  // Apart from the reference count, which several threads write.
  alignas(64) SliceId slice_id;
  uint32_t key_id;
  alignas(64) gcm_key_data gcm;
};

std::shared_ptr<const SendKey> share_send_key(const SendKey& key) { return key.shared_from_this(); }

void seal_frame(const SendKey& key, Address destination, const DatagramHeader& datagram,
                uint64_t nonce, MutableBytes frame) {
  const MutableBytes text =
      frame.subspan(sizeof(FrameHeader), frame.size() - sizeof(FrameHeader) - kTagSize);
  const FrameHeader header{key.slice_id, nonce, key.key_id, static_cast<uint32_t>(text.size())};
  store(frame.data(), header);
  store(frame.last(kTagSize).data(),
        run_gcm(get_manager()->gcm256_enc, key.gcm, destination, datagram, header, text));
}

struct SliceCipher::SenderKey {
  void list_hot_memory(WorkingSet& set) const { replay_window.list_hot_memory(set); }

  alignas(64) gcm_key_data gcm;
  ReplayWindow replay_window;
};

SliceCipher::SliceCipher(SliceId slice_id, const Incarnation& incarnation)
    : slice_id_(slice_id), incarnation_(incarnation) {}

SliceCipher::~SliceCipher() = default;

void SliceCipher::initialize_libraries() {
  get_manager();
  compute_hmac("initialization", view_string("initialization"));
}

void SliceCipher::update_keys(const proto::SliceKeys& keys) {
  const auto has_key = [&](uint32_t id) {
    return std::ranges::any_of(keys.keys(), [&](const auto& key) { return key.id() == id; });
  };
  if ((has_keys() && keys.version() <= keys_.version()) || !has_key(keys.send_key_id())) {
    return;
  }
  keys_ = keys;
  send_key_ = std::make_shared<SendKey>(slice_id_, keys.send_key_id(),
                                        derive_key(keys.send_key_id(), incarnation_)->gcm);
  absl::erase_if(receive_keys_, [&](const auto& entry) { return !has_key(entry.first.first); });
}

std::unique_ptr<SliceCipher::SenderKey> SliceCipher::derive_key(
    uint32_t key_id, const Incarnation& incarnation) const {
  for (const proto::SliceKeys::Key& key : keys_.keys()) {
    if (key.id() == key_id) {
      auto derived = std::make_unique<SenderKey>();
      IMB_AES256_GCM_PRE(get_manager(), compute_hmac(key.secret(), incarnation).data(),
                         &derived->gcm);
      return derived;
    }
  }
  return nullptr;
}

proto::DropReason SliceCipher::open_frame(Address destination, const DatagramHeader& datagram,
                                          const FrameHeader& frame, MutableBytes body) {
  const std::pair sender(frame.key_id, datagram.incarnation);
  const auto known = receive_keys_.find(sender);
  std::unique_ptr<SenderKey> derived =
      known == receive_keys_.end() ? derive_key(frame.key_id, datagram.incarnation) : nullptr;
  SenderKey* key = known == receive_keys_.end() ? derived.get() : known->second.get();
  if (key == nullptr) {
    return proto::DROP_REASON_TUNNEL_UNKNOWN_KEY;
  }
  const Tag tag = run_gcm(get_manager()->gcm256_dec, key->gcm, destination, datagram, frame,
                          body.first(body.size() - kTagSize));
  if (CRYPTO_memcmp(tag.data(), body.last(kTagSize).data(), kTagSize) != 0) {
    return proto::DROP_REASON_TUNNEL_UNAUTHENTICATED;
  }
  if (derived != nullptr) {
    receive_keys_.emplace(sender, std::move(derived));
  }
  return key->replay_window.accept_nonce(frame.nonce) ? proto::DROP_REASON_UNSPECIFIED
                                                      : proto::DROP_REASON_TUNNEL_REPLAYED;
}

void SliceCipher::list_hot_memory(WorkingSet& set) const {
  set.add_range(send_key_.get(), sizeof(SendKey));
  set.add_owned_values(receive_keys_);
}

}  // namespace zinnia
