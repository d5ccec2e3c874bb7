zinnia_add_test(planner unit zinnia_planner)
