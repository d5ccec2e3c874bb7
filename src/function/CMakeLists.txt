zinnia_add_core(function zinnia_packet zinnia_state absl::flat_hash_map absl::inlined_vector)
