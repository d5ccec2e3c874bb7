find_library(IPSEC_MB_LIBRARY IPSec_MB REQUIRED)
zinnia_add_core(link zinnia_relay_key zinnia_shard absl::btree absl::flat_hash_map absl::function_ref
                absl::inlined_vector OpenSSL::Crypto ${IPSEC_MB_LIBRARY})
