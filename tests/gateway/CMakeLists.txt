zinnia_add_test(gateway unit zinnia_gateway)
target_sources(gateway_test PRIVATE ../link/test_network.cc)
