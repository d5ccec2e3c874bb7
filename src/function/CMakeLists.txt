zinnia_add_core(function zinnia_packet zinnia_state absl::flat_hash_map absl::flat_hash_set
                absl::function_ref absl::inlined_vector)
