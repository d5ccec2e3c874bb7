zinnia_add_core(planner zinnia_base)
