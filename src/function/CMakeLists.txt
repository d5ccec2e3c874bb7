# Clang refuses its instantiations of whole classes beside those of single members.
set_source_files_properties(load_balancer/balanced_flows.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
zinnia_add_core(function zinnia_shard absl::flat_hash_map absl::flat_hash_set
                absl::function_ref absl::inlined_vector)
