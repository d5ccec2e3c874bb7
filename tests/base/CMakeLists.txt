zinnia_add_test(base unit zinnia_base)
