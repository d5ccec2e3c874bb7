find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
zinnia_add_core(tunnel zinnia_relay_key zinnia_runtime absl::btree absl::flat_hash_map
                absl::function_ref OpenSSL::Crypto ${IPSEC_MB_LIBRARY})
