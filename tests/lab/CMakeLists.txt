zinnia_add_test(lab unit zinnia_lab)
