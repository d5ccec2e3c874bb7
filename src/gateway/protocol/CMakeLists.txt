zinnia_add_core(gateway_protocol zinnia_spec zinnia_packet absl::flat_hash_map absl::function_ref)
