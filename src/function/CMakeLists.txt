# Clang refuses its instantiations of whole classes beside those of single members.
set_source_files_properties(load_balancer/balanced_flows.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
if(ZINNIA_SANITIZERS)
  # In a batch, its flattened functions inline so much instrumented code that GCC needs over 10 minutes.
  set_source_files_properties(common/connection_filter.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
endif()
find_library(libsodium sodium REQUIRED)
zinnia_add_core(function zinnia_bpf zinnia_shard ${libsodium} absl::flat_hash_map absl::flat_hash_set
                absl::function_ref absl::inlined_vector)
