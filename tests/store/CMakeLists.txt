zinnia_add_test(store system zinnia_store)
