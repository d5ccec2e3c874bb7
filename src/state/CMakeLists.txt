zinnia_add_core(state zinnia_base absl::function_ref absl::inlined_vector)
