find_package(asmjit REQUIRED)
zinnia_add_library(jit zinnia_bpf asmjit::asmjit)
