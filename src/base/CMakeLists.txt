zinnia_add_core(base zinnia_proto absl::statusor absl::strings fmt::fmt)
