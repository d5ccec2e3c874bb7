zinnia_add_test(state unit zinnia_state)
