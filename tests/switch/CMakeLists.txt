zinnia_add_test(switch unit zinnia_switch zinnia_lab)
