zinnia_add_core(bpf zinnia_packet absl::strings)
