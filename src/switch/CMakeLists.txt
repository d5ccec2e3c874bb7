find_package(absl REQUIRED)
zinnia_add_library(switch zinnia_transport absl::flat_hash_map absl::random_random)
