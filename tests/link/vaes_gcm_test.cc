#include "tunnel/cipher/vaes_gcm.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>
#include <random>

namespace zinnia::vaes_gcm_test {
namespace {

using Block = VaesGcm::Block;

Block encrypt_with_openssl(const Block& key, const Block& iv, Bytes associated_data,
                           MutableBytes text) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  Block tag{};
  int size = 0;
  EVP_EncryptInit_ex(context.get(), EVP_aes_128_gcm(), nullptr, key.data(), iv.data());
  if (!associated_data.empty()) {
    EVP_EncryptUpdate(context.get(), nullptr, &size, associated_data.data(),
                      static_cast<int>(associated_data.size()));
  }
  if (!text.empty()) {
    EVP_EncryptUpdate(context.get(), text.data(), &size, text.data(),
                      static_cast<int>(text.size()));
  }
  EVP_EncryptFinal_ex(context.get(), nullptr, &size);
  EXPECT_EQ(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()), 1);
  return tag;
}

class VaesGcmTest : public testing::Test {
 protected:
  void SetUp() override {
    if (!VaesGcm::is_supported()) {
      GTEST_SKIP() << "the CPU lacks AVX2, VAES or VPCLMULQDQ";
    }
  }

  // Each buffer has its exact size, so that AddressSanitizer sees any access beyond it.
  void compare_with_openssl(size_t associated_size, size_t text_size) {
    SCOPED_TRACE(testing::Message() << associated_size << " and " << text_size << " bytes");
    const auto key = load<Block>(generate_bytes(sizeof(Block)).data());
    const auto iv = load<Block>(generate_bytes(sizeof(Block)).data());
    const ByteVector associated_data = generate_bytes(associated_size);
    const ByteVector plaintext = generate_bytes(text_size);
    ByteVector ciphertext = plaintext;
    const Block tag = encrypt_with_openssl(key, iv, associated_data, ciphertext);

    const VaesGcm cipher(key);
    ByteVector text = plaintext;
    ASSERT_EQ(cipher.encrypt_text(iv, associated_data, text), tag);
    ASSERT_EQ(text, ciphertext);
    ASSERT_EQ(cipher.decrypt_text(iv, associated_data, text), tag);
    ASSERT_EQ(text, plaintext);
  }

 private:
  ByteVector generate_bytes(size_t size) {
    ByteVector bytes(size);
    std::ranges::generate(bytes, std::ref(random_));
    return bytes;
  }

  std::mt19937 random_{1};
};

TEST_F(VaesGcmTest, MatchesOpenSslForEveryPairOfShortSizes) {
  for (size_t associated_size = 0; associated_size <= VaesGcm::kMaxAssociatedSize;
       ++associated_size) {
    for (size_t text_size = 0; text_size <= 273; ++text_size) {
      ASSERT_NO_FATAL_FAILURE(compare_with_openssl(associated_size, text_size));
    }
  }
}

// The counter carries into its second byte after 4,064 bytes.
TEST_F(VaesGcmTest, MatchesOpenSslUpToTheLargestDatagram) {
  for (size_t text_size = 0; text_size <= UINT16_MAX; text_size += text_size < 4400 ? 1 : 251) {
    ASSERT_NO_FATAL_FAILURE(compare_with_openssl(52, text_size));
  }
}

}  // namespace
}  // namespace zinnia::vaes_gcm_test
