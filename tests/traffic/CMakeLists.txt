zinnia_add_test(traffic unit zinnia_packet zinnia_traffic)
add_subdirectory(benchmark)
