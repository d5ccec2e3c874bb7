zinnia_add_test(node unit zinnia_node)
