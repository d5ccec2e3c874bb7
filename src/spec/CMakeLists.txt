zinnia_add_core(spec zinnia_base)
