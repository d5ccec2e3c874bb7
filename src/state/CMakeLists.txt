zinnia_add_core(state zinnia_base)
