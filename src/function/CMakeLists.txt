zinnia_add_core(function zinnia_shard absl::flat_hash_map absl::flat_hash_set
                absl::function_ref absl::inlined_vector)
