zinnia_add_test(traffic unit zinnia_traffic)
add_subdirectory(benchmark)
