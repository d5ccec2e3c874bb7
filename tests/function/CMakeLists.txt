zinnia_add_test(function unit zinnia_function)
