zinnia_add_library(switch zinnia_spec zinnia_transport absl::flat_hash_map absl::random_random)
