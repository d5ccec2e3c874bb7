zinnia_add_test(store system zinnia_store zinnia_lab)
zinnia_add_pytests(store)
