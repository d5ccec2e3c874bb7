zinnia_add_core(base zinnia_proto absl::inlined_vector absl::statusor absl::strings fmt::fmt)
