zinnia_add_core(reconciler zinnia_base zinnia_planner zinnia_relay_key zinnia_spec
                absl::flat_hash_map absl::flat_hash_set absl::node_hash_map)
