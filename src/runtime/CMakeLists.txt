zinnia_add_core(runtime zinnia_base absl::status)
