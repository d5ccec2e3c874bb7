zinnia_add_core(packet zinnia_base absl::int128)
