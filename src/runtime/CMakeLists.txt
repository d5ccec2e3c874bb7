zinnia_add_core(runtime zinnia_base absl::function_ref absl::status)
