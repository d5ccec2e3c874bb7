# linux/tcp.h conflicts with netinet/tcp.h.
set_source_files_properties(connection_test.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
zinnia_add_test(traffic unit zinnia_packet zinnia_traffic)
add_subdirectory(benchmark)
