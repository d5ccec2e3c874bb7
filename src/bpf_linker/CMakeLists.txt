find_library(libbpf bpf REQUIRED)
find_library(libelf elf REQUIRED)
zinnia_add_library(bpf_linker zinnia_bpf)
target_link_libraries(zinnia_bpf_linker PRIVATE ${libbpf} ${libelf})

# `zinnia` gives the header to clang, so a program needs no installed copy.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS include/zinnia.h)
file(READ include/zinnia.h header)
file(CONFIGURE OUTPUT zinnia_header.inc CONTENT "R\"header(@header@)header\"\n" @ONLY)
target_include_directories(zinnia_bpf_linker PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
