zinnia_add_test(packet unit zinnia_packet)
