zinnia_add_pytests(packets)
